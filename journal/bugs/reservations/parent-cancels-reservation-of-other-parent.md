# A compromised parent cancels another parent's reservations

**Found by** a model tester.

**Symptom** It learns their attempt IDs from the lists of a shared group, and cancels them.

**Cause** A replica without an entry forwards any parent's Cancel, so an attempt ID is a capability.

**Open** No fix was tried. A Cancel must name its parent, which needs a new record and capability.

**Test** `test_page_end_reveals_foreign_reservations`, `test_list_range_reveals_foreign_reservations`, `test_parent_cancels_reservation_of_other_parent`. Each is an expected failure.
