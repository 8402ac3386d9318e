# `ListNonces` returned complete, empty lists

**Found by** a model tester.

**Scripts** concurrent_listings_omit_reservations, listing_omits_distant_tree, list_omits_reservations_of_cut_off_group, child_page_prolongs_listing_of_other_tree

**Symptom** A list succeeded without live reservations above 1,000 pages per second, across a slow link, and while a group replica was cut off. A child of another tree could prolong it forever.

**Cause** Lists reused the pages of the passes, for which an omission is harmless. A limited page kept its range, a late replica was dropped, any tree's child could vouch for a page, and signers left entries to a group replica that nobody asked.

**Fix** A limited page ends after one entry. A client's list asks only its tree's children, and fails if replies are late unless all asked replicas of one child have answered. Two bits of the request ID tell a group to withhold such a page, and to let no node omit anything if a sibling is not asked.

**Rejected** New fields in List and Page, which need a capability. Never omitting, which multiplies every page by the replicas of each level.

**Cost** While a replica is down, its siblings list through their whole subtree. A group of ceed05a4 ignores the bits.

**Tests** The scenarios, and `list_is_complete_or_fails_while_replicas_of_every_child_are_out` in the simulator.
