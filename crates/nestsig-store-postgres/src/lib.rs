//! Records in a PostgreSQL table. Any number of coordinators may share one database.
//!
//! The chain's links are rows of the same table, so whatever restores the records restores them too.
//!
//! The chain has 32 streams, so as many commits run at once. Of the disk metrics, the store reports only its size.
//!
//! Erased values stay in the table, even after `VACUUM FULL`, while an older snapshot is open. Those that a release
//! up to 21bc6881 wrote are not encrypted. `log_parameter_max_length = 0` keeps values out of the server's log.

mod cipher;
mod config;
mod connect_error;
mod connection;
mod durability;
mod health;
mod hosts;
mod import;
mod keys;
mod members;
mod pool;
mod reads;
mod request_groups;
mod schema;
mod servers;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;
mod upgrade_reader;
mod url;
mod verifier;
mod writes;

pub use cipher::RecordCipher;
pub use config::PostgresConfig;
pub use connect_error::ConnectError;
pub use import::PostgresImport;
pub use store::PostgresStore;
pub use upgrade_reader::UpgradeReader;
