# Clients and commands gave unsafe results or wrong advice

**Found by** models, as a custodian's evaluation and by reading.

| Symptom | Fix | Test |
|---|---|---|
| With an empty or absent `trees`, `sign` returned a signature under any key that the coordinator chose. With an absent one, so did the calls that return keys to fund. | An absent `trees` is an empty one, and both reject such calls. `sign` accepts `expected_public_key` in place of a pin. | `tree_without_a_pin_is_rejected_locally`, `pin_migrates_a_cluster_file_and_then_derives_the_same_keys_offline` |
| Wallets derive `XPUB/0/i` from the output of `tree export --format xpub`, which the tree cannot spend. | The format fails, and names the descriptor. | `export_prints_no_extended_key_of_the_tree` |
| `psbt sign` asked for `--channel` although it was given. | The error names a `musig()` input, script paths, or the channels that were tried. | `psbt` in the cluster tests |
| Against a signer of 21bc6881 with upgraded witnesses, `freeze` advised a repeat that could not succeed. | It recognizes that release's reply, and names the upgrade. | `test_freeze_of_old_signer_advises_repeat.py` |

**Cost** The first two change documented behaviour of 21bc6881, so the changelog has a step for each. Warnings had been tried for both, and a script sees none.
