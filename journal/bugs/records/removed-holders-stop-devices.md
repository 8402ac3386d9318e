# Removing the last holders of bookmarks stops a tree of devices

**Found by** a model tester (bookmarks), as a regression of [the rule that a child must hold a bookmark](disk-snapshot-undoes-answer-without-children.md).

**Scripts** `removed_holders_stop_devices`.

**Symptom** A reload removes the last children that keep bookmarks. The remaining devices keep none, and one has a spare address that has never answered. Every session answers `outcome_unknown`.

**Cause** While any address had never answered, the gate kept its earlier belief that a child keeps bookmarks, [in case all addresses had changed](late-bookmark-misses-failover.md).

**Fix** The coordinator decides this per child. An unanswered address counts as a holder if a child with its name or key was one, or if no configured address has answered since a holder was removed.
With `failover_is_fenced` the earlier rule remains, as it does after a restart: a peer may rely on the replica at that address, and a failover loses `bookmark_file`.

**Cost** None was measured. With `failover_is_fenced`, the operator must still remove the unanswered address.

**Tests** The scenario, `holders_remain_required_until_their_replacements_answer` and `file_does_not_replace_children_whose_addresses_have_changed`.
