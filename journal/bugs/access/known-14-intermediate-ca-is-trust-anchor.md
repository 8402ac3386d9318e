# An intermediate CA in PostgreSQL's CA file was a trust anchor

**Found by** a model tester (PostgreSQL).

**Scripts** `known_14_intermediate_ca_is_trust_anchor`.

**Symptom** The store accepted an expired root, a revoked intermediate CA, and violated path length and key usage constraints.

**Cause** Every certificate in the file counted as a root, and rustls checks neither a root's path length nor a CA's key usage.

**Fix** A certificate whose issuer is in the file is verified as an intermediate one, and the store checks both constraints
itself. One whose issuer is absent stays a root, unlike in libpq, because such files work today.

**Cost** A second chain verification per connection.

**Tests** The scenario, which compares each case with `psql`.
