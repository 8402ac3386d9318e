# `nonce list --state` omits the reservations whose queries fail

**Found by** a model tester, area clients.

**Symptom** A cordoned replica is the only holder of 200 reservations. The coordinator pauses after it has sent the page of IDs. `nonce
list --state at_risk` then prints nothing, not even a warning, and exits with 0, so the replica looks safe to restart. By reading, `live`
and `lost` and the libraries' `list_nonces` behave alike, also after `overloaded`.

**Cause** `Client::list_nonces` turns `outcome_unknown` and `overloaded` into a default status, which is `unknown` and not at risk. The
filter then drops it.

**Fix** **Open.** Count the failed queries in the page, as `unreadable_count` does for sessions, and let the command exit with 1 after
printing the rest.

**Tests** The scenario `nonce_list_hides_failed_queries` is expected to fail.
