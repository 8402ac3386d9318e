# "A slow leaf" killed a healthy signer on a full disk

**Found by** a model tester (operator).

**Scripts** `slow_leaf_block_kills_signer_on_full_disk`.

**Symptom** The block sent SIGKILL to a signer that answered, which lost its reserved nonces.

**Cause** It took every failure of `curl` for the signer's, also the failure to write `metrics.txt`.

**Fix** The block writes no file, kills only after an HTTP error or a timeout, and starts the signer only if its process has ended.

**Cost** None.

**Tests** The scenario.
