//! The coordinator's `[[store.witnesses]]`.

use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::common::{ensure_in_range, ensure_unique};
use crate::error::{Error, Result, ensure, invalid};
use crate::{Address, Name};

/// With fewer than four witnesses, a quorum tolerates no outage.
const WITNESS_COUNT_RANGE: RangeInclusive<usize> = 4..=16;

/// The end of each message about a configuration that predates store witnesses.
pub(super) const UPGRADE_STEP: &str = "set up four store witnesses, stop all coordinators, and run \
    `nestsig store upgrade --config FILE --witness NAME=ADDRESS...` for each; see CHANGELOG.md";

/// A witness of the record store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreWitnessPeer {
    /// The identity in the witness's certificate.
    pub name: Name,
    /// The address of the witness's `listen` socket.
    pub address: Address,
}

impl FromStr for StoreWitnessPeer {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, address) =
            text.split_once('=').ok_or_else(|| invalid!("expected NAME=ADDRESS, got {text:?}"))?;
        Ok(Self { name: name.parse()?, address: address.parse()? })
    }
}

/// A test cluster may have any number of witnesses from 1, all on one host.
pub(super) fn validate_store_witnesses(
    witnesses: &[StoreWitnessPeer],
    is_test_cluster: bool,
) -> Result<()> {
    let (min_count, max_count) = WITNESS_COUNT_RANGE.into_inner();
    ensure!(
        !witnesses.is_empty(),
        "store.witnesses: expected {min_count} to {max_count}, got 0; to upgrade from an earlier release, {UPGRADE_STEP}"
    );
    let count_range = if is_test_cluster { 1..=max_count } else { WITNESS_COUNT_RANGE };
    ensure_in_range("number of store.witnesses", Some(witnesses.len()), count_range)?;
    let addresses = witnesses.iter().map(|witness| &witness.address);
    ensure_unique("names of store.witnesses", witnesses.iter().map(|witness| &witness.name))?;
    ensure_unique("addresses of store.witnesses", addresses.clone())?;
    if is_test_cluster {
        return Ok(());
    }
    let loopback_count = addresses.clone().filter(|address| address.is_loopback()).count();
    ensure!(
        loopback_count <= 1,
        "store.witnesses: expected at most 1 on a loopback address, got {loopback_count}; \
         one restore of this host would roll them all back"
    );
    ensure_unique("hosts of store.witnesses", &Vec::from_iter(addresses.map(Address::get_host)))
}
