# `nonce watch` waited for reservations that had ended

**Found by** a model.

**Scripts** `nonce_watch_outlasts_its_reservations`.

**Symptom** If all its IDs were released or consumed, the command waited forever, without a message.

**Cause** The watcher drops such IDs silently, and a later release changes no epoch.

**Fix** The command also polls the first of its IDs that has not ended, and fails when none is left. The status is 1, because 0
tells a script that a reservation is lost.

**Cost** One query per second, and one per ID that has ended.

**Tests** The scenario.
