# One PostgreSQL table was checked, and another used

**Found by** a model tester (durability and reloads).

**Scripts** `size_probe_skips_bookmark_check`, `reload_switches_postgres_schema`.

**Symptom** A coordinator signed recorded IDs again on a restored server, or in the schema of a reloaded URL.

**Cause** Any connection, even the size probe's, registered a new server while the pools stayed on the old one. A reload replaced
all settings if the hosts and the database were equal.

**Fix** Only a pool's connection registers its table, and every response from another table is an error
([store-generations](../../store-generations.md)). A reload copies only the password and the TLS files, also while a change of hosts is
pending, and warns about the rest.

**Cost** Another `user` in the URL needs a restart, as the manual already said.

**Tests** `generation_grows_before_a_replaced_table_or_a_new_connection_answers` and `reload_selects_no_other_schema`, and each
script's scenario.
