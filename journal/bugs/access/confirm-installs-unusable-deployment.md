# `--confirm` installed a deployment that could not work

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `corrected_coordinator_host_gets_no_store`, `return_to_earlier_host_creates_no_directory`, `repeated_confirm_omits_reload`,
`merge_installs_invalid_config`.

**Symptom** It printed "Installed" without a store after a corrected host, without a directory after a return to an earlier host, with an invalid
merged policy, and, when repeated after a kill, without naming the process to reload.

**Cause** A dropped directory kept the task of creating the store. The request kept dropped instances as if they had moved. Only new nodes were
validated, and the advice came from the files that had just changed.

**Fix** The first coordinator takes over that task, and a moved one is told that it lacks its store. `OWNER.installed` names the dropped instances.
Each merge is validated before any write. `ceremony.json` records the advice before the first change.

**Cost** A repeat with the same code repeats the advice.

**Tests** The scenarios.
