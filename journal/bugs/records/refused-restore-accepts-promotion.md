# A refused restore accepted a promotion

**Found by** a model tester (the stores' fixes).

**Scripts** `refused_restore_accepts_promotion`.

**Symptom** A failed `store restore` made coordinators use a second primary.

**Cause** The restore connects as if failover were fenced, which cleared the row that names the primary.

**Fix** A restore leaves that row alone.

**Cost** None.

**Tests** The script's scenario.
