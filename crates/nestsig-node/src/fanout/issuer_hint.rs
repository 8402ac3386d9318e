//! What the record of a reservation keeps of the replica that has issued a part.
//!
//! A process remembers only the replicas that it has met. With this hint any coordinator, after any restart, can tell
//! that the issuer's address or installation now has another process.

use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::reservation_id::InstallationId;

const INDEX_BITS: u32 = 4;
const FINGERPRINT_BITS: u32 = 14;
const ADDRESS_SHIFT: u32 = INDEX_BITS;
const INSTALLATION_SHIFT: u32 = ADDRESS_SHIFT + FINGERPRINT_BITS;

/// `fingerprint of the installation (14 bits) || fingerprint of the address (14) || index (4)`, in which no fingerprint
/// is 0. A value below 2^18 is only the index among the child's addresses, as in the records of ceed05a4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IssuerHint(pub u32);

impl IssuerHint {
    /// Only a replica with replica tags has an `installation_id`.
    pub(super) fn new(
        index: usize,
        address: &str,
        installation_id: Option<InstallationId>,
    ) -> Self {
        match installation_id {
            Some(id) if index < 1 << INDEX_BITS => Self(
                compute_fingerprint(&id) << INSTALLATION_SHIFT
                    | compute_fingerprint(address.as_bytes()) << ADDRESS_SHIFT
                    | index as u32,
            ),
            _ => Self(index as u32),
        }
    }

    pub(super) fn get_index(self) -> usize {
        (if self.has_fingerprints() { self.0 % (1 << INDEX_BITS) } else { self.0 }) as usize
    }

    /// Returns whether the issuer had `address` or `installation_id`.
    pub(super) fn matches_replica(
        self,
        address: &str,
        installation_id: Option<InstallationId>,
    ) -> bool {
        let is_match = |shift: u32, bytes: &[u8]| {
            (self.0 >> shift) % (1 << FINGERPRINT_BITS) == compute_fingerprint(bytes)
        };
        self.has_fingerprints()
            && (is_match(ADDRESS_SHIFT, address.as_bytes())
                || installation_id.is_some_and(|id| is_match(INSTALLATION_SHIFT, &id)))
    }

    fn has_fingerprints(self) -> bool {
        self.0 >> INSTALLATION_SHIFT != 0
    }
}

fn compute_fingerprint(bytes: &[u8]) -> u32 {
    let [high, low, ..] = hash_parts("nestsig/issuer-hint", &[bytes]);
    u32::from(u16::from_be_bytes([high, low])) % ((1 << FINGERPRINT_BITS) - 1) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hint_matches_the_address_or_the_installation_of_its_issuer() {
        let hint = IssuerHint::new(2, "a:1", Some([1; _]));
        assert_eq!(hint.get_index(), 2);
        assert!(hint.matches_replica("a:1", Some([2; _])));
        assert!(hint.matches_replica("b:1", Some([1; _])));
        assert!(!hint.matches_replica("b:1", Some([2; _])));
        assert!(!hint.matches_replica("b:1", None));
    }

    #[test]
    fn plain_index_matches_no_replica() {
        for (index, installation_id) in [(2, None), (40, Some([1; _]))] {
            let hint = IssuerHint::new(index, "a:1", installation_id);
            assert_eq!((hint, hint.get_index()), (IssuerHint(index as u32), index));
            assert!(!hint.matches_replica("a:1", Some([1; _])));
        }
    }
}
