# The time of the tests

## Problem

`.ci/run` took 45 to 49 minutes on 32 cores. Its plain tests took 1,179 s, each of two race parts about 2,100 s, each emulated part about 2,050 s
and the mutations 1,625 s, all sharing the cores. The smoke benchmark and the end-to-end tests followed with 519 s.
The aims were five minutes for `go test ./...` on four cores and 20 minutes for `.ci/run`, with no test loosened.

All figures below are from a 32-core AMD EPYC VM that was busy with other work, and each is from one run. Its load inflates CPU time, so differences under a tenth mean nothing.

## Where the time went

Each test ran in its own process, with a CPU profile. Without the wallet's packages ([client-structure](client-structure.md)) the sum was 1,315 core-seconds.

| package | core-seconds | largest cost |
|---|---|---|
| `lab/inprocess` | 400 | BLS verification 28%, system calls 19% |
| `consensus/replica` | 246 | execution of large blocks 22%, allocation and collection 19% |
| `storage/history` | 116 | SHA-256 and allocation, 18% each |
| `node` | 99 | two tests of 24 and 9 whole validators |
| `mixnet/mix` | 71 | X25519 39%, signing of test blocks 23% |
| `office/console/web` | 60 | Argon2 64% |

Most of it is the product's own work, so only part could be removed, and the rest had to be selected.

## Each change alone

| change | before | after |
|---|---|---|
| In-process node directories on tmpfs, one test of 24 validators | 12.6 core-s, and 93 s on a busy disk | 11.7 core-s, 7.6 s |
| A ballast of 128 MiB, about a third of the replica's tests | 58.5 core-s | 47.8 |
| The tag `long`, with tmpfs for large networks, in the seven costliest packages but `mix` and `web` | 986 core-s | about 620 |
| More cases behind the tag, and tmpfs for all networks: `go test ./...` on four cores | 291 s | 255 s |
| Mutations: growing batches, and then known seeds too | 1,530 core-s with growing batches | 277 |
| Four serial end-to-end tests of the office made parallel | 621 s on 10 cores | 290 s on 13 |

The race detector cost 3.4 to 9.4 times a test's plain CPU time. Leaving the libraries' field arithmetic, Argon2 and SQLite's engine uninstrumented gave:

| one test of | plain | race | race without those libraries |
|---|---|---|---|
| `client` | 1.9 | 10.8 | 4.0 |
| `office/console/web` | 10.0 | 41.5 | 13.6 |
| `mixnet/mix` | 6.8 | 32.2 | 19.4 |
| `lab/inprocess` | 4.9 | 18.0 | 13.0 |
| `office` | 5.8 | 48.1 | 42.2 |
| `consensus/replica` | 5.6 | 52.8 | 45.8 |

`.ci/run-sharded` replaces the parts by initials. It saves no CPU time, but spreads a package's serial tests over up to 16 processes.

## What each configuration runs

With `-tags long`, every test, seed and case is the same as before. `.ci/run` uses the tag natively, under both emulators with their former omissions, and with the race detector, which has two exceptions:

- It does not see accesses inside the uninstrumented libraries. Two goroutines that share a curve point and touch it only there would pass.
- `consensus/replica` and `lab/sim` get their default suite. With the long one, a shard of the replica's tests took over 750 core-seconds.

| with the race detector | before | now |
|---|---|---|
| Replica seeds: download, restart, upgrade, damage | 12, 25, 15, 20 | 2, 12, 8, 8 |
| Instants of a proposer's failure | 20 | 5 |
| Kinds of faulty builder | 6 | 2 |
| Blocks in `TestLessThanAThirdCannotSelectEveryProposer` | 360 | 60 |
| Simulator: replayed seeds, blackouts, overload runs | 15, 8, 4 | 4, 2, 2 |

Five tests of the replica no longer run with it: `TestSelectableProposerShareAt240Validators`, `TestSlowSourcesDoNotExcludeHonestOnesAfterAPartition`,
`TestFaultySourceCannotExcludeHonestOnesFromTheBackfill`, `TestDownloadFinishesAtASmallShareOfTheUplink` and `TestFalseHandoffDelaysPostponeRepairsForFewRounds`.

## Result

`go test ./...` passed in 255 s and 980 core-seconds on four cores, and in 486 s on two. Compiling and linking this module beforehand took another 50 s on four cores.

| step of `.ci/run`, run alone | core-seconds |
|---|---|
| Race detector, with the long suite of every package | 7,680 |
| Race detector, with the default suite of the replica and the simulator alone | 1,610 |
| The long suite, natively | 1,550 |
| qemu-arm | 6,180 |
| qemu-aarch64 | 1,880 |
| Every fault of one link or disk, and the token floods | 560 |
| Mutations | 280 |

The concurrent steps add up to an estimated 21,000 core-seconds, or 11 to 13 minutes on 32 cores. The smoke benchmark and the end-to-end tests add about 6.

## Rejected, and wrong guesses

- *A higher `GOGC` is the simple way.* 400 saved 15% in the replica's tests and nothing in `inprocess`, but it multiplies heaps that already reach 2 GB. A ballast of 512 MiB saved 22%, against 18% for 128.
- *Most of the race detector's time is in arithmetic.* That holds for the phone and the console. The replica's is in its own code and in the shadow memory of large buffers.
- *The mutations all need many seeds.* Three of 24 need over 1,700, and the others at most 128. A known seed stops detecting when the replica's messages change, and the search then costs about 1,500 core-seconds again.
- A cache of BLS results for a whole test process would save up to a quarter of `inprocess`. It needs a hook in the product's verification, and its lock would hide races between validators.
- Cheaper Argon2 parameters in tests would save about 55 core-seconds, but need a switch that weakens the product's key files.
- Running the smoke benchmark beside the end-to-end tests would save its minute or two. Both have real deadlines, so they stay apart.

## The whole script

`.ci/run` passed at c589f6a4 in 17.5 minutes on 32 cores, with its tools installed and a warm build cache, while the simulator's search and fault scenarios ran beside it.
The emulated 32-bit tests end last, after 804 s. The smoke benchmark and the end-to-end tests then take 244 s.
