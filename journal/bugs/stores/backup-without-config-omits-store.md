# `backup save` succeeds without the records if `config.toml` is absent

**Found by** a model tester.

**Symptom** A coordinator's configuration has another name or directory. `backup save` writes only a `.tar` without the store, prints no warning, and exits with 0.

**Cause** `save_directory` takes any directory with `tls.key` and without `config.toml` for a service's, and `list_entries` omits stores silently.
By the code, a signer's directory likewise gets no `.backup`.

**Fix** **Open.** Without `config.toml`, fail if the directory has `signer.key`, `audit.key` or a store. Warn about each omitted store.

**Tests** `test_backup_without_config_omits_store` is expected to fail.
