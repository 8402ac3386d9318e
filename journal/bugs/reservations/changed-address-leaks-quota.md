# A changed address dropped cancellations

**Found by** a model tester (claims).

**Scripts** changed_address_leaks_quota

**Symptom** The signer kept every reservation that was released while its old address was down.

**Cause** The unconfirmed cancellations stayed with the removed address.

**Fix** A new address adopts those of all of its child's other addresses. A cancellation follows the record that ends its ID, so a copy is
harmless.

**Cost** A copy of the queue per added address.

**Tests** The scenario.
