//! Which records retention deletes once their IDs are older than the horizon.
//!
//! An idle channel needs its reservation and its commitment, so those records never expire. A reservation
//! stays until its ending is older than the horizon too, so that a watcher can read how it ended.
//!
//! The history that lists sessions expires by its own time, and so does the log of cancellations of 21bc6881.
//! The nonce ID of a deleted reservation answers `expired`, but a session that names it answers `not_found`.

use bytes::Bytes;
use nestsig_records::records::{
    CANCELLATION_LOG_KEY_PREFIX, CompletionRecord, Consumption, ConsumptionRecord,
    DECISION_KEY_PREFIX, ReservationRecord, SessionOutcome, SessionRecord, StoredRecord,
    decode_record, encode_key,
};
use nestsig_store::HISTORY_KEY_PREFIX;

use super::EXPIRED_VALUE;

/// Returns a key's value, or `None` if that has yet to be read.
type GetValue<'a> = dyn FnMut(&Bytes) -> Option<Option<Bytes>> + 'a;

enum Undecided {
    ValueUnread,
    /// A later version may have written the record, so it is kept.
    RecordUnreadable,
}

/// Returns the keys to delete atomically on account of `key`, which is older than `horizon_ms`, or
/// `None` if `get_value` has returned `None`.
pub fn select_expired_keys(
    key: &[u8],
    horizon_ms: u64,
    get_value: &mut GetValue,
) -> Option<Vec<Bytes>> {
    match select_keys(key, horizon_ms, get_value) {
        Err(Undecided::ValueUnread) => None,
        result => Some(result.unwrap_or_default()),
    }
}

/// Returns whether the nonces of `nonce_id` can never sign again, or `None` if `get_value` has returned `None`.
/// That must return [`EXPIRED_VALUE`] for a key that can no longer be inserted.
pub(crate) fn has_nonce_id_ended(nonce_id: &str, get_value: &mut GetValue) -> Option<bool> {
    if get_value(&encode_key::<ReservationRecord>(nonce_id))?.is_none() {
        return Some(false);
    }
    match has_reservation_ended(nonce_id, get_value) {
        Err(Undecided::ValueUnread) => None,
        result => Some(result.unwrap_or(false)),
    }
}

fn select_keys(
    key: &[u8],
    horizon_ms: u64,
    get_value: &mut GetValue,
) -> Result<Vec<Bytes>, Undecided> {
    let (&prefix, id) = key.split_first().ok_or(Undecided::RecordUnreadable)?;
    let id = str::from_utf8(id).map_err(|_| Undecided::RecordUnreadable)?;
    let mut keys = vec![Bytes::copy_from_slice(key)];
    let is_expired =
        match prefix {
            SessionRecord::KEY_PREFIX => match read_record(id, get_value)? {
                Some(SessionRecord {
                    outcome: SessionOutcome::PartiallySigned(partial), ..
                }) if partial.is_complete => false,
                _ => {
                    let completion: Option<CompletionRecord> = read_record(id, get_value)?;
                    keys.extend(completion.is_some().then(|| encode_key::<CompletionRecord>(id)));
                    completion.is_none_or(|completion| completion.0.is_none())
                }
            },
            ReservationRecord::KEY_PREFIX => {
                keys.push(encode_key::<ConsumptionRecord>(id));
                let (ending, is_settled) = find_last_consumption(id, get_value)?;
                (is_settled || is_reservation_finished(id, get_value)?)
                    && (ending.and_then(|record| record.get_time_ms()))
                        .is_none_or(|time_ms| time_ms < horizon_ms)
            }
            // A call can insert it just after its reservation was deleted.
            ConsumptionRecord::KEY_PREFIX => {
                read_record::<ReservationRecord>(ConsumptionRecord::parse_nonce_id(id), get_value)?
                    .is_none()
            }
            DECISION_KEY_PREFIX | CANCELLATION_LOG_KEY_PREFIX | HISTORY_KEY_PREFIX => true,
            _ => false,
        };
    Ok(if is_expired { keys } else { Vec::new() })
}

fn has_reservation_ended(nonce_id: &str, get_value: &mut GetValue) -> Result<bool, Undecided> {
    if is_reservation_finished(nonce_id, get_value)? {
        return Ok(true);
    }
    Ok(match find_last_consumption(nonce_id, get_value)? {
        // No claim can follow one whose session has expired.
        (Some(ConsumptionRecord { consumption: Consumption::Session(id), .. }), false) => {
            let value =
                get_value(&encode_key::<SessionRecord>(&id)).ok_or(Undecided::ValueUnread)?;
            value.is_some_and(|value| value == EXPIRED_VALUE)
        }
        (_, is_settled) => is_settled,
    })
}

fn is_reservation_finished(nonce_id: &str, get_value: &mut GetValue) -> Result<bool, Undecided> {
    Ok(read_record(nonce_id, get_value)?.as_ref().is_none_or(ReservationRecord::is_finished))
}

/// Returns the consumption that follows the void claims of `nonce_id`, and whether no session needs the holders any more.
fn find_last_consumption(
    nonce_id: &str,
    get_value: &mut GetValue,
) -> Result<(Option<ConsumptionRecord>, bool), Undecided> {
    let (mut last, mut generation) = (None, 0);
    while let Some(record) = read_record::<ConsumptionRecord>(
        &ConsumptionRecord::format_id(nonce_id, generation),
        get_value,
    )? {
        let Consumption::Session(session_id) = &record.consumption else {
            return Ok((Some(record), true));
        };
        // A session without a record may have failed, and have been deleted since.
        if read_record(session_id, get_value)?.is_some_and(|session| !record.is_voided_by(&session))
        {
            return Ok((Some(record), true));
        }
        (last, generation) = (Some(record), generation + 1);
    }
    Ok((last, false))
}

fn read_record<R: StoredRecord>(
    id: &str,
    get_value: &mut GetValue,
) -> Result<Option<R>, Undecided> {
    let value = get_value(&encode_key::<R>(id)).ok_or(Undecided::ValueUnread)?;
    let value = value.filter(|value| value != EXPIRED_VALUE);
    value.map(decode_record).transpose().map_err(|_| Undecided::RecordUnreadable)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use nestsig_musig::{Contribution, PublicNonce, SecretKey};
    use nestsig_records::records::{ReservedPart, encode_record};
    use nestsig_store::{Horizon, UNREADABLE_VALUE};

    use super::*;

    #[test]
    fn reservation_stays_until_the_horizon_passes_its_ending() {
        let keys = [encode_key::<ReservationRecord>("id"), encode_key::<ConsumptionRecord>("id")];
        let reservation = encode_record(&ReservationRecord::create_unreserved("client".into()));
        let select_keys = |record: &ConsumptionRecord, horizon_ms| {
            let values = [reservation.clone(), encode_record(record)];
            let store = BTreeMap::from_iter(keys.iter().zip(values));
            select_expired_keys(&keys[0], horizon_ms, &mut |key| Some(store.get(key).cloned()))
        };
        let time = Duration::from_millis(5000);
        let release_of_21bc6881 = ConsumptionRecord {
            consumption: Consumption::Released,
            attempt_id: (time.as_millis() << u64::BITS).to_be_bytes(),
            unix_time_ms: None,
        };
        for record in [
            release_of_21bc6881,
            ConsumptionRecord::new(Consumption::Released, time),
            ConsumptionRecord::new(Consumption::Session("session".into()), time),
            ConsumptionRecord::new(Consumption::Lost("child".into()), time),
        ] {
            assert_eq!(select_keys(&record, 5000).unwrap(), [] as [Bytes; 0]);
            assert_eq!(select_keys(&record, 5001).unwrap(), keys);
            let untimed = ConsumptionRecord { attempt_id: [1; _], unix_time_ms: None, ..record };
            assert_eq!(select_keys(&untimed, 1).unwrap(), keys);
        }
    }

    #[test]
    fn only_an_id_that_can_never_sign_has_ended() {
        let finished = ReservationRecord::create_unreserved("client".into());
        let point = SecretKey::from_bytes(&[1; 32]).unwrap().public_key().to_uncompressed();
        let nonce = PublicNonce::from_uncompressed([point; 2].as_flattened().try_into().unwrap());
        let contribution = Contribution { nonce: nonce.unwrap(), digest: [0; _] };
        let parts = vec![ReservedPart { replica_index: 0, nonce_id: [0; _], contribution }];
        let live = ("rid", encode_record(&ReservationRecord { parts, ..finished.clone() }));
        let [claim, release] = [Consumption::Session("1".into()), Consumption::Released]
            .map(|consumption| encode_record(&ConsumptionRecord::new(consumption, Duration::ZERO)));
        let [failed, erased] =
            [SessionOutcome::Failed(Vec::new()), SessionOutcome::Erased].map(|outcome| {
                (
                    "s1",
                    encode_record(&SessionRecord {
                        outcome,
                        ..SessionRecord::create_erased_unused("client".into())
                    }),
                )
            });
        let claim = ("cid", claim);
        for (index, (records, expected)) in [
            (vec![], false),
            (vec![&live], false),
            (vec![&live, &claim], false),
            (vec![&live, &claim, &failed], false),
            (vec![&live, &claim, &("s1", UNREADABLE_VALUE.into())], false),
            (vec![&live, &claim, &failed, &("c1/id", release.clone())], true),
            (vec![&live, &claim, &erased], true),
            (vec![&live, &claim, &("s1", EXPIRED_VALUE.into())], true),
            (vec![&live, &("cid", release)], true),
            (vec![&("rid", encode_record(&finished))], true),
            (vec![&("rid", EXPIRED_VALUE.into())], true),
        ]
        .into_iter()
        .enumerate()
        {
            let mut get_value = |key: &Bytes| {
                Some(records.iter().find(|record| key == record.0).map(|record| record.1.clone()))
            };
            assert_eq!(has_nonce_id_ended("id", &mut get_value), Some(expected), "case {index}");
        }
    }

    #[test]
    fn cancellation_log_of_21bc6881_expires_without_a_checkpoint() {
        let key = b"u0000000000000007/fffffffffffffffe/1/00000000-0001-7000-8000-000000000000";
        assert!(Horizon { time_ms: 2, clock_ms: 2 }.covers_key(key));
        assert_eq!(select_expired_keys(key, 2, &mut |_| None).unwrap(), [&key[..]]);
    }

    #[test]
    fn consumption_with_a_prefix_stays_while_its_reservation_exists() {
        let reservation_key = encode_key::<ReservationRecord>("id");
        let reservation = encode_record(&ReservationRecord::create_unreserved("client".into()));
        for id in ["id", "released/id", "1/id", "path/id"] {
            let key = encode_key::<ConsumptionRecord>(id);
            let select_keys = |reservation: Option<&Bytes>| {
                select_expired_keys(&key, u64::MAX, &mut |key| {
                    Some(reservation.filter(|_| *key == reservation_key).cloned())
                })
            };
            assert_eq!(select_keys(Some(&reservation)).unwrap(), [] as [Bytes; 0], "{id}");
            assert_eq!(select_keys(None).unwrap(), [&key[..]], "{id}");
        }
    }
}
