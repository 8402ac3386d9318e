# Leads that nobody has reproduced or refuted

Models noted these while reading, loading or testing the fixes since `8f30687`. None has a test.

| Area | Lead |
|---|---|
| Bookmarks | A member with an empty directory but an old `bookmark_file` has its status accepted, and may stop healthy coordinators. |
| Stores | An unreadable entry in the log of cancellations may stall its scan. After a `.partial` backup is restored, later backups exit with 0 and do not mention the unreadable records. |
| Reservations | After a store's restore, a group's unconfirmed cancellation may hit a nonce ID that is reserved again. |
| Reservations | A peer of `8f30687` may list no replica tags. Two machines that resume from one memory snapshot share an installation ID. Two witnesses with one name may exchange their incarnations when both move. |
| Reservations | Children that mix replicas with and without tags, and devices that announce checks without tags, are untested. |
| Overload | With 9 sessions/s at a rate limit of 10 and an approver of 3.5 s on another signer, 15 of 126 answered `rate_limited`. The checks' bookings are the likely cause. |
| Overload | An approver of 1 s signed 54 of 1,400 sessions at 100/s, and all at 40/s. The tester's harness may have been overloaded. |
| Overload | A reserved nonce's time in its check may count as waiting for a window, and give a false `overloaded`. |
| Blame | Once, six repeats named a healthy group as `late` after their coordinator had stopped, perhaps through [a known bug](bug-repeat-names-culprit-of-ended-fault.md). The fault harness accepts any `late` path in such a session, which is more than the manual permits. |
| Blame | The last retry of a check may replace a culprit's whole path by an ancestor's. |
| Access | A CA file that loads without SIGHUP is not recorded at the witnesses. A restored machine whose witnesses have restarted lifts a later freeze. |
| Access | A killed `certificate install` may leave a temporary file with both keys. Repeating step 1 of "A stolen TLS key" overwrites what was appended to `stolen.crt`. |
| Reloads | A reload that blocks after a pause may keep the node off the network. A failed one that swaps two trees' names may leave a client the old key. |
| Clients | Without pins, `--recorded-only --expected-public-key` ignores the tree and channel. After a tree's name is reused, `removed_trees` cannot give an owner its old records. |
| Checkers | The simulator still accepts rejections after a stall, any pause as the cause of `interrupted`, any witness's fault for any signer, and `unavailable` or `refused` without a cause under overlapping faults. It does not simulate the replay of cancellations. |
| Deployment | No unit has run under systemd, and no real hypervisor or CRIU restore was tried. |
