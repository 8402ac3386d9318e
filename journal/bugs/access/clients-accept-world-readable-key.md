# Clients used a TLS key that all users could read

**Found by** a model tester, area clients.

**Scripts** `clients_accept_world_readable_key`.

**Symptom** `config check` refused a key with mode 644, while the CLI, Python and the example approver used it.

**Cause** Each caller had to check the mode before it loaded a key, and only the nodes did.

**Fix** The one reader of TLS keys checks the mode, which also covers `conformance` and the development approver.

**Cost** A client whose key all users can access fails until `chmod 600`.

**Tests** `key_that_all_users_can_access_is_refused`.
