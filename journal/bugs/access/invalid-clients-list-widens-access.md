# A rejected reload widened access

**Found by** a model tester (guards and limits; earlier reports).

**Scripts** `invalid_clients_list_widens_access`, `failed_reload_widens_policy`.

**Symptom** After SIGHUP with a duplicate client or a truncated file, the node signed what it had refused.

**Cause** After a failure, a second parser replaced the access settings without validating them. It could not tell an absent
setting from an invalid one, and did not know the running values.

**Fix** A node keeps its last valid configuration. A reload first builds the whole change, TLS files included, and applies it only
if nothing failed. Otherwise each role intersects its running configuration with the settings that its normal validators accept
(`ValidSettings`), and the log lists the others. Revocations are united, and a CA that the new file lacks is revoked. If the
policies name different approvers, both must approve: keeping only the running one would permit what the new one denies. Rejected:
ignoring an invalid file entirely, because a typo would then block a freeze or a revocation. The test
`second_name_of_a_key_does_not_grant_it` relied on a rejected list being installed, and now expects that client to stay unknown.

**Cost** A failed reload no longer adds a parent, a client or a witness's new pin, or lifts a freeze. A misspelled `[[clients]]`
locks clients out until it is corrected. A truncated file that is still valid cannot be detected.

**Tests** `failed_reloads::no_failed_reload_widens_*` reload seeded corruptions (truncated, misspelled, invalid, another node's, a
missing TLS file) into each role, and probe it after each.
