# The operators' pages, and commands in place of shell scripts

## The problem

At `38f504b0` the changelog and the ten pages for operators had 25,614 words, and the goal was 11,800. The runbook alone had seven shell scripts that had to survive an
interruption, written in `mv`, `touch` and `ps`. About twenty scenarios had each found a bug in one of them, and every fix had made a script longer.

## Commands

| Script | Command | What a repeat relies on |
|---|---|---|
| Back up a signer, group or coordinator | `backup save` | A temporary name, and numbered earlier versions |
| Move a store off a full disk | `store move` | `NAME.moved` beside the store, and a file in the copy that names its source |
| Replace a lost store | `store revert` | `NAME.restored`, `NAME.unrecovered` and `NAME.lost` |
| Rebuild a compromised coordinator | `init coordinator`, then `store revert` | The witnesses refuse the empty store of `init` |
| Add a signer's replica | `init replica` | The existing directory has that key, address and witnesses |
| Start, stop and reload with PID files | `process` | The process's command line |

The rule for the reader changed with them. A block used to be repeated as a whole, so each line needed a guard. Now the reader continues from the command that failed, and a command that
has already run either changes nothing or fails.

Writing them as programs showed faults that the scripts had, by reading:

- A repeat of the move with another destination linked whatever store was there, and deleted the current one. The origin file prevents that.
- A second move left the first volume's copy, with its erased signatures. It is now emptied.
- The coordinator's archive included a `lost-store` directory, and `backup.key` if that was in its default place.
- A PID file could name another program after a reboot.

Options that were rejected:

| Option | Why not |
|---|---|
| Exchange the store and a link in one `renameat2` | The link must exist first, and a full disk may have no inode or block for it. |
| Edit `store.directory` | The configuration is usually on the full volume. An earlier script failed that way. |
| `init coordinator --restore` | `store revert` already replaces an empty store, and one procedure is easier to rehearse than two. |
| Let the CA list what it has issued | Existing CAs have no such list, so the command would silently omit their certificates. |
| Let `process start` wait to see an early exit | Any fixed wait is a guess, and readiness depends on peers that start later. |

`tests/cluster/runbook_commands.rs` builds each state that an interruption can leave, and runs the command from it. In one trial outside the suite, `strace` killed `store move` at 54 system calls and `store revert` at 23,
and after each repeat the store had its record. The scenarios kept their faults and
outcomes, with two changes of method. One changed a file through `tar`'s options, and now resizes it in a loop. One cut a script in the middle, and now lets the restore fail and starts the coordinator on the empty store.

## Pages

Each page kept what its reader does or decides. The rest moved to where somebody would look for it:

| Facts | Now in |
|---|---|
| Limits, timing and behaviour under faults of the stores, links, reloads and logs | The header of the module that implements them |
| The rules of `store recover`, `backup` and `restore`, and the fields of `export` | Their `--help` |
| The manifest's fields, a CA's requirements, systemd credentials | Comments in `deploy/` |
| Fixes and changes that need no action | [The full history](release-history.md) |

The result has about 12,600 words, so it misses the goal by 7%. The runbook and the set-up pages are furthest over their budgets: what is left of them is mostly alerts and commands.
