# A repeated `start.sh --init-store` started nothing

**Found by** a model tester, as a lead.

**Scripts** layout_omits_embedded_store

**Symptom** The script exited with 1 before it had started the coordinator and the host's later processes.

**Cause** `store init` refuses an existing store.

**Fix** The script creates the file `store-created` after `store init`, and skips the command while that exists. So a repeat does not replace a lost
store either. Ignoring the command's failure would have hidden a real one.

**Cost** After a crash between the two steps, the script must be run without the option.

**Tests** The scenario now repeats the script.
