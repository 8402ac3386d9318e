# Renewing a coordinator's certificate locked out its clients

**Found by** a model tester (a custodian's deployment from a manifest).

**Scripts** `renewal_drops_coordinator_host`.

**Symptom** The manual's steps issued it without its host. `certificate install` only warned, and every new connection failed.

**Cause** The CA takes no name from a request, and the steps had no `--host`.

**Fix** `install` refuses a certificate that lacks a host which both the installed one and the latest request have. The manual names `--host`.

**Rejected** A refusal in `ca issue`, which another CA does not run, and a flag for dropping a host, which a request without it already expresses.

**Cost** Dropping a host needs such a request.

**Tests** The scenario. `certificates::rotation_keeps_hosts_owner_and_mode_and_warns_about_expiry` now expects the refusal, and the warning after a
new request.
