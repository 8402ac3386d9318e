//! Tests of the record stores through their public interface.
#![expect(clippy::unwrap_used, reason = "test support code panics on failure")]

mod backup;
mod chain;
mod damage;
mod damaged_keys;
mod damaged_tables;
mod erasure;
mod io_faults;
mod live_damage;
mod postgres;
mod postgres_chain;
mod postgres_failover;
mod postgres_health;
mod postgres_members;
mod recovery;
mod retention;
mod rocks;
mod support;
