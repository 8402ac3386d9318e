//! Nested MuSig2 signing service and its command-line interface.

fn main() {}
