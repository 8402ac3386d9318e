//! Configuration, topology, key and enrollment files.
