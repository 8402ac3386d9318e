# A manual divided by reader

## The problem

At `38f504b0` the manual had 50,557 words, and the goal was 28,000. Each bug fix had added its special case to a page, in as few words as possible. The pages were
therefore both long and hard to read: `architecture.md` had about 80 numbers about the controllers, and `payment-channels.md` explained how a parent recognizes a
restarted container. No page said who it was for, and no page defined the terms.

This entry covers the pages for application developers, reviewers, device makers and contributors.

## Method

1. A [glossary](../docs/glossary.md) came first, so that both halves of the manual could follow it.
2. Each page got one reader, and kept what that reader does or decides.
3. Before a passage was cut, the comments and constants of the module that owns it were read. Most constants were already documented there, so only the missing rules moved.
4. A script listed each code span and each number with a unit that the old page had and the new text lacked. Each was then found in the source, or restored.
5. The examples were run, and a second model compared the new pages with the old ones.

| Facts | Now in |
|---|---|
| The rules of hedging, blame, windows, pools and replicas | The headers in `control/`, `fanout/` and `blame/` |
| Each call's fields, and the special cases of each error | `coordinator.proto` and `approver.proto` |
| The API's minor limits; the client's failover and verification | The reference of `nestsig-api` and `nestsig-client` |
| Hints, compact paths, Sign deltas, lists and reservation IDs | The headers in `nestsig-wire`, and `nonce_path.rs` |
| The output of `bench`, `status`, `psbt sign` and `nonce watch` | Their `--help` |
| The rules of the taint check; rarely used test commands | The check's header; the READMEs of the simulator and the fault harness |

Options that were rejected:

| Option | Why not |
|---|---|
| Denser sentences, or tables without spaces around their bars | That lowers the count and makes the pages worse. `wc -w` counts each bar as a word, and the figures below include them. |
| Reference pages outside `docs/` | The same text would only escape the count. |
| The summary format of `psbt sign` in its module's header | This was tried and undone. Other people's approvers implement it, so it is in `policy.md`. |
| All optional capabilities in the source | A device for payment channels needs binding and fetches, so those stay in the manual. |

## What the comparison with the code found

- `signer-interface.md` still said that a witness stores registers. It only reads those of `21bc6881`.
- `architecture.md` said that no crate depends on a later row of its table. `nestsig-records` and `nestsig-coordinator` did.
- Its threshold for a lagging replica omitted one term, twice the replica's own minimum latency.
- `coordinator.proto` still described a reserved nonce as having one attempt.

The rewrite made mistakes of its own, which the second pass found. Two sentences had lost a qualification: a lost reservation costs no funds only if the peer follows
the BOLT, and a connection to PostgreSQL is exposed after any restore, not only after an unnoticed one. A third mistake was found only by comparing recorded
answers with the manual. A new table gave the code `failed` for a wrong partial signature of the counterparty. The old text had named no code, and the product answers `invalid_request`.
A comparison with the old text finds what was lost, but not what was added.

## Word counts

They are those of `wc -w`, and the last column is of `ae1dcfda`. The goal for the README and `performance` is what the other goals left over.

| Pages | At `38f504b0` | Goal | Result |
|---|---|---|---|
| `api` | 2,000 | 1,300 | 1,224 |
| `clients` | 2,186 | 1,300 | 891 |
| `payment-channels`, `channel-service` | 2,508 | 1,500 | 1,633 |
| `policy`, `approver` | 2,062 | 1,300 | 1,779 |
| `protocol` | 2,327 | 1,700 | 1,680 |
| `security` | 1,887 | 1,300 | 1,448 |
| `signer-interface` | 3,988 | 2,300 | 2,551 |
| `arithmetic` | 853 | 400 | 378 |
| `architecture` | 2,793 | 1,200 | 1,099 |
| `testing` | 919 | 450 | 452 |
| `glossary` | 0 | 450 | 638 |
| **These pages** | 21,523 | 13,200 | 13,773 |
| [The operators' pages](manual-for-operators.md) and the changelog | 25,612 | 11,800 | 12,569 |
| README and `performance` | 3,422 | 3,000 | 1,420 |
| **The manual** | 50,557 | 28,000 | 27,762 |

Both halves missed their goals, by 4% and 7%. The total was below 28,000 at that commit only because `performance.md` did not have all of its final figures yet.
With over 238 further words there, it is above the goal. The pages of this half that are over theirs are specifications and lists: the glossary, the signer interface, the approver's limits, and what an attacker can still do.
Cutting those further would have left their readers without something that they need.
