export SLOW_LOG=/tmp/slow.log; B=target/release/store_benchmark
OLD="OLD_LOG=1 UNSYNCED_MIB=100000"; STRICT="ROCKSDB_OPTIONS=strict_bytes_per_sync=true"
sectors() { awk '{print $7}' /sys/block/vda/stat; }
short() { sed -E 's/ (ms|records|failed)//g; s/longest //; s/CPU.record//; s/, [0-9]+ new terms//; s/ at most//; s/,//g' | tr '\n' ' '; }
members() { # label, variables, rate, duration, options
  a=$(sectors); echo -n "$1: "
  env $2 timeout 100 target/release/replication_benchmark --directory /tmp/m --rate $3 --batch-size 32 --duration-s $4 $5 2>&1 | short
  echo "$((($(sectors)-a)*512/$3/$4/3))B"; rm -rf /tmp/m; sleep 0.5
}
slow() { touch $SLOW_LOG; python3 experiments/slow_calls.py | head -4; }
P=LD_PRELOAD=$PWD/slow_calls.so
($B --directory /dev/shm/random create; timeout 420 $B --directory /dev/shm/random fill 100000000 --sorted) >/tmp/fill 2>&1 &
($B --directory /dev/shm/small create; $B --directory /dev/shm/small fill-sessions 1500000) >/dev/null; cp -a /dev/shm/small /tmp/small; sync
for i in 1 2 3; do
  members old "$OLD" 100000 9 --uuid-v7
  members sync OLD_LOG=1 100000 9 --uuid-v7
  members segm UNSYNCED_MIB=100000 100000 9 --uuid-v7
  members both A=1 100000 9 --uuid-v7
  members strict $STRICT 100000 9 --uuid-v7
  members unlog "$STRICT UNLOGGED=1" 100000 9 --uuid-v7
done
members purge-old "$OLD LOG_RETENTION_S=8 PURGE_DELAY_S=3" 100000 20 --uuid-v7
members purge-new "$P $STRICT LOG_RETENTION_S=8 PURGE_DELAY_S=3" 100000 20 --uuid-v7; slow
for pages in 1 32; do
  (sleep 31; du -sm --exclude raft-log /tmp/tmp*/data/*coord*0*) &
  env $P $STRICT SWEEP_PAGES=$pages python3 benchmarks/stages.py --topology pair --replicated --rates 40000 --duration-s 30 --options "--retention-s 4 --erasure-purge-delay-s 5" 2>&1 | tail -1; slow
done
for v in "VALUES_PER_READ=1 SNAPSHOT_LOOKUPS=1" SNAPSHOT_LOOKUPS=1 A=1; do
  members "wipe $v" "$v" 1000 17 "--uuid-v7 --initial-store /tmp/small --fault wipe --fault-after-s 0" | cut -c1-170
done
wait; tail -1 /tmp/fill; du -sm /dev/shm/random; cp -a /dev/shm/random /tmp/random; rm -r /dev/shm/random; sync
members large-old "$OLD" 80000 40 "--initial-store /tmp/random"
members large-new "$P $STRICT" 80000 60 "--initial-store /tmp/random --report-interval-s 10"; slow
echo -n "embedded: "; env $P $STRICT $B --directory /tmp/random load --rate 80000 --batch-size 32 --duration-s 50 --report-interval-s 10 | short; echo; slow
grep -c 'Stalling\|Stopping writes' /tmp/random/LOG; grep -o 'files\[.*\]' /tmp/random/LOG | tail -8 | cut -c1-24 | tr '\n' ' '
