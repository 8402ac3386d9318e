# Outputs overwrote key files

**Found by** a model tester (earlier reports).

**Scripts** `output_overwrites_key`.

**Symptom** `psbt sign --output` and `bench --history` replaced a key with status 0.

**Cause** Both replaced whatever file they were given.

**Fix** `files::check_output` accepts only an absent or empty file, a stream, or a file that starts like the command's own output.
Both commands call it before they sign anything. Refusing all existing files would have broken signing in place. A first version
also locked the output's directory, and hung beside `dev up`, which held that lock.

**Cost** An unrelated scratch file must be deleted first.

**Tests** `psbt::output_replaces_a_psbt_but_no_key`, `ceremony::no_command_overwrites_a_key`.
