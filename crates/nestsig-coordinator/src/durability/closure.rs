//! Which keys an accepted loss closes.

use nestsig_chain::Closure;
use nestsig_records::records::{ReservationRecord, SessionRecord, StoredRecord};
use nestsig_store::horizon::split_timed_key;

/// Returns the ID in `key`, if that is the first record which a client's ID can get.
pub(super) fn parse_client_id(key: &[u8]) -> Option<&[u8]> {
    let (prefix, id) = key.split_first()?;
    [SessionRecord::KEY_PREFIX, ReservationRecord::KEY_PREFIX].contains(prefix).then_some(id)
}

/// Returns the time that a later [`Closure`] must reach to close `key`.
pub(super) fn parse_id_time_ms(key: &[u8]) -> Option<u64> {
    split_timed_key(parse_client_id(key)?).map(|(_, time_ms)| time_ms)
}

/// Returns whether `key` may have had a record that is lost.
pub(super) fn is_closed(closure: Option<&Closure>, key: &[u8]) -> bool {
    let (Some(closure), Some(id)) = (closure, parse_client_id(key)) else { return false };
    match split_timed_key(id) {
        Some((_, time_ms)) => time_ms <= closure.cutoff_ms,
        None => !closure.open_prefixes.iter().any(|prefix| id.starts_with(prefix.as_bytes())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closure_spares_later_times_its_prefix_and_dependent_records() {
        let closure = Closure { id: [0; _], cutoff_ms: 5, open_prefixes: vec!["new-".into()] };
        let format_id = |time_ms| format!("00000000-{time_ms:04x}-7000-8000-000000000000");
        for (key, expected) in [
            (format!("s{}", format_id(5)), true),
            (format!("snew-{}", format_id(5)), true),
            (format!("r{}", format_id(5)), true),
            (format!("s{}", format_id(6)), false),
            (format!("c{}", format_id(5)), false),
            ("spayment".into(), true),
            ("snew-payment".into(), false),
        ] {
            assert_eq!(is_closed(Some(&closure), key.as_bytes()), expected, "{key}");
            assert!(!is_closed(None, key.as_bytes()));
        }
    }
}
