# A restore kept the records of an earlier drill

**Found by** a model tester (durability).

**Scripts** `restore_keeps_records_of_earlier_drill`.

**Symptom** A restore into a database from a drill exited with 0, and an erased commitment was served.

**Cause** It compared only the backup's keys.

**Fix** Before it changes anything, it requires that every record of the database is in the backup. Deleting the others was
rejected, since the URL may name a live store.

**Cost** One more pass over the backup if the database is not empty.

**Tests** `import_is_unusable_until_complete_and_keeps_no_other_record`, and each script's scenario.
