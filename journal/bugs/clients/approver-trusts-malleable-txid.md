# The approver trusted a txid that an input could change

**Found by** a model reader, before any release had the approver.

**Symptom** It approved a splice, or a funding from the wallet, with a P2PKH or P2SH input. The output that confirms then has no registered commitments.
It registers as a new channel, whose first commitment can give our balance away without counting towards `channels.daily_limit_sat`.

**Cause** It looked up the funding output by the unsigned transaction's txid. A txid covers each `scriptSig`, and no sighash does.

**Fix** A transaction has a txid only if every input is native segwit. Any other funds no channel, and its audit line has no `txid`.

**Test** `input_that_changes_the_txid_funds_no_channel` in `nestsig-approver`.
