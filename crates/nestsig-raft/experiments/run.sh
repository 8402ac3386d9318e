#!/bin/bash
# Each invocation runs the next scenario.
index=$(( $(cat ../index 2>/dev/null || echo 0) + 1 )); echo $index > ../index
S=/dev/shm; D=$PWD/..; rm -rf out; mkdir out
run_load() { # label, parent directory, rate, duration, report interval, options
  timeout $(( $4 + 25 )) ./replication_benchmark --directory $2/$1$index --rate $3 --duration-s $4 --report-interval-s $5 ${@:6} > out/$1 2>&1; rm -rf $2/$1$index; }
case $index in
1) (timeout 230 ./store_benchmark --directory $S/base fill 100000000 --sorted | awk '{printf "%d ", $5/1000}' > out/fill) &
   run_load disk $D 40000 212 30 &
   X_THREADS=1 run_load serial $S 40000 212 30 &
   run_load memory $S 4000 212 30 --batch-size 4 &
   X_CACHE=32 run_load cache32 $S 4000 212 30 --batch-size 4 &
   wait;;
2) ./store_benchmark --directory $S/base load --rate 100000 --batch-size 256 --duration-s 30 > out/load
   ( time cp -r $S/base $D/base; time sync ) 2>&1 | grep real > out/copy; df -h $D | tail -1 >> out/copy;;
3) X_THREADS=1 run_load serial $S 40000 31 10 --initial-store $S/base &
   run_load parallel $S 40000 31 10 --initial-store $S/base &
   X_CLOCK=1 run_load clock $S 40000 31 10 --initial-store $S/base &
   X_CACHE=32 run_load cache32 $S 40000 31 10 --initial-store $S/base &
   wait;;
4) X_THREADS=1 run_load serial $D 40000 31 5 --initial-store $D/base;;
5) run_load parallel $D 40000 31 5 --initial-store $D/base &
   sleep 20; perf record -o $S/perf -a -F 299 sleep 5 >/dev/null 2>&1; wait
   perf report -i $S/perf --sort sym --stdio 2>/dev/null | grep -v '^#' | sed 's/rocksdb:://g;s/\[.\]//' | tr -s ' ' | cut -c1-48 | head -28 > out/perf;;
6) timeout 20 ./store_benchmark --directory $D/base lookup 100000000 > out/warm
   for file in $D/base/*.sst; do dd if=$file iflag=nocache count=0 status=none; done
   timeout 15 ./store_benchmark --directory $D/base load --rate 4000 --duration-s 10 --report-interval-s 2 > out/cold;;
esac
for file in out/*; do echo -n "${file#out/}: "; sed -E 's/^[0-9]+ s: mean (.*) ms, p99 (.*) ms, (.*) MiB/\1,\2,\3/; s/ ms|records| CPU.record|longest |others: |at most //g' $file | tr '\n' ' '; echo; done
