# Crates by role

**Problem.** At 21bc6881, `nestsig-node` held every role's state machine, `nestsig-store` all back ends, and the binary's `roles/` the coordinator's async logic. A change of the
coordinator rebuilt everything, and the simulator could not reach what lived in the binary.

**Choice.** One move without a change of logic came before all other work, so that no later change had to cross it. It made `nestsig-wire`, `nestsig-records`,
`nestsig-coordinator`, `nestsig-server`, `nestsig-store-rocksdb`, `nestsig-store-postgres` and `nestsig-backup`. All 1,097 Rust tests passed after it.
`nestsig-chain` came with the [store witnesses](store-witnesses.md).

**Size.** The three original directories had 41,269 lines. The `src` directories of the crates that came from them have about 53,000, against a goal of 38,000.
The deleted bookmarks and checks did not outweigh the chain, the table of bindings, fetches, reconciliation and the session history.

**Import cycles.** A script that follows the `use` lines of `nestsig-coordinator` found one cycle of 35 files. Five imports caused it: two types of events that lived with their producers, two uses
of a parent module's helpers, and a re-export. None is left. CI does not check this.

**`ClusterVersion`.** A separate record was planned. But every snapshot already has the store's settings, so their first byte is the version, at no cost per call. Before, a coordinator took settings of a later release for
damage, and advised `store recover --accept-data-loss`. Now it, `store recover` and `store backup` name the version and change nothing. No command raises the version, since there is only one.

**Mixed clusters.** The code that let coordinators of 8f30687 run beside newer ones is deleted, with six scenarios that needed that binary. Coordinators now upgrade together.
Decoders of stored data stay, and fixtures of all four releases test them.

**Not done.** Event enums for each kind of call, named timers, a newtype for `AttemptId`, and the merge of the duplicated limiters and health trackers. Peer statuses are still carried by async code in `nestsig-server`.
