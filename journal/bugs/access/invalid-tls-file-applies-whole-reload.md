# An invalid TLS file did not stop the rest of a reload

**Found by** a model tester (reloads).

**Scripts** `invalid_tls_file_applies_whole_reload`.

**Symptom** Under "reload failed", a removed witness erased reservations, and a new enrollment signed.

**Cause** The TLS files were loaded after everything else had been applied.

**Fix** They are loaded first; see [the design of failed reloads](invalid-clients-list-widens-access.md).

**Cost** With an expired certificate, a reload applies only restrictions.

**Tests** The scenario, and `failed_reloads::no_failed_reload_widens_*`.
