# Releases made a device miss its heartbeats

**Found by** a model tester of the core.

**Scripts:** `releases_silence_device`.

**Symptom.** While a client released 4,000 reservations, unrelated sessions were recorded as `failed`, with the Python signer as `timeout`.

**Cause.** The example scanned all reservations for each Cancel, of which a release causes two per group replica. It also answered in order, so
any backlog of Signs or Refills delayed a heartbeat. `conformance` sent heartbeats only to an idle device.

**Fix.** Reservations are indexed by family. Each record takes effect when it is read, and only its curve arithmetic is queued, as in the built-in
signer. A link alternates between reading and computing in slices of 20 ms. Letting heartbeats overtake unread records was rejected, because
requests must take effect in order. The parent still sends Cancels without a window.

`conformance` times a heartbeat behind a Refill of 4,096, behind 256 Signs, and behind 16,384 Cancels with 2,048 reservations. It fails only if three
measurements exceed 500 ms, so one stall of a machine fails no device.

**Cost.** None measured.

**Tests.** The scenario, `python_signer_conforms`, and two cases of `checks_find_planted_defects`.
