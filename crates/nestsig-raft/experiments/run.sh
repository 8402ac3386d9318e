#!/bin/bash
# Each invocation runs the next scenario.
index=$(( $(cat ../index 2>/dev/null || echo 0) + 1 )); echo $index > ../index
S=/dev/shm; D=$PWD/..; rm -rf out; mkdir out
run_load() { # label, parent directory, rate, duration, report interval, options
  timeout $(( $4 + 25 )) ./${BINARY:-replication_benchmark} --directory $2/$1$index --rate $3 --duration-s $4 --report-interval-s $5 ${@:6} > out/$1 2>&1; rm -rf $2/$1$index; }
case $index in
1|2|3) X_PREFETCH=0 X_WAL=0 run_load a_old $D 40000 17 8 --initial-store $D/base
   X_PREFETCH=0 run_load b_wal $D 40000 17 8 --initial-store $D/base
   run_load c_both $D 40000 17 8 --initial-store $D/base;;
4) timeout 80 python3 crates/nestsig-raft/experiments/failover.py > out/failover 2>&1;;
5) run_load glibc $S 40000 61 15 --initial-store $S/base &
   BINARY=override run_load override $S 40000 61 15 --initial-store $S/base &
   X_CACHE=32 BINARY=override run_load cache32 $S 40000 61 15 --initial-store $S/base &
   wait;;
6) run_load r100 $D 100000 13 4 --initial-store $D/base --batch-size 32
   unshare -n sh -c 'ip link set lo up && tc qdisc add dev lo root netem delay 40ms && echo available' > out/netem 2>&1;;
esac
for file in out/*; do echo -n "${file#out/}: "; sed -E 's/^[0-9]+ s: mean (.*) ms, p99 (.*) ms, (.*) MiB/\1,\2,\3/; s/ ms|records| CPU.record|longest |others: |at most //g' $file | tr '\n' ' '; echo; done
