# Confirmed releases leaked a signer's quota

**Found by** a model tester (histories and nonces).

**Scripts** releases_during_outage_leak_quota, confirmed_release_leaks_quota

**Symptom** A signer kept 21,696 of 120,000 reservations that were released during its outage. It kept all if the coordinator restarted
before the link returned.

**Cause** A parent keeps unconfirmed cancellations in memory, and that queue held fewer than the default quota.

**Fix** The queue holds 524,288, of which cancellations of families take at most 65,536.

The restart is **not fixed**. Three designs were considered, and none was built. A child cannot list its reservations for the store to
check, because it knows only hashes of their IDs. Scanning for ended records at each start reads every reservation, and does not help a
group, which has no disk. Withholding the answer until every holder confirms would block a channel's reconnection during the very outage
that causes it. Repeating the release frees the quota, and so does a query of the ID.

**Cost** Up to 12 MiB for an unreachable replica.

**Tests** The first scenario. The second is still expected to fail.
