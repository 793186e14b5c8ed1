# Answers from memory, and an index for pages

## Problem

A page of an account's history follows the account's hash chain through up to 16 blocks, and a guard decoded each of those whole, inside the round whose answers the exits awaited.
[After a peak](bugs/queries-stall-after-peak.md) no round ended in time. The target was this: after an hour of peak blocks, 750 phones of one guard open their wallets within five minutes,
a balance takes two slots, and 99% see their payment within six.

## The limit

A page has at most 304 B, from up to 16 places of the history. Each link names the next block, so the reads are sequential.

| for one page | least | before | now |
|---|---|---|---|
| The query's signature, and sealing the answer | 15 µs | 15 µs | Twice: once to load and once to answer |
| One block's entries, in the page cache | One read of 4 kB | 8 ms | 8 µs |
| The same from an SSD | One read, about 0.1 ms | That of 2.3 MB, and 8 ms | One read |

The figures are the fastest of 20 runs of `BenchmarkPeakBlock/60000` on one core of a busy machine, with blocks of 30,000 payments. The SSD's row is derived.
Its 750 pages take 1,720 index reads, 23 ms to load and 12 ms to answer. Indexing a block takes 14 ms, once.

## Options

Only the last two were built. The others' figures are derived.

| option | result |
|---|---|
| End a round's reads at a deadline | Balances return, but a round decodes three peak blocks, and the readers of a slot need hundreds. |
| Decode in the background into the entry cache | No work is lost. But every slot's readers have other accounts, so an hour's 360 blocks cost 3 s of each slot, and five times that with a million phones. |
| Scan only the recipients' column | About six times faster, and still proportional to the block. |
| Keep pointers into the block log | A section's columns are bit-coded, and refer to earlier recipients, so a row cannot be decoded alone. A record has one checksum. |
| Keep the last entries of each account in memory | 16 entries for two million accounts are 700 MB. It does not help older pages. |
| **A file for each block, sorted by account** | One read for each block. It costs disk space. |
| **Answers use only memory** | No answer depends on the disk or on another's page. A page that is not ready waits for its repeat. |

## Design

- **A request is loaded from its arrival,** in three stages with a goroutine each: index reads, decoding, and fetches from other validators. A cheap page thus does not queue behind a costly one.
  All stages fill the entry cache of 32 MB, and a batch that reaches its bound continues from there. A request expires after a slot, when its repeat arrives.
- **An exit indexes the incoming payments of each block** above 16 kB after its commit. Sent chains are twice as large and rarely read, so their index is built by the first page that needs it, as is any index that is missing.
- **The index is a cache.** The offsets and checksums of its 4 kB buckets are in memory, so it has no format, needs no fsync and cannot outlive a fork. The price is that a restarted exit decodes each block once more.
  It takes at most 4 GiB and 20 MB of memory, leaves 2 GiB of the disk free, and forgets a block after a day.
- **Decoding waits while the replica is in a step.** A small validator has two Go threads, and the mixer needs one.
- **A busy account's entries get an accumulator every 64,** when they are loaded. An answer otherwise hashed all of a seller's entries of a block.

Two further bounds keep the same stall from returning with a million phones, of which a guard has 12,500. Both were found by calculation, and have only unit tests.

- **A round ends in time.** Even answers from memory take 15 µs each, and more with a sealed view key. A guard that has no time for all answers random batches, so that some phones finish in every slot.
- **A slot's pages do not evict each other.** 16 blocks for each of 12,500 pages would be twice the cache, and the entries that were loaded first are the ones that every page needs. Pages stay short once a slot has filled half of it.

## Measured

**An hour's peak.** Three validator processes had the default parameters, 60,000 idle accounts and links without delay. 360 blocks held 30,000 payments each, submitted through the API. Of 750 phones, all of one guard,
a third were paid once, a third five times and a third 180 times. Each then opened its wallet at a random time and called `RequestIncoming`. The exit had one core, and its files had been dropped from the page cache.
The machine's other cores were saturated. These are one run each, before the two further bounds above. Times are from `Open`, so two slots are 12 to 23 s. Every balance was right.

| the phones open within | balance: p50, p99, max | first payment: p50, p99, max | the exit's CPU time |
|---|---|---|---|
| 300 s, with an index of 294 MB | 16.5, 21.3, 22.5 s | 16.5, 21.5, 23.0 s | 5.6 s in 390 s |
| 60 s, after a restart of the exit, so without an index | 16.7, 21.5, 22.8 s | 18.5, 41.6, 43.1 s | 12.2 s in 155 s |

The latest 50 payments took up to 101 s, at two slots a page. Three phones of the first run had not finished those when it ended, 90 s after the last opening.

**Lossy links.** In one run of `scenarios/readers.toml` on six cores, 1,500 phones of two guards read after 18 slots of 30,000 rows. The balance had a p50 of 18.2 s and a p99 of 27.5 s, and the first payment 18.3 s and 30.1 s.

**Not measured:** 240 validators, a million phones, a slow CPU or a rotating disk.

## What it reveals

A guard's answers leave a fixed time after the round starts, as before. That time grew by 9 ms, which a late query's page gets for its reads. Reads no longer shift a departure, which they did whenever they took over 27 ms.
Sizes are unchanged. Whether a page comes with the first answer or with the repeat can show its reader that the exit had not indexed some block. Only the account's owner, or the carrier of its code, sees that.

## What still waits

An exit answers from the block that it has just executed, which no stage has loaded. If that block is large and has an entry of the account, a carried history code gets the statement without its newest page. The next code asks for that page.

An exit holds a slot's replies by up to 0.45 s while it [fetches coded blocks](../docs/protocol/storage.md#reads) for a request that it answers itself. Such a request takes a fresh exit each time, so a cache does not help its repeat.
The hold ends before the middles' wait does. A guard's queries no longer cause it.
