//! Which witnesses a coordinator asks.

use std::sync::Arc;

use nestsig_chain::ClosureId;
pub use nestsig_chain::WitnessAddress as StoreWitnessAddress;

/// The store's witnesses, and the names under which they know it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreWitnessConfig {
    /// The name in the coordinator's certificate.
    pub coordinator_name: Arc<str>,
    /// Tells the stores of one coordinator name apart.
    pub store_name: Arc<str>,
    /// The witnesses that the store should list.
    pub witnesses: Vec<StoreWitnessAddress>,
    /// The accepted loss after which the clients have repeated their erasures.
    pub repeated_erasures: Option<ClosureId>,
}

impl StoreWitnessConfig {
    /// Returns the value of [`Settings::owner`](nestsig_chain::Settings::owner).
    pub fn format_owner(&self) -> Arc<str> {
        format!("{}/{}", self.coordinator_name, self.store_name).into()
    }
}

/// Whether a store that has no witnesses yet may get them. They accept it as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum FirstStart {
    /// It may.
    #[default]
    Allowed,
    /// That is undecided, for this reason.
    Delayed(String),
    /// It may lack confirmed records, for this reason.
    Refused(String),
}
