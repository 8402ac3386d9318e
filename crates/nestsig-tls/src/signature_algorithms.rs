//! The algorithms with which an issuer may sign: those of ring, and ECDSA with SHA-512 or on P-521.

use std::sync::LazyLock;

use p256::ecdsa::signature::hazmat::PrehashVerifier;
use rustls::crypto::WebPkiSupportedAlgorithms;
use rustls::pki_types::{
    AlgorithmIdentifier, InvalidSignature, SignatureVerificationAlgorithm, alg_id,
};
use sha2::{Digest, Sha256, Sha384, Sha512};

use crate::certificate_policies::FlagRestoringAlgorithm;

/// Takes a SEC 1 public key, a digest and a DER signature, and returns `Some` if they match.
type VerifyDigest = fn(&[u8], &[u8], &[u8]) -> Option<()>;
type HashMessage = fn(&[u8]) -> Vec<u8>;

#[derive(Debug)]
struct Ecdsa {
    curve: (AlgorithmIdentifier, VerifyDigest),
    digest: (AlgorithmIdentifier, HashMessage),
}

macro_rules! define_curve {
    ($id:ident, $curve:ident) => {
        (alg_id::$id, |public_key, digest, signature| {
            let key = $curve::ecdsa::VerifyingKey::from_sec1_bytes(public_key).ok()?;
            key.verify_prehash(digest, &$curve::ecdsa::Signature::from_der(signature).ok()?).ok()
        })
    };
}

fn hash_message<D: Digest>(message: &[u8]) -> Vec<u8> {
    D::digest(message).to_vec()
}

const SHA256: (AlgorithmIdentifier, HashMessage) = (alg_id::ECDSA_SHA256, hash_message::<Sha256>);
const SHA384: (AlgorithmIdentifier, HashMessage) = (alg_id::ECDSA_SHA384, hash_message::<Sha384>);
const SHA512: (AlgorithmIdentifier, HashMessage) = (alg_id::ECDSA_SHA512, hash_message::<Sha512>);
const P521: (AlgorithmIdentifier, VerifyDigest) = define_curve!(ECDSA_P521, p521);

static ECDSA_ALGORITHMS: [Ecdsa; 5] = [
    Ecdsa { curve: define_curve!(ECDSA_P256, p256), digest: SHA512 },
    Ecdsa { curve: define_curve!(ECDSA_P384, p384), digest: SHA512 },
    Ecdsa { curve: P521, digest: SHA256 },
    Ecdsa { curve: P521, digest: SHA384 },
    Ecdsa { curve: P521, digest: SHA512 },
];

impl SignatureVerificationAlgorithm for Ecdsa {
    fn verify_signature(
        &self,
        public_key: &[u8],
        message: &[u8],
        signature: &[u8],
    ) -> Result<(), InvalidSignature> {
        let ((_, verify_digest), (_, hash_message)) = (self.curve, self.digest);
        verify_digest(public_key, &hash_message(message), signature).ok_or(InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        self.curve.0
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        self.digest.0
    }
}

/// Returns the algorithms for certificates, and ring's for handshakes.
pub fn get_signature_algorithms() -> WebPkiSupportedAlgorithms {
    type Algorithm = &'static dyn SignatureVerificationAlgorithm;
    #[allow(deprecated, reason = "ring is the only rustls provider that the workspace builds")]
    static ALGORITHMS: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
        let ring = rustls::crypto::ring::default_provider().signature_verification_algorithms;
        let additions = ECDSA_ALGORITHMS.iter().map(|algorithm| algorithm as Algorithm);
        let wrappers: Vec<_> =
            ring.all.iter().copied().chain(additions).map(FlagRestoringAlgorithm).collect();
        let all: Vec<_> = wrappers.leak().iter().map(|wrapper| wrapper as Algorithm).collect();
        WebPkiSupportedAlgorithms { all: all.leak(), ..ring }
    });
    *ALGORITHMS
}
