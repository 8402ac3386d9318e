//! Links, worker threads and the async driver of the state machines.
