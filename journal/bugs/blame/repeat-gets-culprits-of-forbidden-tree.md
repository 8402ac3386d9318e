# A call got the culprits of another tree

**Found by** a model tester (clients).

**Scripts:** repeat_gets_culprits_of_forbidden_tree.

**Symptom.** Two clients used one session ID at once for different trees. When the first call ended late, the second named a node of a tree that its client may not use.

**Cause.** Any call waited for a running one with its ID, and inherited its culprits.

**Fix.** A call waits only for one with the same ID and tree. Otherwise both run, and the store decides between them, as it does between two coordinators.

**Cost.** A conflicting call may use an attempt before it gets `conflict`.

**Tests.** The scenario.
