# What voids a bookmark

## Problem

At 972cbe9 a branch was the time of `store init`, `store restore` or `store recover`, and a store passed every bookmark of a
lower branch. A spare store from a restore drill therefore passed the bookmarks that the live store issued *afterwards*, signed
recorded IDs again, and then refused the live store. A position below the retention horizon also passed unchecked, so a clock
that was behind by `retention_s` voided new bookmarks.

## Which bookmarks an acceptance voids

| Option | Result |
|---|---|
| Those with a time before the command's | Depends on two clocks agreeing. |
| Those that the first coordinator on the recovered store sees | The same fault, for a drill that includes `store recover`. |
| Those that a refused coordinator has saved | Exact, but a restore would need a failed start before the command. |
| **Those that the command collects from the children and the file** | Chosen. It stores each issuer's last position, which only grows within a process. An unreachable child or another coordinator's file with a later one refuses the store again, which is the safe side. |

The first three were rejected by reasoning. We also considered ignoring the bookmarks of a store without client records, so that
changing the kind of an unused store needs no acceptance. Two new coordinators on different stores would then not notice each other.

Bookmarks of 972cbe9 have 0 in a spare field, and keep its rule if the store has the owner record that only that release wrote.
Without the field, an old store's large branch would void the bookmarks of a new store's branch 1.

## Positions under retention

Keeping all positions costs up to 864,000 records a day for each coordinator. Keys ordered by issuer would allow a direct lookup, but
972cbe9 could not check them during an upgrade. The sweep now keeps each issuer's last expired position, and a missing position
passes only if such a successor exists.

## A refused store's bookmarks

A coordinator sent its latest bookmark on each new link, before it had checked those that the link returned. A new link now only requests one.

## PostgreSQL standbys

An ordinary role cannot read a standby's `application_name` on the standby. The primary's `pg_stat_replication` shows the names, so the store
compares those, and requires every other server behind the URL to be streaming. Addresses are counted per family, because `localhost` often has an
IPv6 address on which nothing listens.
