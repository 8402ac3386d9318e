# `--replace-witnesses` overlooked witnesses with their successors' names

**Found by** a model tester.

**Scripts** `replaced_witnesses_with_same_names_keep_running`.

**Symptom** The command succeeded beside the running witnesses of the original, and both stores signed one ID.

**Cause** A listed witness counted as configured if its name was.

**Fix** It counts only if its ID answers at a configured address. The others are asked at their stored addresses, under the store's former name.

**Rejected** Comparing addresses, which refuses a witness that has two. Fencing the unreachable ones' store at the signers: a drill with its own witnesses is
the same run of the command, so it would stop production. Only the children's owners can tell the two apart, by revoking the old coordinators' keys.
`unreachable_replaced_witnesses_refuse_the_original` remains an expected failure.

**Cost** One more round trip to the witnesses.

**Tests** The scenario.
