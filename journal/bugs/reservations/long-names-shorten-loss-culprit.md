# Long names shortened the culprit of a loss

**Found by** a model tester.

**Scripts** long_names_shorten_loss_culprit

**Symptom** With names of 64 characters, `nonce_lost` named an ancestor of the signer.

**Cause** A loss's path had the limit of a single text, 255 bytes.

**Fix** Its limit is 1,023 bytes, which is above every valid path.

**Rejected** Keeping the session's own culprit, which does not help once a query has recorded the loss.

**Cost** A coordinator of ceed05a4 cannot read a loss whose path exceeds 255 bytes, and answers `outcome_unknown` for it until it is upgraded.

**Tests** The scenario.
