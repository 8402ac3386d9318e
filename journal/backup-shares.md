# Backups with shares

## Problem

One passphrase opened a signer's backup. Whoever held it had that signer's key, and a leaked key can only be retired by moving every channel.

## What to split

| Option | Result |
|---|---|
| The signer's key | Rejected. A backup also has the enrollments, the policy and the TLS key, and those change. |
| A random passphrase per backup | Rejected. The runbook asks for a backup after each change, and each would need new shares at every holder. |
| An age identity, with a public recipient | Chosen. The shares are distributed once, and the signer's machine can write backups that it cannot read. |

The identity is the hybrid post-quantum kind that key files already use. Its 77 characters are split as text, so the combined value has
a checksum of its own, and the stock `age` format stays unchanged.

Whoever can replace `recipient.txt` receives later backups. That file lies beside the signer's own identity file, which gives the same key.

## Library

| Crate | Reading of its source |
|---|---|
| `vsss-rs` 6.0.1 | Chosen. GF(256) without lookup tables, and coefficients that are uniform including zero. Its README reports audits, which we have not read. |
| `blahaj` 0.7.0 | Smaller, but it indexes logarithm tables by secret bytes. |
| `sskr` 0.12.0 | Not read: its licence is outside `deny.toml`. |

Plain Shamir sharing cannot tell which share is wrong. Each file therefore has a checksum against typing errors, and the ID of its set, which is
a hash of the recipient. A holder who alters a share on purpose makes the combination fail, but is not identified: try another subset.

`backup create` reads the new shares back, combines them and decrypts the backup before it publishes either. The shares appear first,
so a crash never leaves a backup without them.
