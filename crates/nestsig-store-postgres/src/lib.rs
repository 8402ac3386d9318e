//! Records in a PostgreSQL table. Any number of coordinators may share one database.
//!
//! The chain's links are rows of the same table, so whatever restores the records restores them too.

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
