# `psbt sign` ignored trailing data

**Found by** a model tester, area reports.

**Scripts** `psbt_ignores_trailing_data`.

**Symptom** Of two PSBTs in one file, the first was signed and the second dropped. With a version 2 output count that was too
low, the last output's amount became the fee.

**Cause** `Psbt::deserialize` and our version 2 reader both stop after the declared maps, and nothing looked at the rest.

**Fix** Both versions now pass through one walk over all maps, which must end at the end of the file. One LF or CRLF after a
binary PSBT is still accepted: a map ends in a zero byte, so it cannot be one. Comparing the file with its re-serialization
was rejected, because valid files order their keys differently.

**Cost** A version 0 file is parsed twice.

**Tests** The scenario, and `trailing_data_is_refused` and `files_are_read_as_wallets_save_them` in `psbt/encoding/tests.rs`.
