//! Records in a PostgreSQL table. Any number of coordinators may share one database.

mod acknowledged;
mod config;
mod connect_error;
mod connection;
mod durability;
mod failover;
mod generation;
mod health;
mod hosts;
mod import;
mod notifications;
mod pool;
mod promotion;
mod schema;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;
mod url;
mod verifier;

pub use config::PostgresConfig;
pub use connect_error::ConnectError;
pub use import::PostgresImport;
pub use store::PostgresStore;
