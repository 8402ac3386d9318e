# A repeated recovery ignored its options

**Symptom** `store recover` succeeded with another `--id-prefix` or a later `--cutoff-ms`, and applied neither.

**Cause** A closure had one prefix, and its cutoff could only fall.

**Fix** A closure lists its open prefixes, so clients that use the first keep working. An explicit cutoff always applies.

**Tests** `repeated_recovery_adds_each_prefix_and_sets_each_cutoff`.
