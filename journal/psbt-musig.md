# BIP-373 and recovery paths

## Problem

`psbt sign` rejected every `musig()` input, so a tree could not share funds with another wallet. A trial that copied the fields
of BIP-373 through the counterparty calls by hand gave a valid spend. Funds were also lost with any one signer's key.

## Which forms

The rule was to change nothing that a signer computes. A counterparty session signs under `KeyAgg(sort(F, OTHER))` with a Taproot tweak,
where `F` is a channel's funding key.

| Form | Decision |
|---|---|
| `tr(musig(F,OTHER))`, with or without a script tree | Supported. It is that session. |
| `tr(musig(F,OTHER/0/*))` | Supported. We first thought that a ranged wallet needs derivation of our key or of the aggregate. BIP-390 also derives each participant alone, so one funding key serves any number of addresses. |
| `tr(musig(F,OTHER)/0/*)` | Named in an error. Signers would apply BIP-328 tweaks to the outer key. |
| `tr(musig(XPUB/*,OTHER/*))` | Named. A key inside `KeyAgg` cannot carry a tweak, which is why funding keys exist. |
| Three or more participants, `rawtr(musig())`, `musig()` in a script | Named. Each needs a new key selector. |
| `tr(XPUB/0/*)` | Named. A second BIP-32 step changes the selector in every signer, device and policy. |

Some wallets take the xpub out of a descriptor and append `/0/*`. No xpub can prevent that: one whose child 0 is the tree key would be a
preimage of HMAC-SHA512. The ranged descriptor first kept its xpub, with a warning, and [later lost it](wallet-export.md).

A funding key is no BIP-32 child, but `psbt sign` must find its channel. The exported key therefore has the origin `[FINGERPRINT/373h/CHANNEL]`,
which an updater copies into the PSBT. The origin is only a hint: the command derives the key and compares it.

## State between the rounds

| Option | Result |
|---|---|
| A nonce ID derived from the sighash | Rejected. A lost nonce would block its transaction for good, and the ID would escape the retention period. |
| A file beside the PSBT | Rejected. The rounds may run on different machines. |
| The ID in a proprietary field | Chosen. BIP-174 combiners keep such fields. If one is dropped, the error says so. |

The PSBT is untrusted, so it can present one nonce with two transactions. That is safe because a reservation signs once, and the second
request is a `conflict`. Round 2 first queries each reservation. That finds a lost nonce before any other input's nonce is spent, and gives the ID of
the session that consumed it, so a repeat returns the same partial signature.

The request never has the other partial signature, although the API could complete the signature. With it, a repeat after that part had arrived
would be another request, and a `conflict`. libsecp256k1 aggregates in the command instead, which the order "tree first, other wallet second" needs anyway.

The text of BIP-373 can be read as keying nonces by the untweaked aggregate. Its vectors and btclib-wallet use the tweaked output key, and so does the command.

## Recovery path

`tr(XPUB/*,and_v(v:pk(KEY),older(N)))` needs only the Merkle root tweak that signers already had. `tree export` refuses a recovery key that would not
work: the tree's own, one with a hardened step after an xpub, one of another network, and a delay above BIP-68's 65,535 blocks, of which consensus would read only the low 16 bits.
The `miniscript` crate parses the keys and replaced our own checksum code. It has no `musig()`, so the descriptor is assembled as text.

## Checks

| Against | What |
|---|---|
| BIP-373's 24 vectors | The 10 invalid ones are refused. The partial signatures of the internal key case aggregate to the vector's signature. |
| libsecp256k1 and Bitcoin Core's interpreter | Five orders of the rounds, a signer's restart between them, repeats and altered PSBTs |
| btclib-wallet 2026.10.26 | It imports the descriptor, with and without a recovery path, and spends in three orders. |
| BDK 3.2.0 | The key path, and the recovery path with the cluster stopped: valid at 52,560 blocks, invalid at 52,559. BDK panics on an overflow if it finalizes that path for an unconfirmed output. |

Bitcoin Core's wallet was not available, and is untested.
