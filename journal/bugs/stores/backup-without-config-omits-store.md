# `backup save` succeeds without the records if `config.toml` is absent

**Found by** a model tester.

**Symptom** A coordinator's configuration has another name or directory. `backup save` writes only a `.tar` without the store, prints no warning, and exits with 0.

**Cause** `save_directory` took any directory with `tls.key` and without `config.toml` for a service's, and `list_entries` omitted stores silently.
By the code, a signer's directory likewise got no `.backup`.

**Fix** Without `config.toml`, the command fails before it writes anything if the directory has a store, a signer's key, an audit key or a witness's descriptor.
An archive warns about each store that it omits and that the configuration does not name.

**Rejected** Searching the directory for a configuration, since it may be an outdated copy.

**Cost** None: ceed05a4 also refused such a directory.

**Tests** `test_backup_without_config_omits_store`, and `save_keeps_earlier_backups_and_omits_what_must_not_be_restored` for a signer and a witness.
