# `tree export` prints no extended key

## Problem

The exported descriptor was `tr(XPUB/*)`. Some wallets take the xpub out of a descriptor and derive `XPUB/0/i`. Signers apply one BIP-32
step, so funds at those addresses could not be spent. A warning on standard error was the only protection, and a script or a second user never sees it.

## Options

| Option | Verdict |
|---|---|
| Sign for `XPUB/0/i` and `XPUB/1/i` | Rejected. A second step changes the key selector in the API, the records, every policy and every signer. A tree with one device of the released interface would still not sign. A wallet can also derive P2WPKH addresses from the xpub, which need ECDSA. |
| An xpub whose child 0 is the tree key | Impossible: it is a preimage of HMAC-SHA512. |
| An xpub of depth 254, so that a second step overflows BIP-32's depth byte | Rejected untried. It protects only wallets that check that byte. |
| `tr(KEY,pk(NUMS_XPUB/*))`, to vary the address by the Merkle root | Rejected. Every address of that xpub is unspendable. |
| One `tr(KEY)` per channel | Chosen. No output has an extended key of the tree, and signers compute what they did before. |

## Consequences

- `--channel FIRST-LAST` gives the addresses of `tr(XPUB/*)`, so a wallet can be rebuilt. `psbt sign` and the approver still accept the old descriptor.
- `--format descriptor` alone now fails, and names the option. Printing channel 0 instead would have shown a restored wallet only a part of its funds, without an error.
- A wallet that needs one ranged descriptor gets it from its own key: `--recovery-key XPUB/0/*` and `--counterparty-key XPUB/0/*` vary the address.
  The first uses channel 0 by default and not the tree key, which a recovery spend would publish, and from which all channels' keys follow.
- **The cost:** there is no ranged descriptor without a second key. BDK takes one descriptor per keychain, so its wallet then has one address.

`export_prints_no_extended_key_of_the_tree` tries 24 combinations of options, and failed before the change.
