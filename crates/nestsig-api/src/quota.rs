//! Limits on what the API holds for its peers: per connection, per identity and per process.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use nestsig_proto::v1::{Error, ErrorCode};
use parking_lot::Mutex;

/// A process-wide amount of one resource.
///
/// An identity may hold as much as remains free (the dynamic threshold of Choudhury and Hahne), so
/// one identity gets at most half, and any number of them leave room for another.
pub(crate) struct Pool {
    total: Arc<Total>,
    identity_usages: Mutex<HashMap<Arc<str>, Weak<AtomicUsize>>>,
}

struct Total {
    unit: &'static str,
    limit: usize,
    usage: AtomicUsize,
}

impl Pool {
    pub(crate) fn new(unit: &'static str, limit: usize) -> Self {
        let total = Arc::new(Total { unit, limit, usage: AtomicUsize::new(0) });
        Self { total, identity_usages: Mutex::default() }
    }

    /// Creates the quota of one connection of `identity`, which may hold at most `limit`.
    pub(crate) fn create_quota(&self, identity: &Arc<str>, limit: usize) -> Arc<Quota> {
        let mut usages = self.identity_usages.lock();
        let identity_usage = usages.get(identity).and_then(Weak::upgrade).unwrap_or_else(|| {
            let usage = Arc::default();
            usages.retain(|_, usage| usage.strong_count() > 0);
            usages.insert(identity.clone(), Arc::downgrade(&usage));
            usage
        });
        let (total, usage) = (self.total.clone(), AtomicUsize::new(0));
        Arc::new(Quota { total, identity_usage, usage, limit })
    }
}

/// One connection's access to a [`Pool`].
pub(crate) struct Quota {
    total: Arc<Total>,
    identity_usage: Arc<AtomicUsize>,
    usage: AtomicUsize,
    limit: usize,
}

impl Quota {
    /// Acquires `amount` for new work.
    pub(crate) fn acquire(self: &Arc<Self>, amount: usize) -> Result<Lease, Error> {
        let mut lease = Lease { quota: self.clone(), amount: 0 };
        lease.grow(amount).map(|()| lease)
    }

    /// Acquires `amount` within 1.5 times the limits, so that a peer at a limit still gets its
    /// replies and rejections. Only a peer that does not read them exhausts this margin.
    pub(crate) fn acquire_for_reply(self: &Arc<Self>, amount: usize) -> Result<Lease, Error> {
        self.add_usage(amount, |limit| limit.saturating_add(limit / 2))?;
        Ok(Lease { quota: self.clone(), amount })
    }

    pub(crate) fn get_usage(&self) -> usize {
        self.usage.load(Ordering::Relaxed)
    }

    fn add_usage(&self, amount: usize, scale_limit: fn(usize) -> usize) -> Result<(), Error> {
        let [connection, identity, total] =
            self.get_counters().map(|usage| usage.fetch_add(amount, Ordering::Relaxed) + amount);
        let Total { unit, limit, .. } = *self.total;
        let message = if connection > scale_limit(self.limit) {
            format!("this connection is at its limit of {} {unit}", self.limit)
        } else if identity + total > scale_limit(limit) {
            format!("this client is at its share of the coordinator's {limit} {unit}")
        } else {
            return Ok(());
        };
        self.subtract_usage(amount);
        Err(Error::new(ErrorCode::Overloaded, message))
    }

    fn subtract_usage(&self, amount: usize) {
        for usage in self.get_counters() {
            usage.fetch_sub(amount, Ordering::Relaxed);
        }
    }

    fn get_counters(&self) -> [&AtomicUsize; 3] {
        [&self.usage, &self.identity_usage, &self.total.usage]
    }
}

/// An amount of a [`Quota`], returned on drop.
pub(crate) struct Lease {
    quota: Arc<Quota>,
    amount: usize,
}

impl Lease {
    pub(crate) fn grow(&mut self, amount: usize) -> Result<(), Error> {
        self.quota.add_usage(amount, |limit| limit)?;
        self.amount += amount;
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.quota.subtract_usage(self.amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exhaust_quota(quota: &Arc<Quota>) -> Vec<Lease> {
        std::iter::from_fn(|| quota.acquire(1).ok()).collect()
    }

    #[test]
    fn each_identity_gets_half_of_what_the_others_leave() {
        let pool = Pool::new("bytes", 64);
        let quotas = ["a", "a", "a", "b", "c"].map(|name| pool.create_quota(&name.into(), 20));
        let leases = quotas.each_ref().map(exhaust_quota);
        assert_eq!(leases.each_ref().map(Vec::len), [20, 12, 0, 16, 8]);
        drop(leases);
        assert_eq!(exhaust_quota(&quotas[2]).len(), 20);
    }

    #[test]
    fn replies_have_a_bounded_margin() {
        let quota = Pool::new("bytes", 64).create_quota(&"a".into(), 20);
        let _leases = exhaust_quota(&quota);
        assert_eq!([10, 11].map(|amount| quota.acquire_for_reply(amount).is_ok()), [true, false]);
    }
}
