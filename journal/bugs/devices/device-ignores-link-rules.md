# The example device broke rules that `conformance` did not check

**Found by** a model tester of the core, who confirmed an earlier tester's lead.

**Scripts:** `device_ignores_link_rules`.

**Symptom.** The Python signer answered a second Hello, and kept the nonce of a Commit whose Cancel had arrived first. `nestsig conformance` passed it.

**Cause.** The interface page gained rules as the built-in signer did. Nothing tied the page to the checks, and only the checks tested the example.

**Fix.** Each sentence of the page was compared with both programs. The example now refuses a second Hello and oversized fields, remembers
131,072 Cancels per parent, and cancels families. `conformance` gained checks for the Hello's position, an oversized message, pings on an idle link,
unrequested nonces, another parent's tree, a client that is not a parent, a pooled nonce on another link, an early Cancel, replica tags, root points
and Check records, and for [infinite sums](device-rejects-infinite-nonce-sum.md) and [backlogs](releases-silence-device.md).
It lists every check that it skips, also for an omitted option.

Another parent's tree needs no second identity: `init` enrolls one tree for a name that is not a parent. The isolation of two parents' reserved nonces
and bookmarks does need one, which would change how every vendor starts a device. The page lists it as unchecked.

**Cost.** A run takes about 6 s, of which 5 s are the idle link.

**Tests.** The scenario, and `checks_find_planted_defects`, which plants 13 more defects in the example. The checks of replica tags, root points and
Check records run only against the built-in signer, since the example does not announce them.
