# Snapshots, restarts and catch-up with two million accounts

## Problem

The accounts take 124 B each in a snapshot, so 248 MB. That was the expected cost, and it is the small one. A payer's order log takes 4.9 kB once it has made a few hundred payments, which a million phones at 10,000
a second do in 11 hours, and no entry expires with time. Every validator would then have written 5 GB every ten minutes, for ever, on the replica's goroutine: 700 GB a day, and a halt of a slot or more each time.

## What changed

| change | gain |
|---|---|
| A snapshot above 64 MiB is due after one transaction for each 256 to 512 B of it | 5 GB are written after 180 blocks at the peak and twice a day without load. A restart replays at most 180 such blocks |
| It is written in steps of 8 MiB between a commit and the end of the slot, with a sync after each | Blocks do not wait for the order logs |
| The order file is read by page | One read for 64 accounts in place of up to 256 |
| Loading hashes the newer entries in batches, and the file while it decodes | Two passes over the file in place of three |
| A validator takes a snapshot only if it skips a block for each 4 MiB | An outage of three minutes no longer starts a download of 5 GB |
| A single peer's snapshot is not fetched beside a first download that averages 1 MiB/s | Catch-up over 20 Mbit/s takes 104.6 s in place of 135.3 s, in simulated time |

The steps are a coroutine, so the code that writes a snapshot still reads from top to bottom, and the replica keeps its single thread. Order logs only grow between rotations, so a commit saves just the sizes of a page (512 B),
and the records of the accounts that rotate (3 MB a peak block). Above 16 MiB of those it writes further steps itself.

| option | why not |
|---|---|
| A goroutine with a copy of the accounts | 370 MB more, and the simulator could not replay it |
| Saving changed accounts too | 25 MB a block. The accounts are written within the first slot anyway, so a commit simply waits for them |
| A longer period by size alone | 960 blocks for 5 GB, which is a replay of minutes at the peak and still 47 GB a day without load |
| Only the changes since the last snapshot | A third of the stake must offer one hash, and a peak touches every page |
| Dropping zero accumulators | It halves the benchmark's idle accounts, and saves nothing on households that have paid and been paid |

## Results

Three runs on one core each of a loaded 32-core AMD EPYC machine, by [the method of the state's figures](state-at-scale.md#execution). Files were in the page cache, and nothing was synced.

| | runs | limit |
|---|---|---|
| Write a replica's snapshot of two million accounts, 248 MB, with its SHA-256 | 4.0, 1.5, 1.1 s | 0.2 s for the hash |
| Restart from it | 1.4, 1.5, 1.5 s | 0.6 s for that hash and 16 million more blocks of SHA-256 |
| Load two million accounts after 14 large blocks, at 63f9c1db; now | 7.1, 4.5, 5.6 s; 4.1, 1.8, 1.8 s | |
| Encode a million old payers, 4.7 GB | 2.5, 2.6, 2.6 s | 10 s for a disk of 500 MB/s |
| Load them | 22, 20, 19 s | About 5 s of hashes, or 30 s for that disk's two reads and one write |
| Catch up with two million accounts over 20 Mbit/s, simulated | 104.6 s | 103.9 s with the datagrams' headers |

`BenchmarkTwoMillionAccounts` in `consensus/replica` gives the first two rows and the last, and `BenchmarkScale` the others.

Seven validator processes with two million accounts ran for 15 minutes on three shared cores, with the record checked. They wrote their snapshot after block 72, and block 73 committed 3.03 s into its slot, where the ten before it
took 2.68 to 3.03 s. The highest resident size was 730 MB, which includes a validator that lost its disk.

## What remains

Catch-up is the worst, and it is at the link's rate: the 5 GB of a million old payers take 35 minutes at 20 Mbit/s, plus the blocks since. An entry has 17 B, of which the ID, the recipient and the amount need 11, so a new
encoding would gain a third. More needs a ledger that forgets sooner, which a wallet's limit of 64 open numbers forbids.

A validator holds its old state while it decodes a downloaded one or rebuilds a damaged order file, so it then needs twice the state's memory.
