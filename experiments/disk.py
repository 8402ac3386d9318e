"""Latency of small synced appends while another thread uses the disk."""
import ctypes, os, sys, threading, time
libc = ctypes.CDLL(None)
libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_long, ctypes.c_long, ctypes.c_uint]
D = sys.argv[1]; os.makedirs(D, exist_ok=True); M = 1 << 20; data = os.urandom(M)
def write(mode, pause=0.0):
    f = os.open(f"{D}/big", os.O_WRONLY | os.O_CREAT)
    for i in range(64):
        os.write(f, data)
        if mode == "range": libc.sync_file_range(f, i * M, M, 2)
        if mode == "wait": libc.sync_file_range(f, i * M, M, 7)
        if mode == "sync": os.fdatasync(f)
        time.sleep(pause)
    os.fdatasync(f); os.close(f)
def chunks():
    for i in range(63, -1, -1): os.truncate(f"{D}/big", i * M); time.sleep(0.002)
def run(name, work, overwrite=False):
    f = os.open(f"{D}/log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); out = []
    if overwrite:
        for i in range(32): os.write(f, data)
        os.fsync(f); os.lseek(f, 0, 0)
    os.fsync(f)
    t = threading.Thread(target=work); t0 = time.time(); t.start()
    while t.is_alive() or len(out) < 20:
        a = time.time(); os.write(f, data[:20000]); os.fdatasync(f); out.append(time.time() - a); time.sleep(0.001)
    el = time.time() - t0; out.sort(); os.close(f)
    print(f"{name}: {el*1e3:.0f}ms p50={out[len(out)//2]*1e3:.1f} max={out[-1]*1e3:.1f}")
rm = lambda: os.unlink(f"{D}/big")
run("idle", lambda: time.sleep(.5)); run("idle-overwrite", lambda: time.sleep(.5), True)
run("plain", lambda: write("")); run("unlink", rm)
run("range", lambda: write("range")); run("truncate", chunks); rm()
for m, p in (("wait", 0), ("sync", 0), ("range", .004), ("range", .008)):
    run(f"{m}+{p}", lambda: write(m, p)); run(" unlink", rm)
