# `store channels` omits the open channels of a renamed tree

**Found by** a model tester, operator.

**Symptom** A tree gets another name in `[trees]`, and its reservations follow it. `store channels` with the new name exits with 0, and omits every channel that has not been updated since.
The runbook then has the operator retire the tree, whose signers those channels still need.

**Cause** `ChannelList::add_record` in `commands/store/channels.rs` compares a reservation's tree by name. A configured name passes the guard against an empty list for a mistyped one.

**Fix** **Open.** With `--config`, include every name that `[trees]` or the history of trees gives the same children. With `--directory`, print the other names that have reservations as a warning.

**Tests** `test_channel_list_omits_renamed_tree` is expected to fail.
