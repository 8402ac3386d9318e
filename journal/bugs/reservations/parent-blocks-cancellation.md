# One parent could block another's cancellation of a shared reservation

**Found by** a model reader, before any release had the table of bindings.

**Symptom** A signer kept serving the signature of an ended reservation, and never freed its quota.

**Cause** A node sees the attempt IDs of its tree. If its process also hosts another parent of one of that tree's signers, it can reserve under such an ID at a second replica at once.
Each replica then had both entries, took the parent with the lower index for the ID's owner, and ignored the other's Cancel.

**Fix** An attempt ID is foreign to no parent that has an entry under it.

**Test** `another_parent_cannot_block_a_cancellation` in `nestsig-node`.
