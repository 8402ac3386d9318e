# A moved witness loses reservations

**Found by** a model, while comparing the documents (area reservations). The changelog said that a changed address loses no
reservation, and the protocol said that a moved witness erases them.

**Scripts** `moved_witness_loses_reservations`.

**Symptom** A reload gives a running witness another address. Every reservation that was issued through it becomes `lost`.

**Cause** The signer identified a witness by its name and address together, so a new address was a removal and an addition.

**Fix** A witness keeps its incarnation under its name, and the new address is an ordinary reconnection. If another process answers there,
it does not know the token, and the nonces are erased as after a restart. A renamed witness has another certificate, and still counts as removed.

**Cost** While nothing answers at the new address, the reservations are `unknown` instead of `lost`.

**Tests** The scenario, which failed before the fix.
