# Showing a large transaction to an approver

Each input is one session, and each session carries the transaction in `policy_data` to every signer. A wallet's PSBT
with 25 inputs exceeded its 4,096 bytes.

| Option | Bytes for 100 inputs | Verdict |
|---|---|---|
| Raise the limit | Over 16,000 | Done later [for commitments](approver.md#large-commitments). The limit is part of the signer interface, so every device and every older node would reject the record. Traffic per transaction is quadratic in its inputs. |
| Remove the wallet's fields | 8,900 | Used up to 45 inputs, so that existing approvers keep working. |
| Outpoints, amounts and channels | 4,900 | Still too large. |
| The sighash preimage, the amounts and the outputs | 1,100 | Used beyond 45 inputs. |

BIP-341 hashes outpoints, amounts, scripts, sequences and outputs separately, so an approver can open just the two hashes that a
spending limit needs. The scripts seemed necessary to recognize change, and alone take 3,500 bytes. They are not: a signature is
valid only for an input that pays to its key, and the approver can derive that key from the request.

The price is that a summary hides the outpoints, so the approver cannot compute the transaction ID or restrict which coins are spent.
