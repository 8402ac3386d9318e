//! The laws of [`Entry::merge`]. It only compares, so three values of each field cover all triples of entries.

use super::entry::{Entry, Name, State};

fn list_entries() -> Vec<Entry> {
    let mut states = vec![State::Closed];
    for name in [[0], [1], [2]].map(Name::from) {
        states.extend([0, 1, 0xFF].map(|byte| State::Bound(name.clone(), [byte; 32])));
        states.push(State::Open(name));
    }
    let create_entries =
        |version| states.clone().into_iter().map(move |state| Entry { version, state });
    [0, 1, u64::MAX].into_iter().flat_map(create_entries).collect()
}

#[test]
fn merge_is_idempotent_commutative_and_associative() {
    let entries = list_entries();
    for first in &entries {
        assert_eq!(first.merge(first), *first);
        for second in &entries {
            assert_eq!(first.merge(second), second.merge(first));
            for third in &entries {
                assert_eq!(first.merge(second).merge(third), first.merge(&second.merge(third)));
            }
        }
    }
}

#[test]
fn merge_never_lowers_a_version_reopens_an_entry_or_replaces_a_binding() {
    let entries = list_entries();
    for (old, other) in entries.iter().flat_map(|old| entries.iter().map(move |other| (old, other)))
    {
        let new = old.merge(other);
        assert_eq!(new.version, old.version.max(other.version));
        let is_successor = match (&old.state, &new.state) {
            (_, State::Closed) => true,
            (State::Open(old_name), State::Bound(new_name, _)) => old_name == new_name,
            (old_state, new_state) => old_state == new_state,
        };
        assert!(new.version > old.version || is_successor, "{old:?} has become {new:?}");
    }
}
