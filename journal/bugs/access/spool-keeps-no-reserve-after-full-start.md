# The audit spool has no reserve after a start on a full disk

**Found by** a model, from a tester's lead (area stores).

**Scripts** `spool_keeps_no_reserve_after_full_start`.

**Symptom** A coordinator first starts with an audit spool, as after an upgrade, while its volume is full. The operator frees space. When the volume fills again,
lookups answer `outcome_unknown` at once, instead of after about 12,000.

**Cause** The spool reserved its space only at the start, and after it had been used.

**Fix** An idle spool whose file is shorter than the reserve opens it again every 5 s. Until there is space it has none, which is
[the limit of any full spool](distinct-lookups-fill-audit-spool.md).

**Cost** One `fstat` every 5 s, and while the disk is full one write of the file's zeros.

**Tests** The scenario.
