# A clock step or pause loses reserved nonces

**Found by** a model tester (area access).

**Scripts** `clock_step_loses_reserved_nonces`.

**Symptom** After a forward step of a coordinator's system time by 6 s, or its pause for 6 s, every attempt in flight recorded
`nonce_lost` and named a healthy child.

**Cause** The [snapshot guard](memory-snapshot-lifts-freeze.md) ended every connection after 5 s of system time in which the
process did not run. It assumed that the peers had closed them anyway, but a step closes none, and replies wait in the socket
during a pause.

**Fix** Such a gap only suspends writes until the files are reloaded. Connections end if the process ID changes, the process's CPU
time restarts, or the boot time shows a pause of over 60 s, the longest timeout of an attempt. The rule about CPU time is for
tools that restore a process with its ID and clocks; none was run.

Rejected by reading: reading the remaining replies of a connection that is never written again. The TLS library answers a bad
record with an encrypted alert, and a group that shares a paused machine with its parent must still write its reply. `Repeat` on a
new link would change the protocol, since a child keeps replies per link.

**Cost** A machine that is restored within 60 s of its snapshot, or whose boot time does not advance, can repeat TLS record nonces
on its open connections. It cannot be told from a pause or a step.

**Tests** The scenario, and the unit tests of `snapshot_guard`. `resumed_process_repeats_record_nonces` now advances the clocks by
60 s more during its pause.
