set -e
export CARGO_TARGET_DIR=$PWD/../target
cargo build --release -p nestsig -p nestsig-raft -p nestsig-store-checks --bin nestsig --example replication_benchmark --example store_benchmark
mkdir -p target/release; cp $CARGO_TARGET_DIR/release/{nestsig,examples/replication_benchmark,examples/store_benchmark} target/release/
gcc -O2 -w -shared -fPIC -o slow_calls.so experiments/slow_calls.c -ldl
