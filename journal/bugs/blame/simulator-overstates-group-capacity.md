# The simulator overstated the capacity of a group or a coordinator with one core

**Found by** the simulator's overload phase, in seeds 1731, 5682, 5896 and 6567 for groups, and 7266 for a coordinator. It was an error of the simulator's model, not of the product.

**Scripts** None.

**Symptom** At half of a group's nominal 389 sessions/s, without a fault, 68 calls answered `overloaded`.

**Cause** A job's cost is known only from the records that it leads to, so `capacity.rs` kept its core taken for the longest time until those are sent.
With that seed's delays this is 7.5 ms, against a nominal 2.6 ms per session. The group finished 35 jobs in 260 ms, about two per attempt, so it was overloaded.

**Fix** A group's job delay passes before the job queues for a core. The group then takes the result at once, and is charged for its records before the next job starts.
A coordinator's job keeps its core for at most a quarter of an attempt's nominal cost. It runs two per attempt, and is not charged the half that stands for a nonce. No check has changed.

The groups' model for coordinators was withdrawn. They are charged when attempts are sent, so they then worked in batches of a whole window, and four seconds held five or six of those:
262 to 318 sessions/s at a capacity of 300.

**Cost** None.

**Tests** `group_with_one_core_has_its_nominal_capacity`, `coordinator_with_one_core_has_its_nominal_capacity`, and seed 1731 in `group_with_one_core_rejects_no_call_below_its_capacity`.
