//! The production state machines in virtual time: fixed seeds, planted bugs and scenarios.

mod blame;
mod blame_sharing;
mod checker_excuses;
mod checkers;
mod claims;
mod corruption;
mod holders;
mod incarnations;
mod late_culprits;
mod overload;
mod pools;
mod rate_limits;
mod records;
mod recovery;
mod refusals;
mod removed_addresses;
mod repeats;
mod replicas;
mod reservations;
mod seeds;
mod shares;
mod silence;
mod spare_capacity;
mod stored_facts;
mod support;
mod takeovers;
