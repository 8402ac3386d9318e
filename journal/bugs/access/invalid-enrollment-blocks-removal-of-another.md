# An invalid enrollment blocks the removal of another

**Found by** a model, while fixing `syntax_error_keeps_removed_enrollment` (area access).

**Scripts** `invalid_enrollment_blocks_removal_of_another`.

**Symptom** One edit of enrollments.jsonl removes a tree and makes another line invalid. The reload fails, and the signer keeps
signing for the removed tree.

**Cause** A failed reload judged whole lists, tables and files. The same mistake was in `parents`, `signers`, `[[witnesses]]`,
`[policy]`, a client's entry, `[trees]`, the CA file, the example approver's `revoked-keys.txt`, and in any TOML syntax error, which
also stopped `freeze`. Two names of one tree that disagreed about counterparties blocked the stricter one.

**Fix** The unit of validity is one field or entry. A list grants only what its entries name, and an invalid field leaves its
running value. A syntax error invalidates its own statement. The TOML parser's recovery was rejected for that, since it guesses at
broken values. Searching a broken line for a tree's name was rejected too: it would keep a line that the owner has commented out.

**Cost** A mistake in the very name of a parent, client or tree, or a line of enrollments.jsonl that is not JSON, now withdraws that
permission until it is corrected, and a signer's refusals are recorded. Of a repeated TOML key only the first counts.

**Tests** The scenario. `nestsig-config`'s `restrictions` checks 1,000 seeded files per role: none grants anything, and no mistake
blocks a restriction in another line. `failed_reloads::invalid_enrollment_neither_adds_another_nor_blocks_its_removal` does so for a
running signer and group. `one_of_two_names_of_a_tree_forbids_counterparties`, `damaged_ca_does_not_block_the_removal_of_another`.
