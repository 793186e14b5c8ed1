# Block execution speed

## Problem

Every validator executes each block before its prevote, and exits answer from that execution. The goal for 30,000 payments between 60,000 accounts, with the new root
and without signatures, was 15 ms. **The whole execution still misses it, at about 23 ms, but only 4 ms of that come after the block's last chunk**
([executing chunks as they arrive](#executing-chunks-as-they-arrive)). The two sections before that one describe the executor of format 1, which ran after the last chunk.

All times are from `go test -bench PeakBlock ./internal/ledger` on a shared 32-core AMD EPYC VM with a load average of 14 to 62.
Memory-bound code varied by a factor of two between runs; the hash timings did not.

The first version took 51 to 63 ms. Its profile had 36% in `sha256.Sum256` and much of the remainder in cache misses. The
estimate on paper had been 17 ms. It assumed 90 ns for a 64 B hash, which takes 157 ns, and ignored memory latency.

## Changes

1. **SHA-256 in 16 AVX-512 lanes** (`sha256batch`). Tree nodes and leaves are independent. Hash chains are not, so execution
   records their entries and hashes them afterwards in rounds: round n holds the nth entry of every chain.
2. **Single payments are not decoded again.** The signature check keeps recipient and amount.
3. **Accounts are copied to the overlay in ascending order** before execution.

| one digest, three runs | `crypto/sha256` (SHA-NI) | 16 lanes, padding and copying included |
|---|---|---|
| 48 B | 111 to 113 ns | 37 to 38 ns |
| 64 B | 157 to 159 ns | 56 ns |

Execution on one core in ms, from two series of three runs that alternated between the variants:

| variant | series 1, mean of 30 | series 2, median of 41 |
|---|---|---|
| first version | 51, 63, 61 | 72, 63, 57 |
| all three changes | 29, 48, 43 | 47, 42, 47 |
| without the kernel of change 1 | 65, 71, 47 | 76, 49, 64 |
| without change 3 | 34, 58, 59 | 33, 36, 30 |
| all three, plus copying transactions in chunks of 32 to overlap cache misses | 34, 37, 31 | 48, 41, 25 |

The version with all three changes beat the first in all six pairs, and beat the variant without the kernel in all six. Without the kernel, the other changes gain nothing
measurable, so a CPU without AVX-512 runs at about the first version's speed. Change 3 won one series and lost the other: its
gain is not established. The chunk copy won four pairs of six and was not adopted. Change 2 was not measured alone. A further
run with all three gave 58 to 62 ms, and its fastest single execution was 22 ms.

An attempt to test huge pages failed, because the kernel refused `MADV_COLLAPSE`.

## Prefetching

Execution matters more than its share of CPU suggests. With 240 validators on one machine all of them execute at the same instant,
and in the baseline run 930 ms passed between the last stripe and the end of execution.

The roofline is the hashing: an estimated 140,000 digests at 38 to 56 ns, or 7 ms. In a profile of 42 ms per block the SHA-256 kernel had 5 ms.
Much of the rest was in plain loads and copies: a payment loads its candidate, then the recipient's overlay index, then the recipient, each
depending on the last, and the loop body is too long for the CPU to overlap iterations by itself. Three changes were made together, and not measured apart:

4. **Software prefetch** (`internal/prefetch`), 8 to 24 iterations ahead, in every pass over scattered accounts, tree nodes and keys.
5. **A round of chain hashes is split across threads**, like a tree level. This applies only with three or more threads.
6. **A message is assembled in its hash lane**, which saves one copy.

| ms, alternating runs | before (`9807497`) | after |
|---|---|---|
| Zen 5, load average 25 to 79: 30,000 payments, one worker | 50, 42, 49 | 30, 30, 25 |
| the same, earlier series | 41, 48 | 25, 28 |
| Zen 5: 300,000 payments, three workers | 603, 667 | 317, 331 |
| Zen 5: signature check of 30,000 | 77, 80, 70 | 71, 77, 73 |
| idle Zen 3 without AVX-512: 30,000 payments | 37, 46, 38 | 32, 33, 31 |
| the same, on another instance | 33, 32, 33 | 33, 34 |

On the loaded machine the gain is 28 to 50%, in all seven pairs. On an idle one it is not established: one series shows 16% and the other nothing.
A likely reason is that an idle machine keeps the state in its 32 MB L3 cache, which 240 validators cannot. Prefetching keys did not measurably help the signature check.

No single function is now above 17% of the profile, and that one is the hash kernel. Rows of lists are not prefetched. Garbage collection was suspected and
is not a cost: its workers had 1 to 5% of validator CPU in seven profiled runs, so `GOGC` stays at its default.

## Executing chunks as they arrive

On one-core validators, execution after the last chunk took 50 to 170 ms for 30,000 payments and 0.3 to 1.2 s for 150,000, while the core had been mostly idle for the 1 to 3 s of the stream.
Payments execute in account order, which is the order of the chunks, so they need not wait. Only the tree does: its salt is a hash of all changed leaves.

7. **`BodyExecutor`** executes each chunk on its own overlay. After every 2,048 rows it hashes the chains and leaves of the accounts that they touched, which are still in the cache, and encodes their
   links. A frequent recipient is hashed again in each group. The body is hashed as it grows. The proposer executes a chunk only while it has no slice to send.
8. **A kernel for tree nodes** reads consecutive inputs and builds the padded messages in registers: 14 ns a node, from 19.5 ns.
9. **The check of a chunk reuses its memory**, the overlay and the sent log grow by pages, and the log lists its busy senders instead of being scanned for them.

One core of a Zen 5 with a load average of 17 to 21, minimum of 25 executions, in ms, with the hashes of the body and the results. Rows 1 to 3 ran at the same time, and so did rows 4 and 5.
Differences under 15% are noise. The benchmarks are `PeakBlock/*/AfterLastChunk` and `ExecuteChunks` in `internal/ledger/state`, with `-cpu 1`.

| after the last chunk (whole execution) | 30,000 payments, 60,000 accounts | 150,000 and 300,000 | 300,000 and 600,000 |
|---|---|---|---|
| before | 23.4 (23) | 113 (113) | 217 (217) |
| change 7 | 4.9 (20) | 26.1 (126) | 52.3 (249) |
| 7 and 8 | 4.2 (26) | 23.0 (123) | 47.2 (291) |
| 7 and 8, second series | 4.4 (22) | 22.1 (107) | 43.2 (242) |
| 7, 8 and 9 | **4.2** (23) | **20.8** (106) | **41.1** (218) |
| roofline | 2.4 | 12 | 24 |

The roofline is two node hashes per leaf at 14 ns, and one serial SHA-256 at about 2 GB/s over the changed leaves' digests, for the seed, and over the results. The remainder is mostly one pass that
gathers digests and links in account order, and the digests of the recent leaves. The last chunk's own check and execution, about 5 ms for 2,560 payments, come before these times.
None of this was measured on separate machines yet.

The total did not fall: hashing recipients again costs about what the cache saves. Groups are too small to split across threads, which lost nothing measurable: 300,000 payments with `-cpu 4` took 225 ms before and 237 ms after.

| bytes per payment, 150,000 payments, with signature checks | before | changes 7 and 8, and the check's reuse | all |
|---|---|---|---|
| a validator allocates for its first full block | 1,095 | 1,138 | 679 |
| of that, live at the block's end | 796 | 572 | 554 |
| the proposer allocates for its first full block | 1,513 | 1,546 | 1,088 |

For each later full block a validator allocates 117 B per payment, and 533 B without change 9. The heap reserve, which sets the resident size, went from 1,700 to 1,300 B per payment: 60 MB less for 150,000.

*A wrong guess* was that `append` is good enough for lists whose size is no longer known in advance. It grows large slices by a quarter, so the sent log alone allocated 450 B per payment to hold 85 B.

`AnswerBatch` takes 0.7 ms for an exit's share of 30,000 payments and 5 to 7 ms for that of 150,000. Its profile is flat, and it and `Commit` were not tuned. A denser account layout was not built: its cache misses now precede the last chunk.

A test pins the roots, results and snapshots that the earlier executor gave for six blocks of up to 5,000 payments, at three chunk sizes. A property test moves or repeats a transaction in a valid body, and
requires `BodyExecutor` to accept exactly what `Execute` keeps, with other executions open or abandoned. The tests caught all six bugs planted in `BodyExecutor`.

## Other stages

| stage | 60,000 accounts, 30,000 payments, 1 core | 600,000 accounts, 300,000 payments, 8 cores, one run |
|---|---|---|
| check signatures | 89 to 94 ms | 190 ms |
| execute | see above | 572 ms before prefetching |
| encode a snapshot | 10 to 12 ms, 6.3 MB | 41 ms, 63 MB |
| decode a snapshot | 67 to 86 ms | 150 ms |
| answer 375 submissions | 8.7 to 8.8 ms | not measured |

## Determinism

A batch may be checked before the previous block commits. If that block replaces a key, the batch holds transactions that are
now invalid, and has dropped some that are now valid. Rechecking only the accepted ones would make a block's validity depend on
when a validator received it. A batch therefore keeps its bytes and is checked again after any commit that changed a key.

Of 13 bugs planted in the package, the tests first caught 11. The two that survived were a sequence gap left by the size limit
and a key page overwritten in place. The random chains had missed the first, probably because their transactions differ little
in size. Each now has a test that fails with the bug.
