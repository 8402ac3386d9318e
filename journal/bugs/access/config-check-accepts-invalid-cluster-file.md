# `config check` accepted an invalid cluster file

**Found by** a model tester (reloads).

**Scripts** `config_check_accepts_invalid_cluster_file`.

**Symptom** An unknown field, an invalid pin or a repeated tree name passed. Clients used the last of two pins.

**Cause** The command read only `client_tls`, and the pins were a plain map.

**Fix** It loads the file as a client does, and aggregates every pin. Every reader rejects a repeated name. The command also warns
about a name in `policy.trees` that is not enrolled.

**Cost** A file with a repeated name no longer loads.

**Tests** `ceremony::config_check_reports_what_a_node_or_client_cannot_use`.
