# Order tags

## Problem

A wallet tried to notice that it was a copy: file stamps, history scans before signing, comparison with foreign transactions, and a
fence ([wallet-copies.md](wallet-copies.md); last in commit f4269c2). Each fix left another case. Eight schedules still paid twice, paid
a cancelled order or showed `cancelled` for a paid one, 55 of 3,000 seeds of the randomized test failed, and three cases were documented as
unavoidable. The checks also cost two slots after every restart, and a copy that never connected could not pay at all.

That entry had dismissed a tag per order because "state and bytes per payment grow". That was the wrong trade: they grow by 3 B and 8 B.

## Design

The starting point was a model-checked design: a 3 B tag, a ring of the last 128 fingerprints of 30 bits, and a limit at the 64th open
sequence number. It left out lists, merging and collisions, and each of them changed it. The result was not model-checked again. Its argument is
the invariant in `ledger/order.go` and the rules in package `orderbook`.

| question | options | choice |
|---|---|---|
| What bounds the memory | A ring of 128 entries: one merged transaction of 40 payments evicts a third of it, so the proof fails. One slot per sequence number: no room for merged parts. A number per part: changes the window for exits, carriers and receipts. | Two generations by sequence number. A record lasts 192 numbers, whatever each holds. |
| The limit | The 64th open number stops a wallet after 64 codes without a receipt. | 64 above the wallet's next number. An order that is entered anew is then protected over 64 transactions, and a copied one always. |
| Fingerprint size | With 30 bits and 128 entries, one payment in 8 million is taken for another: three a day at 300 per second, each shown as paid. | 56 bits. It is not in the block, so it costs memory only. |
| Equal rows with equal tags | The same bread every day collides once in 2^24 per earlier purchase. A fourth byte costs 2.5% of the capacity. Grinding the tag into `R` costs 2^24 point additions. | The wallet keeps its fingerprints and takes the next seed. Only another copy's unknown order can still collide. |
| Lists with mixed outcomes | One result per part makes a repeated list "partly paid", with no true status for a row. | One record per 7 rows, with a bit per row. No special case remains. |
| Parts | Filling the packet's free room depends on the copy's queue. | A fixed division of the rows. A part waits for a packet with room. |
| Cancellation | A kind with fingerprints needs its own outcomes and cannot cancel one payment of a merged transaction. | A flag on the part. Validators then see the rows of a cancelled order, as they would have seen the payment. |
| The commitment | In the account's leaf, it adds 32 B to every answer, which has no room. In the salt, it has 160 bits. | One extra leaf over pages of 64 accounts. |
| A void code | Showing `cancelled` is false if another copy pays the order. Cancelling it automatically ends the sale of a stale copy. | It needs a new code, which the receipt of the void one produces. |
| Orders of earlier releases | They left no record. | They wait for one complete proof, and any foreign entry holds them. That is the limit rule with a limit of 0. |

## Cost

One core of a shared, loaded AMD EPYC with SHA extensions; CPU time of `Execute` and `Commit`, best block, without signature checks.

| | without tags | with tags |
|---|---|---|
| Block bytes per payment, 240,000 payments among 480,000 accounts | 36.9 | 39.9 |
| Execution per payment | 2.3 µs | 3.3 µs |
| Heap after four payments per account | 314 MB | 388 MB |
| Execution per payment, 8,000 accounts after about 500 payments each | 1.5 µs | 2.3 µs |
| Heap of those | 55 MB | 78 MB |

An account that has made 400 payments thus holds 2.9 KB, against the 512 B of the ring. That is 170 MB for 60,000 accounts, and 1.4 GB if
480,000 were all that busy. Shorter records are the lever, at the price of the false matches above.

## Checks

`client.TestRandomOperations` runs the whole wallet over the mixnet. It passed seeds 0 to 19,999, and none needed an exception. Without the
ledger's lookup, 29 of 60 seeds pay twice. Its copies seldom drift 128 numbers apart, so
`orderbook.TestCopiesThatDriftApartExecuteEachOrderOnce` runs three books against the ledger with bursts of codes. It passed 500 seeds. With a limit of 768 it
fails 6 of 12 seeds, and with a limit that rises past foreign entries 7 of 12.

The randomized test found one defect that predates the tags (seed 1059). A carrier with dozens of old codes of one payer paged the history
once for each five of them, one entry per page where they were adjacent, and its newer codes got no proof meanwhile. Letting one scan
serve all closed codes left one of five unproven at the timeout; ending pages only at the lowest submitted number, and sending no cursor with newer codes, fixed the rest.

Three running copies still starved each other after the tags, in two or three of four phases. They share a device token, and took its session from each other
in every slot. A random backoff after three short sessions ends that (`connection/contention.go`). At first a copy that had held the session for two slots
forgot the contention, and took the session straight back from the next one. Over 240 runs a payment took 13 s at the median but 1,809 s at worst, and the test failed in about
one suite run of 16. A contending copy now waits after its own turn too: 49 s at the median and 249 s at worst.

## A slow store

With 160 ms commits the p99 was 99 s, since every packet with a new transaction missed its 80 ms.

| attempt | result |
|---|---|
| Sign in the second before the packet, in the commit of `Pay` | p99 22.7 s on real sockets, and 115 s for a sender of 3 payments a second: a commit still held the mutex when the packet was due. |
| Build the whole request three commit times early, and hand it over without the wallet's mutex (chosen) | p99 13.1 s on real sockets (one run, 369 payments), and no late request at 3 payments a second in simulated time. The cut-off for a slot is 0.5 s earlier. |

## Size

The wallet did not shrink, as the design had estimated. Its half of `client` had 4,885 lines, and `client` and `orderbook` now have 5,795; the
ledger's records add 380. Fences, stamps and screening went. Parts, limits, the conversion of old records (178), cancel and history codes, and the new
API, spreading and staging (332) came, and the history scan stayed, because only it gives an old transaction's reason and receipt.

## What remains

No ledger with bounded memory recognises an order that is entered anew long after it executed. A replaced key changes the tags; tags
without a secret would let validators test guesses of idempotency keys. A code of an earlier release that another copy still holds has no tag.

The [review](format-3-review-money.md) tightened the limit.
