//! Opens a failure report. The audit key is public, so a slot may be any bytes or seal any plaintext.

#![no_main]

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, OpModeS, Serializable};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_config::Name;
use nestsig_wire::report::{AuditSecretKey, Reason, open_report};
use nestsig_wire::{AttemptId, REPORT_BYTES, REPORT_SLOT_BYTES};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

const ATTEMPT_ID: AttemptId = [1; 16];

#[derive(Arbitrary, Debug)]
enum Slot {
    Sealed([u8; 66]),
    Raw([u8; REPORT_SLOT_BYTES]),
}

fn seal_slot(audit_key: &AuditSecretKey, plaintext: &[u8]) -> Vec<u8> {
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &Deserializable::from_bytes(&audit_key.public_key().to_bytes()).unwrap(),
            b"nestsig/failure-report/v1",
            plaintext,
            &ATTEMPT_ID,
            &mut ChaCha20Rng::from_seed([2; 32]),
        )
        .unwrap();
    [encapsulated_key.to_bytes().as_slice(), &ciphertext].concat()
}

fn open_slots(slots: &[Slot]) -> (Vec<String>, Option<Reason>) {
    let audit_key = AuditSecretKey::from_bytes(&[3; 32]);
    let mut report = Box::new([0; REPORT_BYTES]);
    for (bytes, slot) in report.chunks_exact_mut(REPORT_SLOT_BYTES).zip(slots) {
        match slot {
            Slot::Sealed(plaintext) => bytes.copy_from_slice(&seal_slot(&audit_key, plaintext)),
            Slot::Raw(raw) => bytes.copy_from_slice(raw),
        }
    }
    open_report(&audit_key, &ATTEMPT_ID, &report)
}

/// Fails if the sealed slots no longer reach the decoder of findings.
fn check_sealing() {
    let mut plaintext = [0; 66];
    plaintext[0] = Reason::Timeout as u8;
    assert_eq!(open_slots(&[Slot::Sealed(plaintext)]).1, Some(Reason::Timeout));
}

fuzz_target!(init: check_sealing(), |slots: Vec<Slot>| {
    let (path, _) = open_slots(&slots);
    assert!(path.iter().all(|name| name.parse::<Name>().is_ok()), "{path:?}");
});
