#!/bin/bash
index=$(( $(cat ../index 2>/dev/null || echo 0) + 1 )); echo $index > ../index
S=/dev/shm; D=$PWD/..; rm -rf out; mkdir out
run_load() { # label, parent directory, rate, duration, report interval, options
  timeout $(( $4 + 25 )) ./${BINARY:-replication_benchmark} --directory $2/$1$index --rate $3 --duration-s $4 --report-interval-s $5 ${@:6} > out/$1 2>&1; rm -rf $2/$1$index; }
timeout 20 ./store_benchmark --directory $D/base lookup 100000000 > out/lookup 2>&1
run_load glibc $S 4000 131 26 --batch-size 4 --initial-store $S/base &
[ -x override ] && BINARY=override run_load override $S 4000 131 26 --batch-size 4 --initial-store $S/base &
NESTSIG_BINARY=$PWD/nestsig timeout 45 python3 ../candidate/crates/nestsig-raft/experiments/failover.py 2>&1 | grep missed | cut -c1-90 > out/failover
run_load r40 $D 40000 51 10 --initial-store $D/base
for rate in 80 120 160; do run_load r$rate $D ${rate}000 9 99 --initial-store $D/base --batch-size 32; sed -i 's/, p99.9.*//' out/r$rate; done
for _ in $(seq 24); do timeout 17 taskset -c 0,1 sh -c 'while :; do :; done' & done
(taskset -pc 0,1 $BASHPID > /dev/null; run_load busy $D 4000 15 99); sed -i 's/p99.9.*gap/gap/; s/[0-9]* syncs.*),//' out/busy
wait
[ $index = 1 ] && cp ../long_* out/
for file in out/*; do echo -n "${file#out/}: "; sed -E 's/^[0-9]+ s: mean (.*) ms, p99 (.*) ms, (.*) MiB/\1,\2,\3/; s/ ms|records| CPU.record|longest |others: |at most //g' $file | tr '\n' ' '; echo; done
