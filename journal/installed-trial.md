# A trial of channels, wallets, the approver and the ceremony from installed packages

## Method

A model that had written none of these features installed `nestsig`, `nestsig-approver` and the Python wheel at `38f504b0`, and followed the manual.
It also read their source for cases to try. The cluster came from `deploy/ceremony.toml` by `ceremony next`: 10 signers with three replicas each, three coordinators and 59
processes on loopback. The machine's load average was 90 to 230, so nothing here measures speed. The scripts are not in the repository.
The first scripts for the approver and for crashes ran on an earlier installation of the same Python package, while the wheel was being built.

## Findings

| Finding | Found by | Kind |
|---|---|---|
| [The exported descriptor had an xpub](wallet-export.md) | Known before | Lost funds |
| [A copy of a channel database or an approver's state opened as an older one](bugs/clients/sqlite-copy-opens-as-older-state.md) | `cp` of a running node's file | Lost funds |
| [The ceremony accepted another key for an existing tree](bugs/access/ceremony-changes-tree-key.md), and said nothing of approvers | Reading; replacing a member | Wrong answer |
| [`store channels` omitted an open channel](bugs/stores/open-channel-is-not-listed.md) | Reading | Wrong answer |
| [A changed range reused a key index](bugs/clients/changed-range-reuses-key-index.md) | Changing an option between starts | Reused key |
| [A coordinator's archive held the key of earlier backups](bugs/stores/archive-holds-earlier-backup-key.md) | Following two pages on one coordinator | Disclosure |
| [The approver rejected a joint wallet's descriptor](bugs/clients/approver-rejects-joint-descriptor.md) | Passing one command's output to another | Unusable |
| [The packaged `nestsig` did not build](bugs/clients/packaged-binary-does-not-build.md) | Building the output of `cargo package` | Unusable |
| A stock gRPC client could not verify a manifest's channel service by its address | grpcio | The manual now gives the server name. |
| No test ran eight of the manual's command blocks | Listing the blocks | `test_manual_command_blocks.py` runs them. |

Most lie where two features meet, or where a file leaves its directory. No lie to the approver and no crash found a fault.

## What held

| Subject | Trial | Result |
|---|---|---|
| Approver | A client lied about each channel parameter, the outpoint, key, number, fee rate, outputs, amounts and sighash type, and exceeded each of the two limits that it could reach. | All refused. Commitments with 966 HTLCs, and spends with 200 inputs or outputs, were signed. |
| Crashes | For 75 s, four Python nodes were killed 166 times, the approver 6, coordinators 5, groups 3 and the approver's signer replicas 3. | After each start a node had a valid signature for its latest commitment, and none for its last three revoked ones. 3,741 updates counted exactly 37,410 sat. |
| An approver at its limit | An invalid reload, a pause, and a higher limit | The commitment was refused until the limit rose, and then counted once. |
| Channel service | grpcio with generated stubs: invalid and misordered calls, another identity, SIGKILL between acceptance and revocation | Each had its documented status, and the channel continued. |
| Retention of 5 s | A channel idled for 14 s between updates. | It continued. An old UUIDv7 was `expired` in `explain`, and lists were empty. |
| BIP-373 | btclib-wallet, three orders with repeats, with and without a recovery path, under the approver | All 18 allowed spends verified. |
| `session list` | Five clients with different rights; 5,860 sessions against the load generator's history | Each saw only what it may read, once. `time_ms` was out of order by at most 2 ms. |
| `session explain` | A leaf was paused for 0.6 s and for 3.5 s. | It named that leaf both times. |
| Ceremony | Three commands per owner, with CRLF files and an upper-case code; then an approver and a replaced member. 12 small ceremonies had 82 commands killed at random. | Every tree signed. A kill can leave a hidden staging directory with unused keys. |
| Shares | Retyped in upper case with CRLF, piped, repeated, damaged, of another set, and a truncated backup | Two intact shares restored the key. Each other case named its cause. |

## Repeat at `afb7d961`

A fresh clone ran `scripts/demo` (595 s) and `scripts/check-install` (1,774 s), with a prebuilt RocksDB and beside other builds. Both passed.
A shorter trial then used the binaries and the Python package that the second had installed from a git URL, on a new ceremony with 65 processes.

| Subject | Result |
|---|---|
| The approver's 54 cases, honest and lying | Each was decided as expected. |
| 87 node crashes, and 9 of the approver, coordinators, groups and a signer replica | 944 updates counted exactly 9,440 sat. Of 2,003 sessions, only the four latest commitments were not erased, and each joined an approval by `message_id`. Four nonces were left, one per channel. |
| Channel service, joint and recovery descriptors, listing, shares, store backups, the manual's 28-line example | As above. The example ran on `dev up`. |
| Replacing a member | The new tree signed after the approver's reload, which the ceremony named. |
| A database without its log, a changed range, the archive, `tree export` | Each behaved as fixed. |
| Six older scripts: backups without hard links, a proxy that routes by host, passphrase normalization, piped secrets and two kinds of enterprise certificate | All passed. |

No test runs the manual's blocks for benchmarks, test tools, `ip route`, or those of `test-clusters.md` as they are written.

## Not tried

A real chain, Bitcoin Core's wallet, lnd and eclair, a repeat of [the beignet trial](beignet-trial.md), power loss, and the rates of
[`ChannelSigner`](channel-signer.md#measurements) and of the approver, whose figures are from earlier commits.
