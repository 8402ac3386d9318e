# A clone of a holder counted as its restart

**Found by** a model, from the stated cost of [installation IDs](moved-holder-loses-reservations.md).

**Scripts** cloned_replica_loses_reservations

**Symptom** A second process with the holder's machine ID, host name, configuration path and wildcard `listen` address took the holder's address.
10 of 10 live reservations were recorded as `lost`.

**Cause** Copies of a machine or container share all of those, so equal installation IDs did not prove that the issuer had stopped.

**Fix** The ID also covers the kernel's boot ID and the network namespace. Within those, only one process can listen on an address.

**Cost** After a reboot or in a new container, reservations are `unknown` until the child's other replicas have answered. They then become `lost`.
Machines that resume from one memory snapshot still share a boot ID, and only a host name or `listen` address tells them apart.

**Tests** The scenario, which also replaces the holder with a process of another installation.
