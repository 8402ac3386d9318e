# A delayed erasure erases a later session

**Found by** a model, while fixing [an answered erasure's late copy](bug-answered-erasure-erases-later-session.md) (area clients).

**Scripts** `delayed_erasure_erases_later_session`.

**Symptom** The network holds an erasure until its caller times out. The repeat answers `not_found`, and the ID is then signed. The first copy
arrives, and the confirmed session answers `erased`.

**Cause** An erasure's `not_found` records nothing, so the repeat does not decide the earlier copy, although repeating is how a client resolves an
unknown outcome.

**Fix** Open. The related entry lists three designs, of which none was built. The manual advises against signing under such an ID.

**Tests** The scenario, which is expected to fail.
