//! Derives fuzz inputs from valid documents, so that a target needs no seed corpus.

use libfuzzer_sys::arbitrary::{self, Arbitrary};

/// One change of a document. Offsets wrap around at its length.
#[derive(Arbitrary, Debug)]
pub enum Edit {
    Overwrite { offset: u16, bytes: Vec<u8> },
    Replace { offset: u16, length: u8, bytes: Vec<u8> },
    Copy { offset: u16, length: u8, source_offset: u16, source_length: u8 },
}

/// Returns `document` with `edits`.
pub fn apply_edits(document: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut document = document.to_vec();
    for edit in edits {
        let find_range = |offset: u16, length: usize| {
            let start = usize::from(offset) % (document.len() + 1);
            start..document.len().min(start + length)
        };
        let (range, bytes) = match *edit {
            Edit::Overwrite { offset, ref bytes } => {
                (find_range(offset, bytes.len()), bytes.clone())
            }
            Edit::Replace { offset, length, ref bytes } => {
                (find_range(offset, length.into()), bytes.clone())
            }
            Edit::Copy { offset, length, source_offset, source_length } => (
                find_range(offset, length.into()),
                document[find_range(source_offset, source_length.into())].to_vec(),
            ),
        };
        document.splice(range, bytes);
    }
    document
}
