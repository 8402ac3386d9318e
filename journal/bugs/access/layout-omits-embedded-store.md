# `dev layout` created the store on the wrong machine

**Found by** a model tester of the operator's tools.

**Scripts:** `layout_omits_embedded_store`.

**Symptom.** With one coordinator and `--store-dir`, the coordinator's host had no store, also after `start.sh --init-store`.

**Cause.** The command assumed that an embedded store is inside the copied directory.

**Fix.** One condition decides both whether the command creates the store and whether `start.sh --init-store` does.

**Cost.** Such a layout needs `--init-store` on the machine that wrote it, too.

**Tests.** The scenario.
