# The example approver's limit did not hold

**Found by** a model tester, area approvals.

**Scripts** `repeated_approval_leaves_limit_window`.

**Symptom** A transaction that was approved but signed only 23 hours later left the window an hour after its signature. A
restart reset the limit.

**Cause** A repeat kept the time of the first approval, and the approvals were only in memory.

**Fix** Each approval renews the time, and is in `spends.json` before it is answered. Every decision reads that file under a
lock, so processes with one file share one limit, and a damaged file approves nothing. Within a process, time follows the
monotonic clock. An append-only log was rejected, because it needs compaction and a rule for torn lines.

**Cost** One synced write per transaction and second, and a read per decision, of at most 10,000 entries. The approver needs
a writable `--tls-dir`, or `--state-file`.

**Tests** The scenario, `repeated_approval_restarts_the_window` and `limit_holds_across_restarts_and_fails_closed`.
