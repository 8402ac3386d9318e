use nestsig_wire::report::{
    AuditPublicKey, AuditSecretKey, Finding, Reason, has_indistinguishable_slots, open_report,
    seal_report,
};
use nestsig_wire::{AttemptId, Report};

const ATTEMPT_ID: AttemptId = [3; 16];

fn create_key(byte: u8) -> AuditSecretKey {
    AuditSecretKey::from_bytes(&[byte; 32])
}

fn blame_child(
    key: &AuditSecretKey,
    child: &str,
    reason: Option<Reason>,
    inner: Option<&Report>,
) -> Report {
    let finding = Finding { child: Some(child.into()), reason };
    seal_report(Some(&key.public_key()), &ATTEMPT_ID, &finding, inner, [0; 32])
}

#[test]
fn report_carries_the_deepest_path_with_the_longest_names() {
    let key = create_key(1);
    let path: Vec<_> = (1..nestsig_musig::MAX_DEPTH).map(|level| format!("{level:x>64}")).collect();
    for reason in Reason::ALL {
        let leaf_report =
            seal_report(Some(&key.public_key()), &ATTEMPT_ID, &reason.into(), None, [0; 32]);
        let report = path
            .iter()
            .rfold(leaf_report, |inner, child| blame_child(&key, child, None, Some(&inner)));
        assert_eq!(open_report(&key, &ATTEMPT_ID, &report), (path.clone(), Some(reason)));
    }
}

#[test]
fn path_ends_at_a_slot_for_another_auditor_or_attempt_or_with_an_invalid_name() {
    let key = create_key(1);
    let inner_reports = [
        blame_child(&create_key(2), "leaf", Some(Reason::Timeout), None),
        seal_report(Some(&key.public_key()), &[4; 16], &Reason::Refused.into(), None, [0; 32]),
        blame_child(&key, "two\nlines", Some(Reason::Timeout), None),
    ];
    for inner in &inner_reports {
        let report = blame_child(&key, "team", None, Some(inner));
        assert_eq!(open_report(&key, &ATTEMPT_ID, &report), (vec!["team".to_owned()], None));
    }
}

#[test]
fn dummy_slots_look_sealed_and_random_bytes_do_not() {
    let mut report = blame_child(&create_key(1), "leaf", Some(Reason::Timeout), None);
    assert!(has_indistinguishable_slots(&report));
    report.rotate_left(32);
    assert!(!has_indistinguishable_slots(&report));
}

#[test]
fn repeated_seed_does_not_repeat_an_ephemeral_key() {
    let [first, second] = ["first", "second"]
        .map(|child| blame_child(&create_key(1), child, Some(Reason::Timeout), None));
    assert_ne!(first[..32], second[..32]);
}

#[test]
fn audit_key_of_small_order_is_rejected() {
    let valid = create_key(1).public_key();
    assert_eq!(AuditPublicKey::from_bytes(&valid.to_bytes()), Ok(valid));
    for u_coordinate in [0, 1] {
        let mut bytes = [0; 32];
        bytes[0] = u_coordinate;
        assert!(AuditPublicKey::from_bytes(&bytes).is_err());
    }
}
