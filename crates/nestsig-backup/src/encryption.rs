//! The envelope of an encrypted backup.
//!
//! | Field | Encoding |
//! |---|---|
//! | magic | `nestsigE` |
//! | identity file | the length (big-endian u16) and the absolute path that it had during the backup |
//! | content | an [age](https://age-encryption.org/v1) file, whose plaintext is a [backup file](crate::file) |

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use age::stream::StreamWriter;
use age::{Decryptor, Encryptor};
use nestsig_config::read_identity;

use crate::BUFFER_BYTES;

const MAGIC: &[u8] = b"nestsigE";

/// The destination of a backup's plaintext.
pub(crate) enum Output<W: Write> {
    Plain(W),
    Encrypted(Box<StreamWriter<W>>),
}

impl<W: Write> Output<W> {
    /// Encrypts to the age identity in `identity_file`, if there is one.
    pub(crate) fn new(mut file: W, identity_file: Option<&Path>) -> io::Result<Self> {
        let Some(identity_file) = identity_file else { return Ok(Self::Plain(file)) };
        let recipient = read_identity(identity_file).map_err(io::Error::other)?.to_public();
        let path = std::path::absolute(identity_file)?;
        let path = path.as_os_str().as_bytes();
        let length = u16::try_from(path.len()).map_err(io::Error::other)?;
        file.write_all(&[MAGIC, &length.to_be_bytes(), path].concat())?;
        let encryptor =
            Encryptor::with_recipients([&recipient as _].into_iter()).map_err(io::Error::other)?;
        Ok(Self::Encrypted(encryptor.wrap_output(file)?.into()))
    }

    pub(crate) fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Plain(file) => file.write_all(bytes),
            Self::Encrypted(stream) => stream.write_all(bytes),
        }
    }

    pub(crate) fn finish_file(self) -> io::Result<()> {
        match self {
            Self::Plain(mut file) => file.flush(),
            Self::Encrypted(stream) => stream.finish()?.flush(),
        }
    }
}

/// Returns whether the backup at `path` is encrypted.
pub fn is_encrypted_backup(path: &Path) -> io::Result<bool> {
    Ok(BufReader::new(File::open(path)?).fill_buf()?.starts_with(MAGIC))
}

/// Returns the plaintext of the backup at `path`. Without `identity_file`, it uses the one that the backup names.
pub(crate) fn open_plaintext(
    path: &Path,
    identity_file: Option<&Path>,
) -> io::Result<Box<dyn Read + Send>> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
    if !input.fill_buf()?.starts_with(MAGIC) {
        return Ok(Box::new(input));
    }
    input.consume(MAGIC.len());
    let original_path = read_path(&mut input)?;
    let expectation = format!(
        "expected --identity-file with the key that was in {original_path:?} during the backup"
    );
    let identity = match identity_file {
        Some(identity_file) => read_identity(identity_file).map_err(io::Error::other)?,
        // The path is not authenticated, and the read of a pipe could block.
        None if original_path.is_file() => read_identity(&original_path)
            .map_err(|error| io::Error::other(format!("{expectation}: {error}")))?,
        None => return Err(io::Error::other(format!("{expectation}: that file is missing"))),
    };
    let result = Decryptor::new_buffered(input)
        .and_then(|decryptor| decryptor.decrypt([&identity as _].into_iter()));
    match result {
        Ok(plaintext) => Ok(Box::new(plaintext)),
        Err(age::DecryptError::NoMatchingKeys) => Err(io::Error::other(expectation)),
        Err(error) => Err(io::Error::other(format!("the encryption header is damaged: {error}"))),
    }
}

fn read_path(input: &mut impl Read) -> io::Result<PathBuf> {
    let mut length = [0; 2];
    input.read_exact(&mut length)?;
    let mut path = vec![0; u16::from_be_bytes(length).into()];
    input.read_exact(&mut path)?;
    Ok(OsString::from_vec(path).into())
}
