# The watcher never queried a repeated reservation

**Found by** a model tester, area clients and nonces.

**Scripts** `watcher_misses_repeated_reservation`.

**Symptom** A repeat of `reserve_nonce` after a signer's restart returned the lost nonce, and the watcher stayed silent.

**Cause** The watcher took every successful reservation as new, and queried it only if the epoch changed during the call.

**Fix** Every tracked reservation is queried once. New ones are collected for a second, so one that is used and untracked
sooner costs nothing. A flag for repeats in the reply was rejected: an older coordinator would not set it.

**Cost** One `GetNonce` per reservation that is still tracked at the next scan.

**Tests** The scenario, and the tests in `watcher/table.rs`.
