# Suspected bugs in reservations

Model testers reported these from reading the code.

| Suspicion | Result |
|---|---|
| Replicas that exchange their addresses lose live nonces | [Reproduced and fixed](bugs/reservations/swapped-replicas-lose-reservations.md) |
| A store stall is recorded as a tree's `late` | [Reproduced in the simulator and fixed](bugs/blame/stalled-claim-blames-slow-tree.md) |
| Nobody can release a removed client's reservations | [Reproduced and fixed](bugs/reservations/removed-client-strands-reservations.md) |
| Two clients share a tag, and so a limit | [Reproduced in a unit test and fixed](bugs/reservations/clients-share-a-tag.md) |
| `find_tree_by_key` chooses an alias that the client may not use | Refuted from the code, without a run |

`find_tree_by_key` passes its choice to `find_tree`, which requires access to every name with that key. Each choice therefore gives the same decision.
The configuration check also refuses a client whose `trees` has only some of those names. After a rename, the client's `trees` must have the new name,
since an unknown one is refused too.
