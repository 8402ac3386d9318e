# A restart at a gauge of 0 lost a session

**Found by** a model, from an open lead.

**Scripts** `gauge_omits_kept_replies`.

**Symptom** A coordinator was killed after the signers had signed with a reserved nonce. A cordoned signer showed no reserved nonce and was restarted, as the manual
says. The session's repeat then answered `nonce_lost`.

**Cause** `nestsig_issued_nonces` counted the quota, which a nonce leaves when it signs. Its kept reply is the only copy until the session is recorded.

**Fix** A cordoned replica adds its kept replies. Without a cordon the gauge still equals the use of `nestsig_nonce_quota`, which kept replies do not occupy.
A new label was rejected, since existing upgrade scripts would not read it.

**Cost** A scrape of a cordoned replica visits its kept replies.

**Tests** `cordoned_signer_counts_a_kept_reply_until_its_cancellation`.
