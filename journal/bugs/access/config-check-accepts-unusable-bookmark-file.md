# `config check` accepted an unusable `bookmark_file`

**Found by** a model tester (operator's tools).

**Scripts** `config_check_accepts_unusable_bookmark_file`.

**Symptom** The coordinator then exited at start-up.

**Cause** The command did not look at that file.

**Fix** It checks the directory, and reads the file as start-up does. It creates nothing, so it does not test write permission.

**Cost** None.

**Tests** `ceremony::config_check_reports_what_a_node_or_client_cannot_use`.
