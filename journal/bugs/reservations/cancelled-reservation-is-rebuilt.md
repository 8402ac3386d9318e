# A group rebuilds a reservation that was cancelled during its fetch

**Found by** the scenario `group_fault_loses_reservations`, in one run on a starved machine, once hedges made such fetches common.

**Symptom** A group's replica kept one entry, and its quota, until the next periodic pass.

**Cause** The group looked for the cancellation among those that it had forwarded, which it forgets every second and after a Relist.

**Fix** A cancellation marks each unanswered fetch of its reservation.

**Tests** `reservation_that_is_cancelled_during_a_fetch_is_not_rebuilt`.
