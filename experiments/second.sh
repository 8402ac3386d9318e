export SLOW_LOG=/tmp/slow.log; B=target/release/store_benchmark
OLD="OLD_LOG=1 UNSYNCED_MIB=100000"; STRICT="ROCKSDB_OPTIONS=strict_bytes_per_sync=true"
sectors() { awk '{print $7}' /sys/block/vda/stat; }
short() { sed -E 's/ (ms|records|failed)//g; s/longest //; s/CPU.record//; s/, [0-9]+ new terms//; s/ at most//; s/,//g' | tr '\n' ' '; }
members() { # label, variables, rate, duration, options
  a=$(sectors); echo -n "$1: "
  env $2 timeout 100 target/release/replication_benchmark --directory /tmp/m --rate $3 --batch-size 32 --duration-s $4 $5 2>&1 | short
  echo "$((($(sectors)-a)*512/$3/$4/3))B"; rm -rf /tmp/m; sleep 0.5
}
($B --directory /dev/shm/small create; $B --directory /dev/shm/small fill-sessions 1500000; $B --directory /dev/shm/random create; $B --directory /dev/shm/random fill 25000000 --sorted) >/dev/null &
for i in 1 2 3; do for v in "$OLD" A=1; do
  echo -n "$v "; env $v python3 benchmarks/stages.py --topology pair --replicated --rates 100000 --clients 2 --duration-s 20 2>&1 | tail -1
done; done
wait
timeout 150 python3 benchmarks/run.py store-rate 2>&1 | grep -v ready | sed -E '/by second/s/\.[0-9]//g' | cut -c1-330
cp -a /dev/shm/random /dev/shm/small /tmp; sync
for v in A=1 SLOT_FACTOR=8 "SLOT_FACTOR=8 PREFETCH_ENTRIES=128" CLOCK_CACHE=1; do
  members "$v" "$v" 100000 13 "--initial-store /tmp/random"
done
for i in 1 2 3; do for v in SNAPSHOT_LOOKUPS=1 A=1; do
  members wipe "$v" 1000 10 "--uuid-v7 --initial-store /tmp/small --fault wipe --fault-after-s 0" | grep -o 'follower [0-9]*' | sed "s/^/$v /"
done; done
