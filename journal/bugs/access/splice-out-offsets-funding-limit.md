# A splice-out lets the wallet fund a node's channel to itself

**Found by** a model tester.

**Symptom** A node alone moves 5,950,000 sat into a channel to itself, with `daily_funding_limit_sat = 0`. One transaction splices our
balance out to the wallet's change, and pays as much from a wallet input into that channel.

**Cause** `plan_wallet_spend` subtracts the spliced channel's whole capacity from the funding outputs, also the part that becomes change.
The splice's rule allows only one registered output, but the node registers the second after that input is signed.

**Fix** The wallet's rule also allows only one funding output if an input is a registered channel.

**Test** `test_splice_out_offsets_funding_limit`. Its set-up had expected a refusal to name a limit, and now also accepts this rule's.
