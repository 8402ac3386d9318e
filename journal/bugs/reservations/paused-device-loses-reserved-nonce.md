# A paused example device lost reserved nonces

**Found by** a model tester.

**Scripts** paused_device_loses_reserved_nonce

**Symptom** A pause of 4 s in a burst lost 3 to 13% of the reserved nonces.

**Cause** The link closed, and the example kept its replies only per link.

**Fix** The example implements binding, since vendors copy it.

**Rejected** A longer silence limit for links, which only moves the threshold.

**Cost** None. A device without binding still loses such nonces.

**Tests** The scenario, `python_signer_conforms` and `checks_find_planted_defects`.
