# A repeat with `expected_public_key` gets a record of another tree or channel

**Found by** a model tester (area access). No release has it.

**Scripts** `expected_key_bypasses_tree_access`, `expected_key_replaces_selected_key`.

**Symptom** A client repeated a session with a tree that it may use and the record's key, and got the signature of a tree that its
`trees` lacks. A request for another channel or tweak of the record's tree gets the signature too.

**Cause** A repeat whose key differs from `expected_public_key` is compared with the record under the latter, since its tree's name
may have been given to other children. Nothing compared the record's tree.

**Fix** That applies only if the record has the request's tree, which settles access.

**What remains** The other channel or tweak. The signature is valid for the request's message and `expected_public_key`. A record
has neither its selector nor its tree's key, so after a restart such a request looks like a true repeat under a redefined name,
for which `invalid_request` would claim that nothing is recorded. Recording the tree's key would cover new records; that is untried.

**Cost** None.

**Tests** Both scenarios, of which the second is expected to fail.
