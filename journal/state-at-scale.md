# The memory and the execution of two million accounts

## Problem

A validator with one core must stay within 1 GB with 1.5 million accounts, and within 1.2 GB with a million that all pay, at any age. Three validators with two million accounts and no history took 1,372 MB. After 3,840 blocks
in which 200,000 payers had filled their order logs, the heap had 1,350 B for each, and the collector was allowed half as much again. A million would have taken 2 GB.

## Bytes of an account

| | least | before | now |
|---|---|---|---|
| Keys, balance, window and two chains | 153 | 184 | 184 |
| The expanded key | 0 | 64 | 0, but for the first 131,072 accounts |
| The key's copy for the office's proofs | 0 | 32 | 32 |
| Leaf digest, tree and overlay index | 36 | 100 | about 48, with the tree of format 5 |
| **Any account** | **189** | **380** | **264** |
| Order digest, sizes, checksums, horizon | 56 | 128 | 76 |
| Filter: log2(25) bits for each of 288 orders on average | 167 | 512 | 256 |
| Entries that are not written yet | 0 | up to 512 | 75 |
| **A payer, in addition** | **223** | **up to 1,150** | **407** |

The filter cannot go: without it a block makes 100,000 random reads. Its size follows from the 192 to 384 orders that the ledger must remember.

## The order table

A page of 64 accounts has one list of pending entries, and one region of the file, in which the generations lie end to end. Pages are flushed in turn once the lists average 4 KiB, after the commit is published. A flush is one read and one write.
The digests and the snapshot's bytes did not change.

| option | why not |
|---|---|
| A write for each account, as before | For the same memory it takes 12,000 random writes a block, and each needs its page read first |
| Fixed extents of 4 KiB | The design point's 60,000 young logs would dirty 240 MB on every validator |
| Extents that move as they grow | A snapshot would make two million random reads |
| A chain of chunks in one sequential log | A read follows 20 links |
| Flushing a page at a fixed size | Under an even load all pages reach it together: twice the memory, and then a storm of writes |
| A filter for each generation (aaff17a5) | 384 B, of which a quarter is empty on average, and two cache misses. It passes 3% of new IDs, and the single one 4% |
| A static filter for the older generation | It saves 64 B of those 384, for a linear solve at each rotation |

A host without room to cache the 5 GB file waited for each read in turn. Execution now checks the filter 256 payments ahead and asks the kernel for the range. With the file evicted before each block of 100,000 payments by 400,000 old payers, on a busy machine,
alternating blocks took 2.24, 5.06 and 1.55 s without that, and 1.44, 0.71 and 0.78 s with it. With the file cached they took 0.42 to 0.48 s and 0.44 to 0.54 s.

## The collector

The heap's limit was 1.5 times the live heap. Nearly all of the state has no pointer, so that headroom saved no time. It is now 64 MB, or half of the objects with pointers if that is more. The limit is set before a snapshot is loaded, whose
buffers would otherwise double the heap. An enrolment that outgrows the accounts' array copies it, with 3% to spare, so it briefly takes 184 B more for each account.

The bound on decoding a single peer's snapshot had read that limit as the operator's `GOMEMLIMIT`, so a new validator with a small heap would have refused a true one. It now reads it only if the variable is set.

Expanding a key for each signature costs 0.29 µs with IFMA and 1.1 µs with AVX2, beside 2.2 and 5.5 µs for its check. The design point's accounts all keep theirs.

## Execution

A single payment needs about 13 blocks of SHA-256 for its chains and two leaves, at 25 ns each in 16 lanes, and about 14 cache lines from memory. With a million payers it also costs 160 ns for the digests of the order pages,
all of which a peak block touches. That is 0.7 µs, so 70 ms for 100,000 payments, without the trees.

| commit | change |
|---|---|
| aaff17a5 | The order table, with batched and prefetched hashes. Page digests move from after the last chunk into the stream |
| 77312f48 | Huge pages for the accounts, a summary of the changed accounts, and no allocation for a payment. A paged list had loaded its page's first line on each access, for Go's nil check |

`go test ./internal/ledger/state -run '^$' -bench Scale` builds each size from flags. These are medians of a run's blocks in ms, for three runs in which the commits alternated on one core. Two load tests saturated the machine's other cores,
so **differences below a fifth are noise**. Each cell has the execution, and in brackets its part after the last chunk. A commit adds 4 to 8 ms and 23 to 36 ms.

| | 30,000 payments, 60,000 accounts | 100,000 payments, two million accounts |
|---|---|---|
| 63f9c1db, before | 49 (11), 50 (11), 51 (11) | 575 (349), 559 (349), 564 (352) |
| 59b17fff, with the order table | 58 (12), 65 (13), 49 (9) | 535 (306), 379 (210), 384 (208) |
| 77312f48 | 63 (13), 45 (9), 45 (9) | 536 (323), 378 (208), 354 (203) |
| 1126357f, with the outcome tree | 78 (28), 49 (17), 56 (18) | 440 (289), 414 (257), 448 (267) |
| The same in groups of 512 rows, not 2,048 | 82 (29), 81 (29), 49 (17) | 412 (246), 454 (278), 459 (273) |

The large block's stream fell from about 215 to 165 ms, and is 2.4 times its limit. The design point's block did not get measurably faster: its state fits the caches, and its profile is flat. Smaller groups gained nothing. What follows the last chunk is the trees, and now the larger part: three-quarters of it is the salted tree, which hashes every account in each block.

| old payers, after 40 to 50 blocks | live heap | execution, ms | flush, ms |
|---|---|---|---|
| 300,000 of 1.5 million accounts, 80,000 payments | 697 MB | 444, 337, 322 | 12 to 15 |
| A million of a million, 100,000 payments | 864 MB | 358, 519, 367 | 23 to 24 |
| A million of two million | 1,149 MB | 444, 539, 497 | 25 to 30 |

## The trees without AVX-512

Without AVX-512, a node went through the queue that pads messages of any size, and the kernel had only 45% of the trees' time. A kernel for the SHA extensions now builds a node's block in registers, and computes the four rounds that read only the salt once.

| one core of a busy machine, three alternating runs | before | now | with AVX-512 |
|---|---|---|---|
| A node (`BenchmarkTweaked`), ns | 103, 87, 88 | 29, 42, 28 | 36, 35, 29 |
| 100,000 payments and two million accounts: after the last chunk, ms | 503, 475, 467 | 235, 205, 220 | 213, 176, 176 |
| The whole execution, ms | 919, 869, 793 | 682, 557, 625 | 627, 540, 600 |

Three quarters of what follows the last chunk are now the hash kernel, for 4.5 million nodes. Less needs fewer hashes:

| option | why not |
|---|---|
| A salt that is known before the block, so that the tree is built while the validator is idle | A payer could then search for a collision of 16 B nodes, in 2^64 steps. |
| That salt and 32 B nodes for the two lowest levels only | About 1.9 million hashes would remain, which saves 60 ms (derived). It takes 32 B of a first part and of each account's memory, and more hashes in all. |

The stream's profile is flat: a quarter is cache misses, and a fifth SHA-256.

## Resident memory

`million.toml` on 240 machines reached 927 MB after 14 full blocks, when a quarter of the accounts had not paid yet. Their filters, the pending entries and the kept upper trees add about 140 MB, which gives 1,070 MB (derived).
No run lasted for hours.

The two load tests above had the real numbers of accounts and of phones on an entry, with 48 and 24 validators, and touched memory in place of the absent payers' 130 and 390 MB. Their validators reached 850 to 897 MB with 1.5 million accounts and 981 MB with a million.
They did not carry their load on that machine: blocks had at most 60,000 payments, and the records failed their check, with many payments unconfirmed. So they show only that the estimate is of the right size.

If all of 1.5 million accounts pay, they take about 1.35 GB.

## Replaced tests

| test | replacement |
|---|---|
| `TestRecordsAreWrittenOnlyOnceThatSavesMemory` | `TestFlushesAreSpreadOverBlocksAndBoundThePendingRecords`, since no account has a threshold of its own |
| `TestMemoryDoesNotGrowWithOrderRecords` | It allows 1,000 B in place of 1,600, and 10% of reads for two full generations in place of 2% for one |
| `TestCommitDoesNotOverwriteKeysThatCheckMayRead` | It holds a loaded key in place of a page |
