# A session in a tree with an equal group lost its reservation

**Found by** a model tester.

**Scripts** equal_group_loses_reservation

**Symptom** A session named another tree with the same key, whose group had another name. It recorded a loss at a healthy signer.

**Cause** The coordinator matched a reservation by the tree's key alone, whereas a signer keeps it for one parent's name.

**Fix** The session is `invalid_request` if the reservation's tree still exists and has other children.

**Rejected** Sending the session through the other tree's children, which would make its record and its culprits name the wrong tree.

**Cost** None.

**Tests** The scenario.
