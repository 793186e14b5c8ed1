# History: an erasure code across all validators, and a whole copy is deleted only on confirmation

## Problem

Every validator kept every block: 519 GB a year at the design point, at 52 B a payment. All disks filled together.
`storage archive` (last in commit f4269c2) moved segments away and relied on some operator keeping everything. A new validator fetched
all of it, and stalled for good behind the first four blocks that no peer held.

The targets, with 240 validators: 40 GB after a year; every block readable after any third of the stake or any half of the nodes is lost or lies; a new
validator holds its share within a day; under 0.2 s added to the p99.

## Replication or coding

These rows are arithmetic. Each includes a week of whole blocks (10.1 GB) and the certificates (about 1 GB).

| option | disk | a chosen half fails | a random half fails: some segment of the year is lost |
|---|---|---|---|
| 7 copies of each segment | 26 GB | lost after 7 nodes | certain |
| 13 copies, the most that fit | 39 GB | lost after 13 nodes | 23% |
| 26 copies | 67 GB | lost after 26 nodes | 0.001% |
| 121 copies | 273 GB | survives | never |
| any 16 of 256 columns | 43 GB | survives | never |
| **any 32 of 256** | **27 GB** (measured) | survives; so does the loss of any 208 | never |
| any 64 of 256 | 19 GB | survives | never |
| any 120 of 240 | 15 GB | survives, with no margin | never |

Replication cannot meet the failure target at any affordable size, so it was not built. It would have made reads and repair trivial, which is what the rest
of this page pays for. Of the codes, 32 is the smallest power of two that fits. A larger one saves little, because the week dominates, and costs more: deletion
needs 120 + k confirmations (152 against 184), a decoded read asks k peers, and uneven stake needs extra columns sooner.

The code is fixed, and the roster decides only how many columns a member holds. A code per roster would have to be recomputed at each change.

## Who holds what

A member's columns start at its ID with the bits reversed. The lowest 2^n IDs are then evenly spaced, so small networks get disjoint ranges, and a change of one
member moves nobody else's columns.

Counting confirmations by node fails when three members hold 90% of the stake: the other 237 are a tolerated loss. Counting by stake fails the other way round. So both
bounds are checked. Members can share a column (above 256 members, or where a large stake's range covers its neighbours), and the exact worst case is then a set cover
problem. Each column's credit is divided among its holders, which gives a lower bound that is a sum. The node bound removes the largest half, and the stake bound is a fractional
knapsack. An exhaustive test over all holder sets and all failures of rosters with 8 to 11 members finds no false "durable".

The bound is loose for large stakes: at Zipf exponent 1 the largest member gets 15 columns (250 GB a year), although one each is about enough without a margin. With very uneven
stake no assignment meets 40 GB for everyone: three members that alone remain need a third of the history each.

Surplus columns are never deleted. Deleting them races with another validator that has just counted them, under another roster, and saves space only after a network grows.

## What counts as proof

A confirmation is a reply on the authenticated link, to a fresh call, from a member with the same roster, after it has read its columns back against the manifest.
Liars are covered by the failure bound and not by a challenge. A challenge of one piece per peer would have cost each validator 21 MB of upload per segment, 65 GB to convert a
year, and a liar can pass it and delete afterwards. Signatures would add nothing, since the proof is never forwarded.

## Certificates

The first plan coded whole records. But validators store different certificates for one block, so they would compute different columns.

| option | why not |
|---|---|
| Agree on one certificate per block | Another consensus, or a format change |
| Keep only a segment's last certificate, and follow parent hashes | Exports, reports and the office's proofs use each block's own |
| Fetch them unverified, and check on use | Liars would poison the copies of successive new validators |
| **Every validator keeps all proofs, and a new one verifies each** | Chosen: 1 GB and 2.3 h of CPU for a year |

## Repair

A piece takes its whole row to compute. A new validator that did that itself would download 519 GB: 11.5 h at 100 Mbit/s without a pause, and 33 h in the idle 35% of each slot. Each
row is delegated to another peer, and the Merkle root in the manifest verifies the result. The new validator downloads 17.1 GB and each peer uploads 2.2 GB.

| version | a year |
|---|---|
| Proofs, then columns with 64 rows in flight | 12.9 h |
| Both at once, with 32 rows in flight, whose responses fit a downlink's queue | 10.1 h |

The two changes were measured only together. The certificates' CPU time inside the idle window now sets the pace: 2.7 s of 3.5 s for each segment.

A manifest is trusted if its holders cannot all have failed. After the loss of half of the nodes no set qualifies, so the fallback decodes the segment and checks it against the
certificates. That is the 519 GB path.

## Reads for phones

An exit follows an account's links, and three or four of those heights identify the account.

| option | result |
|---|---|
| Any 32 holders for each read | One validator sees 13% of the reads, so it has the account after a few pages |
| Whole segments | 160 MB and 13 s for each of four dependent reads, and a sparse account still shows in which segments it needs |
| Private information retrieval over the code | Each holder scans its share of the hidden range for each read, and a lying holder's response cannot be checked alone. Not built |
| Cover reads | Real reads cluster in height and random ones do not; cover that hid them would have to imitate accounts |
| **Only the holder of each data piece** | Chosen. One validator sees 1.2% of the blocks |

This does not stop a large coalition: a tenth of the validators see three of a page's eight blocks with probability 32%, against 10% for being its exit.

The first piece size was 240 KiB, for fewer holders per block. It exceeds the mesh's initial window, so a read would take about three round trips, and a page needs four reads in a row. 88 KiB takes one.
The data pieces first rotated over all 256 columns, of which 16 have no holder at 240 validators: 17% of the blocks would have needed a decoded row, which 32 peers see. They now rotate over IDs 0 to 223.

The wrong guess was that the fetch always fits between a request's arrival and the block's execution. Four reads take 0.67 s at the normal load, but 1.52 s for blocks of the peak, which
is where payouts are, and a small block is executed about 0.9 s after the fetch starts. The phone's retry goes to another exit with a cold cache, so it would succeed only on a repeated exit, after about 11 tries. The exit
now holds its replies until at most 2.35 s into the slot, which is when a block of the peak is executed anyway. It costs all phones up to 0.9 s in such a slot at the normal load. The [review](format-3-review-storage.md) cut that to 0.45 s.

## Structure

The package is not a state machine like the replica. Repair is a long sequence of calls and fallbacks, which is far shorter as blocking code, and it must run off the replica's thread anyway. Plans and coding are pure
functions, and the service runs under `testing/synctest` on the crashing file system. The price is that a seed fixes the faults and not the interleaving.

It works in a fixed window of each slot. A thread of low priority would still hold Go's only processor on a one-core machine.

Segments have 1,024 blocks, or 17 minutes even at 1 s slots. The build tag `shorthistory` makes them 16, for the process test and `scenarios/design-point/history.toml`. A run-time setting would have put a format
parameter into every operator's hands.

## Evidence

The simulation checks the disks after a power loss, at every deletion and every few steps, against failure sets that it builds without the production bounds. Each defence was removed in turn:

| removed | caught by the simulation | by other tests |
|---|---|---|
| fsync of a column | yes | yes |
| the stake bound | not at first; 1 of 12 seeds once disks can be full | yes |
| the node bound | not at first, nor in 12 seeds with occasional full disks; 1 of 8 seeds now that some are always full | yes |
| the read-back before a confirmation | not in 4 seeds | not at first: the periodic scrub found the damage earlier. Yes, with peers that do not scrub |

Without full disks nearly everyone held its columns before the first deletion, so the threshold never mattered. Removing the node bound also exposed a division by zero for small rosters, which only the
order of two conditions had hidden.

The backfill's first fix skipped a doubling number of blocks after each failure. It counted false data as unavailability, and rarely reached the blocks just after a gap. It now tries each block, and jumps only after 16 failures in a row.

## Latency at the peak

An earlier version of `scenarios/ablation/history.toml` ran on one 32-core machine: 64 validators, 60,000 phones and 300 s at 3,000 payments per second, with the columns of 32 validators erased from 170 s on.
Commit 87d035c ran without and with `shorthistory`, alternately. Every record passed its check. No segment is complete before 140 s, so the first p99 is a control within each run.

| run | conversion | p99 before 140 s (s) | p99 from 140 s (s) | wait for the host's CPUs (core-seconds) |
|---|---|---|---|---|
| 1 | no | 15.73 | 15.44 | 290 |
| 2 | yes | 15.76 | 15.58 | 495 |
| 3 | no | 15.70 | 15.62 | 538 |
| 4 | yes | 15.45 | 15.38 | 31 |
| 5 | no | 15.42 | 15.36 | 9 |
| 6 | yes | 35.24 | 16.58 | 2,764 |

The medians differ by 0.15 s, which is within the baseline's range. The p99 from 140 s rises with the host's wait in all six runs. Runs with a similar wait differ by +0.02 s (4 and 5) and −0.03 s (2 and 3).
In run 4, no slot from 140 s on has a p99 above 15.45 s. In each run with the tag, the column files rose to at least 124, fell to 70 and returned to at least 122 under load, and every validator held both segments at the end.

The wrong guess was that this measures repair from peers. The erased columns returned within 5 s, whereas peers would have had to upload about 1.3 GB, or 8 s of every uplink. The first segment is deleted only at
height 31, so each validator converted its whole copy again. The scenario now erases at 330 s, and the script prints the bytes of the class `sync`. At 50 payments per second it repaired all 64 columns with 35 MB in that class.

### With repair from peers

Commit 5a8dabf ran that version on one 32-core AMD EPYC virtual machine, without and with `shorthistory`, alternately. `duration_s` was 420 instead of 450, so that six runs fit in an hour.
Each run confirmed all 1,260,808 payments and passed its check, and no validator logged a maintenance failure. A payment belongs to the interval in which it was offered.

| run | conversion and repair | p99 before 140 s (s) | p99 from 140 to 350 s: conversion (s) | p99 from 350 s: repair (s) | p99.9 of the run (s) | maximum (s) | class `sync` (MB) | largest delay of a phone worker (ms) | wait for the host's CPUs (core-seconds) |
|---|---|---|---|---|---|---|---|---|---|
| 1 | no | 15.502 | 15.399 | 15.554 | 16.00 | 26.71 | 1.3 | 314 | 118 |
| 2 | yes | 15.466 | 15.386 | 15.393 | 15.92 | 26.93 | 1,150 | 753 | 37 |
| 3 | no | 15.471 | 15.362 | 15.372 | 15.94 | 25.69 | 1.3 | 183 | 16 |
| 4 | yes | 15.486 | 15.382 | 15.366 | 15.92 | 35.00 | 1,152 | 846 | 22 |
| 5 | no | 15.450 | 15.358 | 15.349 | 15.90 | 26.76 | 1.3 | 187 | 10 |
| 6 | yes | 15.442 | 15.542 | 15.741 | 16.22 | 32.91 | 1,152 | 1,263 | 878 |

Repair from peers ran inside the measured interval. In each run with the tag, the column files rose to 128 at about 165 s and to 256 at about 290 s, and the erasure reduced them to 128 or 130.
About 60 returned by 360 s, as expected of the second segment, whose whole copy still existed. The rest returned by about 400 s, and the class `sync` carried 1.15 GB. These times come from samples 5 s apart.

The medians differ by 0.02 s during conversion and by 0.02 s during repair, both within the baseline's range, so the medians meet the target of 0.2 s. Run 6 does not: during repair it is 0.37 s above the baseline's median.
Its wait for the host's CPUs was over 20 times that of runs 2 and 4, and its p99 was already 15.67 to 15.74 s in the slots from 270 to 300 s, before the erasure. The wait was not recorded per slot, so it is the likely cause and not a proven one.
The worst slot from 350 s on has a p99 of 15.48, 15.48 and 16.12 s with repair, and 15.77, 15.54 and 15.50 s without.

Two other figures are worse with the tag. All three runs warned that a phone worker was behind its schedule, and no baseline run did. The phones share the 32 cores with 64 validators that convert at the same time, which may explain it.
The slowest payment took 33 and 35 s in two runs, against at most 27 s in the baseline. Neither was investigated.

240 validators on one core each have not been timed. A segment of 15 blocks also converts within one slot's idle part, where a real one fills many.
