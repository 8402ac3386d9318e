//! When certificates expire, for warnings and metrics.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustls::pki_types::{CertificateDer, UnixTime};

const HOUR_SECONDS: u64 = 3600;
/// A certificate causes warnings for this long before it expires.
const WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * HOUR_SECONDS);
/// Further peers have no entry in [`PeerExpiries`].
const MAX_PEER_COUNT: usize = 4096;

/// The last second in which a certificate is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    /// Seconds since the Unix epoch.
    pub unix_seconds: u64,
}

impl Expiry {
    /// Returns the earliest expiry among `certificates`.
    pub fn find_earliest<'a>(
        certificates: impl IntoIterator<Item = &'a CertificateDer<'a>>,
    ) -> Option<Self> {
        certificates.into_iter().filter_map(Self::from_certificate).min()
    }

    /// webpki has no accessor for the validity period, but checks it first and reports it in the
    /// error. That avoids a second X.509 parser in every process.
    pub(crate) fn from_certificate(certificate: &CertificateDer<'_>) -> Option<Self> {
        let certificate = crate::relax_policies(certificate);
        let certificate = webpki::EndEntityCert::try_from(&certificate).ok()?;
        let time = UnixTime::since_unix_epoch(Duration::MAX);
        let usage = webpki::KeyUsage::server_auth();
        match certificate.verify_for_usage(&[], &[], &[], time, usage, None, None) {
            Err(webpki::Error::CertExpired { not_after, .. }) => {
                Some(Self { unix_seconds: not_after.as_secs() })
            }
            _ => None,
        }
    }

    /// Returns the time until verification fails, or `None` if it already does.
    pub(crate) fn get_remaining_time(self) -> Option<Duration> {
        let end_time = UNIX_EPOCH + Duration::from_secs(self.unix_seconds + 1);
        end_time.duration_since(SystemTime::now()).ok()
    }

    /// Returns a text such as "expires in 29 d 3 h" if less than 30 days remain.
    pub fn get_warning(self) -> Option<String> {
        let Some(remaining) = self.get_remaining_time() else { return Some("has expired".into()) };
        let hours = remaining.as_secs() / HOUR_SECONDS;
        (remaining < WARNING_PERIOD)
            .then(|| format!("expires in {} d {} h", hours / 24, hours % 24))
    }
}

/// The expiries of the peers' certificates. Clients, approvers and databases export no such metric
/// of their own. Clones share the entries.
#[derive(Clone, Debug, Default)]
pub struct PeerExpiries(Arc<Mutex<BTreeMap<Arc<str>, CertificatesInUse>>>);

/// One peer's certificates: that of its latest handshake, and those of its open connections.
#[derive(Debug)]
struct CertificatesInUse {
    latest: Arc<Expiry>,
    earlier: Vec<Weak<Expiry>>,
}

impl PeerExpiries {
    /// Records `expiry` for `peer`, and logs a warning if it is near. It counts until the peer has
    /// presented another one and the result is dropped.
    pub fn record_expiry(&self, peer: &str, expiry: Option<Expiry>) -> Option<Arc<Expiry>> {
        let expiry = Arc::new(expiry?);
        if let Some(warning) = expiry.get_warning() {
            tracing::warn!(peer, "a peer's certificate {warning}");
        }
        let mut peers = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(CertificatesInUse { latest, earlier }) = peers.get_mut(peer) {
            earlier.push(Arc::downgrade(latest));
            let is_equal = |other: &Arc<Expiry>| *other == expiry;
            *latest = earlier.iter().filter_map(Weak::upgrade).find(is_equal).unwrap_or(expiry);
            earlier.retain(|other| other.upgrade().is_some_and(|other| other != *latest));
            return Some(latest.clone());
        }
        if peers.len() < MAX_PEER_COUNT {
            peers.insert(
                peer.into(),
                CertificatesInUse { latest: expiry.clone(), earlier: Vec::new() },
            );
        }
        Some(expiry)
    }

    /// Returns each peer's earliest expiry in use. A peer whose certificates have all expired cannot
    /// be connected, and is removed.
    pub fn list_expiries(&self) -> BTreeMap<Arc<str>, Expiry> {
        let mut expiries = BTreeMap::new();
        self.0.lock().unwrap_or_else(PoisonError::into_inner).retain(|peer, certificates| {
            let earlier = certificates.earlier.iter().filter_map(Weak::upgrade);
            let in_use = earlier.map(|expiry| *expiry).chain([*certificates.latest]);
            let earliest = in_use.filter(|expiry| expiry.get_remaining_time().is_some()).min();
            earliest.map(|expiry| expiries.insert(peer.clone(), expiry)).is_some()
        });
        expiries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_expiry_counts_while_its_connection_is_open() {
        let expiries = PeerExpiries::default();
        let [early, late] = [1 << 33, 1 << 34].map(|unix_seconds| Expiry { unix_seconds });
        let connections =
            [early, late, early].map(|expiry| expiries.record_expiry("a", Some(expiry)));
        expiries.record_expiry("a", Some(late));
        assert_eq!(expiries.list_expiries()["a"], early);
        drop(connections);
        assert_eq!(expiries.list_expiries()["a"], late);
    }
}
