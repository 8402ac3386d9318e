# A full disk returns a record that no child holds

**Found by** a model tester (bookmarks).

**Scripts** `full_disk_returns_record_that_no_child_holds`.

**Symptom** The signers are lost during a commit, and its answer is withheld. The coordinator restarts on a full disk, the signers return, and it returns the
signature. After a rollback of its directory, with `bookmark_file`, the ID is signed for another message.

**Cause** With a reachable child, a full store counted every known position, also that of the coordinator's own file. A full store publishes no bookmark, so no child received it.

**Fix** If a child keeps bookmarks, only the positions that one has returned or confirmed count, whether or not it is reachable.
Sending the file's bookmark to the children would keep such a record readable. That needs a second kind of confirmation, which covers no earlier write of this process, and was not built.

**Cost** A coordinator that restarts on a full disk withholds the records after the children's last bookmark until there is space. Those are the last 20 ms if
the children crashed too, and all records if every child has lost its bookmarks.

**Tests** The scenario, on the embedded store. The other stores share the check, and were not run with this fault.
