# An overloaded group starved another in its process

**Found by** a model tester, in the area of limits and guards.

**Scripts** `overloaded_group_silences_cohosted_group`.

**Symptom** The sessions of a lightly loaded group were recorded as timeouts.

**Cause** A worker kept its thread until its own node's queue was empty. The other node finished no job for 3 s, and stopped
serving its links.

**Fix** A worker queues for its thread again after 5 ms. Doing so after every job was rejected, because each task of the pool can
cost a wake-up.

**Cost** One task of the pool per 5 ms of work.

**Tests** `backlog_of_one_node_leaves_another_its_turn_on_a_shared_worker` in the runtime.
