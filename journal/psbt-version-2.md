# PSBTs of version 2

## Problem

Core Lightning writes version 2 (BIP-370). The `bitcoin` crate, 0.32, reads only version 0.

## Options

| Option | Result |
|---|---|
| The `psbt-v2` crate, 0.3.0 | Rejected after reading its source. An input without a sequence gets 0 instead of `0xffffffff`, so the sighash is that of another transaction. It refuses an output of 0 satoshis, as an `OP_RETURN` or an anchor has. It allocates for the declared input count before it reads an input. Its types also differ from those of `bitcoin`, which would need a second path through the command. |
| Rewrite the global map, and leave the rest to `bitcoin` | Chosen. That crate keeps each field of version 2 as an unknown one, also through finalization. Only the transaction and its lock time are computed here. |

Once `bitcoin` reads version 2, `encoding.rs` can shrink to the text encodings.
