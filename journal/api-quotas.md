# What a peer can make the API hold

## Problem

At `9d3e81e` the API limited counts: 16,384 streams per connection, 256 KiB per body, 262,144 pending calls. Their
product is 4 GiB of incomplete bodies on one connection, and gRPC read a body before it looked at the identity. With
10,000 trees, a 2 KB batch of 400 status calls built 400 replies on the coordinator's only thread.

## Options

| Option | Verdict |
|---|---|
| Lower the counts | 4,000 sessions/s with a 2 s timeout need 8,000 streams, which still allow 2 GiB. |
| A fixed share per client | It must shrink with the number of clients, although one client usually sends everything. |
| A dynamic threshold: an identity may hold as much as remains free | Chosen. It has one parameter, gives a lone client half, and always leaves room for another. The same type limits bytes, connections and long polls. |
| Keep back-pressure on a stream whose client does not read | Unread calls then wait in the HTTP/2 receive window, 4 MiB per connection that nothing counts. The server now always reads, charges each reply, and ends the stream beyond 1.5 times the limit. |
| Share one status reply among concurrent calls | Copying and encoding it would still take unbounded CPU time. Status calls run one at a time, with a delay that grows with their size. |

Reading the libraries found four allocations that a count of request bytes misses:

- tonic reserves a message's declared length after 5 bytes. Unary bodies are therefore buffered and charged first.
- prost's `Bytes` fields are slices, so a 32-byte message kept its whole 256 KiB batch alive. They are copied.
- hyper hands a response to h2 and finishes. Each frame now owns its lease until it is written.
- A repeat stayed in its session after its own timeout. It now lives in its pending call.

Not charged: responses without a body that wait for a peer which does not read its socket. The limit on streams bounds them.

## Result

Peak resident memory of the coordinator, one run each:

| Input on one connection | Before it | Peak |
|---|---|---|
| 8,000 incomplete uploads of 240 KiB, as a client | 40 MiB | 195 MiB |
| The same over gRPC, with a witness's certificate | 41 MiB | 52 MiB |
| 400 status calls with 10,000 trees, beside 300 sessions/s, which were all signed | 74 MiB | 149 MiB |

## Trees by key

Granting a key under all of its names would turn a bypass into a rule: a client of `test` could sign for `custody`. Denying
it silently would stop a working client at an upgrade. The configuration is refused instead, with both names. The
coordinator checks it again on each call, because a reload applies `clients` even if the rest of the file is invalid.
