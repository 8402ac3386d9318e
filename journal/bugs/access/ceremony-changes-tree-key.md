# The ceremony replaced a tree's key, and said nothing of approvers

**Found by** a model, by reading and in a trial of the installed packages.

| Symptom | Cause | Fix |
|---|---|---|
| An owner repeated its first step in an empty directory, or the manifest changed a tree's members. Another owner, whose nodes had moved to their hosts, got a review with another tree key and no error. `--confirm` would have overwritten `TREE.invitation`, from which wallets export addresses. | Only a node's or a client's directory was compared with the bundle. | The review and the installation also compare each existing invitation. |
| Replacing the only signer with an approver gave a tree that signs anything, without a warning. | Only `config check` warned, and it sees one owner's files. | The review warns every owner, from the manifest. |
| After a tree was added, the approver refused it with `enrollments: the tree is not listed`. | `--confirm` named only the signer's reload. | It names the approver too. |

**Tests** `tree_keeps_its_key_after_the_directories_have_moved`, `owners_learn_which_trees_lack_an_approver_and_when_to_reload_one`
