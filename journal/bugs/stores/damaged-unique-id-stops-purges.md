# A damaged unique ID stopped purges

**Symptom** A file of values with damaged properties was never rebuilt, so its erased signatures stayed on disk.

**Cause** A rebuilt file needs the unique ID that the manifest lists, and that derives from the lost properties.

**Fix** The ID is half of the session ID, and a hash XOR the file number, so other properties can give it too. The rebuilt file gets such ones, if it has the size and the last key that the manifest lists.
An intact file with another ID is still refused.

**Tests** `table_of_values_with_a_damaged_unique_id_is_rebuilt_and_purged`.
