# A recovery trusted witnesses that had never seen the lost IDs

A model that knew only the manual tested `store recover` on real processes. The simulator had missed all of these, since its operator types no wrong option, and its stores start empty.

| Fault | Result | Fix | Test |
|---|---|---|---|
| A copy from before `store upgrade`, a rename or `--replace-witnesses` is recovered before the next UUIDv7 | The cutoff was 0, and a lost ID got a second signature. | A copy without a known origin closes IDs up to the present. Any other contains everything from before the first link. | `test_witnesses_lack_earlier_id_times` |
| `--cutoff-ms` in seconds | A second signature | A cutoff in the past is an error. | `test_recovery_options` |
| A forgotten option, then a repeat with it | The repeat lost nothing, so it ignored the option. | It adds a prefix and lowers the cutoff. It never closes more, since the manual's command has a prefix, and a migration must not end the present one. | The same |
| A client's clock was a year ahead | Each later recovery silently closed a year of IDs, since a witness's time never falls. | The command fails until `--cutoff-ms` is given. | The same |
| `store.name` changes | The old copy was not fenced, and a complete store counted as a loss. | An error, unless `--replace-witnesses` says that nothing is fenced. | `test_renamed_store` |
| `store verify` with the wrong key | It passed with the key that the backup names, so an off-site copy was never checked. | An explicit key is the only one tried. | `test_backup_key_is_not_verified` |

Rejected: giving the witnesses the present time at a store's first start. A wrong clock would then stay in their files for good.
