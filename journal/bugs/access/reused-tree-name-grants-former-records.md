# A reused tree name granted the former tree's records

**Found by** a model, in a review of the manual's caveats.

**Scripts** `reused_tree_name_grants_former_records`.

**Symptom** A tree was removed, and its name was given to other children. A client whose `trees` had that name could then use the former tree's records, within its other grants.

**Cause** Access goes by name, and a session's record has no tree key.

**Fix** `config check`, a start and a reload refuse a definition whose name the history of trees has only with other keys. Checking the key instead was rejected:
no existing record has it, and a channel's key does not reveal its tree.

**What remains** A name that was reused before keeps working, or the upgrade would stop that deployment. A coordinator without the history knows no former name.

**Tests** The scenario. Six earlier ones need a reused name, and now first add it to the history, as 21bc6881 would have.
