//! Accepts a critical `certificatePolicies` extension, which webpki refuses to parse.
//!
//! nestsig accepts every policy and requires none, so by RFC 5280, section 6.1, the extension cannot invalidate a
//! path. webpki therefore gets a copy in which its `critical` flag is `FALSE`, and the issuer's signature is verified
//! with the flag restored. A critical `policyConstraints`, which could require a policy, is still refused.

use der::asn1::AnyRef;
use der::{Decode, Reader, SliceReader, Tag, TagNumber, Tagged};
use rustls::pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, SignatureVerificationAlgorithm,
};

/// The OID 2.5.29.32, and the header of the BOOLEAN after it.
const EXTENSION_PREFIX: &[u8] = &[0x06, 0x03, 0x55, 0x1d, 0x20, 0x01, 0x01];
const EXTENSIONS_TAG: Tag = Tag::ContextSpecific { constructed: true, number: TagNumber(3) };
const TRUE: u8 = 0xff;
const FALSE: u8 = 0;

/// Returns the first element of the DER sequence `contents` that satisfies `predicate`.
fn find_element(contents: &[u8], predicate: impl Fn(&AnyRef) -> bool) -> Option<&[u8]> {
    let mut reader = SliceReader::new(contents).ok()?;
    let elements =
        std::iter::from_fn(|| (!reader.is_finished()).then(|| AnyRef::decode(&mut reader)));
    elements.map_while(Result::ok).find(predicate).map(|element| element.value())
}

/// Returns the flag's offset in `encoding`, whose `TBSCertificate` is `depth` sequences deep.
fn find_flag(encoding: &[u8], depth: usize) -> Option<usize> {
    let fields = (0..depth).try_fold(encoding, |contents, _| find_element(contents, |_| true))?;
    let extensions = find_element(fields, |field| field.tag() == EXTENSIONS_TAG)?;
    let extensions = find_element(extensions, |_| true)?;
    let extension =
        find_element(extensions, |extension| extension.value().starts_with(EXTENSION_PREFIX))?;
    let flag = extension.get(EXTENSION_PREFIX.len())?;
    Some(std::ptr::from_ref(flag).addr() - encoding.as_ptr().addr())
}

fn replace_flag(encoding: &[u8], depth: usize, old_value: u8, new_value: u8) -> Option<Vec<u8>> {
    let offset = find_flag(encoding, depth).filter(|offset| encoding[*offset] == old_value)?;
    let mut copy = encoding.to_vec();
    copy[offset] = new_value;
    Some(copy)
}

/// Returns `certificate` in the form that webpki parses. Only the algorithms of
/// [`get_signature_algorithms`](crate::get_signature_algorithms) verify its signature, so no peer is sent it.
pub fn relax_policies<'a>(certificate: &'a CertificateDer<'_>) -> CertificateDer<'a> {
    replace_flag(certificate, 2, TRUE, FALSE).map_or(certificate.as_ref().into(), Into::into)
}

/// Applies [`relax_policies`] to each of `certificates`.
pub fn relax_chain<'a>(certificates: &'a [CertificateDer<'_>]) -> Vec<CertificateDer<'a>> {
    certificates.iter().map(relax_policies).collect()
}

/// An algorithm that also verifies the results of [`relax_policies`].
#[derive(Debug)]
pub(crate) struct FlagRestoringAlgorithm(pub(crate) &'static dyn SignatureVerificationAlgorithm);

impl SignatureVerificationAlgorithm for FlagRestoringAlgorithm {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        // DER omits a `FALSE`, but some issuers encode it.
        self.0.verify_signature(public_key, message, signature).or_else(|error| {
            let original = replace_flag(message, 1, FALSE, TRUE).ok_or(error)?;
            self.0.verify_signature(public_key, &original, signature)
        })
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.0.public_key_alg_id()
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.0.signature_alg_id()
    }
}
