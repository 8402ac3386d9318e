# An unwritable volume withholds the signatures for a force close

**Found by** a model tester, area clients.

**Symptom** A node starts while the volume of its intact channel database is read-only, or has no free inode. `recover` fails with "disk
I/O error" or "unable to open database file". A full disk does not have this effect. The operator must copy the files to another volume.

**Cause** `Database::open` opens the file for writing, takes the write lock and creates the log. It tolerates only `DiskFull`.

**Fix** Such a database is verified and opened read-only, and the calls that write fail.

**Cost** That signer needs a restart to write.

**Tests** `crashed_and_closed_databases_can_be_read_without_a_write`, `test_unwritable_volume_blocks_force_close`
