# Crates by role

**Problem.** At 21bc6881, `nestsig-node` held every role's state machine, `nestsig-store` all back ends, and the binary's `roles/` the coordinator's async logic. A change of the
coordinator rebuilt everything, and the simulator could not reach what lived in the binary.

**Choice.** One move without a change of logic came before all other work, so that no later change had to cross it. It made `nestsig-wire`, `nestsig-records`,
`nestsig-coordinator`, `nestsig-server`, `nestsig-store-rocksdb`, `nestsig-store-postgres` and `nestsig-backup`. All 1,097 Rust tests passed after it.
`nestsig-chain` came with the [store witnesses](store-witnesses.md).

**Size.** The three original directories had 41,269 lines. The `src` directories of those eight crates, `nestsig-node` and `nestsig-store` have about 43,000, against a goal of
38,000. The deleted bookmarks did not outweigh the chain, freezes at witnesses and encrypted backups.

**Mixed clusters.** The code that let coordinators of 8f30687 run beside newer ones is deleted, with six scenarios that needed that binary. Coordinators now upgrade together.
Decoders of stored data stay, and fixtures of all four releases test them.

**Not done.** Typed call events and named timers, explicit `AttemptId` and `Query` types, `ClusterVersion`, and the merge of duplicated mechanisms. Peer statuses and the replay of
cancellations are still driven by async code in `nestsig-server`.
