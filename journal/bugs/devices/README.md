# Bugs: devices

The signer interface, and its example in Python.

| Recurring cause | Examples |
|---|---|
| The conformance checks covered less than the interface | [link rules](device-ignores-link-rules.md), [the point at infinity](device-rejects-infinite-nonce-sum.md) |

## Index

- [The example device broke rules that `conformance` did not check](device-ignores-link-rules.md)
- [A counterparty could get a healthy device blamed](device-rejects-infinite-nonce-sum.md)
- [Devices without bookmarks blocked the store](devices-without-bookmarks-block-store.md)
- [Releases made a device miss its heartbeats](releases-silence-device.md)
- [A second example device shared the first one's port](second-device-shares-port.md)
