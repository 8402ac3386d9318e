# Restored backups displaced running replicas

**Found by** a model tester.

**Scripts** restored_backups_displace_running_replicas, backup_of_sibling_displaces_running_replica, cordon_ignores_one_way_link

**Symptom** Starting restored backups at other addresses destroyed the running table. Separately, `cordon` approved a stop although one direction between the other replicas was down.

**Cause** A replica judged a peer only by its own outbound link. Any witnessed frame made its sender the member of an index, although nobody dialed that sender, and nobody knew whether the link for the confirmations was open.

**Fix** Each status now names the processes that answer at the peers' addresses, and whether they answer now. A process sends no frame until a peer names it, and a peer is responsive only in both directions.

**Rejected** Filtering at the receiver, which needs a new request that ceed05a4 refuses. Dropping `[replication]` in a restore, which misses a copied directory.

**Cost** 20 bytes per status, and a round trip before the first frame of a link. A replica of ceed05a4 ignores the new bytes, so it can still displace and be displaced.

**Tests** The scenarios, `status_and_view_are_independently_optional` and `only_the_link_between_the_peers_matters`.
