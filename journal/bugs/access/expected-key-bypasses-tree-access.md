# A repeat with `expected_public_key` gets a record of another tree or channel

**Found by** a model tester (area access). No release has it.

**Scripts** `expected_key_bypasses_tree_access`, `expected_key_replaces_selected_key`, `former_tree_selects_other_key`.

**Symptom** A client repeated a session with a tree that it may use and the record's key, and got the signature of a tree that its
`trees` lacks. A request for another channel or tweak of the record's tree got the signature too, as did a
lookup with `expected_public_key` and any tree or channel.

**Cause** A repeat whose key differs from `expected_public_key` is compared with the record under the latter, since its tree's name
may have been given to other children. Nothing showed that the request selects that key, because a record has neither its selector nor its
tree's key.

**Fix** A coordinator keeps every definition of each name, in memory and in a file beside `bookmark_file`. A repeat or lookup matches only if its
selector gives the record's key in one of them, and the caller may use the record's tree. If only `expected_public_key` matches, the answer is a
`conflict` that says how to read the record.

Rejected: the tree's key in the record. Coordinators of 8f30687 refuse a longer or newer record, so a cluster could not upgrade one process at a
time, and existing records would lack it. The definitions in the store would reach new coordinators, but make every start a write, which a full disk rejects.

**Cost** One line per definition. A coordinator that never had the signing tree cannot compare a request with it. If it knows another tree of that name, a true
repeat gets the `conflict`. If it knows none, `expected_public_key` alone selects the key. A repeat for a removed tree no longer needs that field after a restart.

**Tests** The scenarios, and `removed_tree_answers_other_request` with and without the file.
