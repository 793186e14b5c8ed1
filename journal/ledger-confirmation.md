# Confirming transactions in one reply

This is the design of format 1. [salted-account-tree.md](salted-account-tree.md) replaces its tree and answer; the hash chains,
the pages and the owner's inference remain.

## Problem

A reply has 836 B for the answer. At 1,048,576 accounts the Merkle path takes 640 B, and sealing to the account's key takes
48 B. That leaves 148 B for the leaf and for the outcomes of everything that a phone has outstanding: a dozen or more
transactions, perhaps weeks old. Validator memory must not grow with history. These are byte counts from the formats, known
before any code ran.

## Options

Only the last option was built. The figures of the others are arithmetic.

| option | answer | exit's cost | verdict |
|---|---|---|---|
| List each entry (ID, outcome) after a base accumulator | 32 B + 33 B each: none fits beside the leaf at 2^20 accounts | a history lookup for every confirmation | too large |
| Short ID fingerprints, completed by the phone | about 3 B each | the same lookup, so a cache of recent blocks and a disk path behind it | two paths for the common case |
| 16 B IDs and accumulators | half the size | the same | a payer finds a collision in 2^64 steps and forges a receipt |
| The phone keeps a checkpoint; the leaf records the last rejection | 0 B per confirmed transaction, 3 B per rejected single payment | none unless there is a rejection | chosen |

The phone already knows its transactions' IDs, and nearly every outcome is "confirmed". It extends its stored checkpoint with
its own IDs and compares the result with the accumulator in the leaf. The leaf's `RejectionEnd` tells the exit, without any
lookup, whether that can succeed. The sent chain therefore must not hash heights, which the phone does not know.

Tests confirm 100 transactions from 100 blocks with one answer and no block read. An answer at 2^20 accounts, with a 15-digit
balance and 2 million entries per chain, holds 12 rejections; at 2^21 accounts it holds 3, so that is the account limit.

The cost falls on rare cases. If another phone with the same key took a sequence number, the comparison fails without saying
where, and the phone needs at least one more round trip for a page with full IDs. The same happens if rejections do not fit.

## How often to store an accumulator

Pages go backwards from a verified position, so only the first needs a Merkle path and each is verified when it arrives.
(Forward paging from the phone's checkpoint needs no stored accumulators, but nothing is verified until the last page, and one
dishonest exit invalidates all of them.) A page needs the accumulator before its first entry. A hash chain cannot be inverted,
so that comes from disk: a stored accumulator, and hashing forward from it.

Measured on the 13th block of 30,000 payments between 60,000 accounts (Zipf 0.3 senders, 1.1 recipients; body 2,469,808 B):

| accumulator stored | results | share of the body | extra block reads per page, at most |
|---|---|---|---|
| in every link | 990,400 B | 40% | 0 |
| every 4 entries (chosen) | 379,264 B | 15% | 3 |
| every 16 entries | 115,424 B | 5% | 15 |

The last row understates the steady state, since few accounts had 16 entries yet. Scanning one such block takes 4.4 to 4.8 ms
on a loaded machine, so 15 extra reads are too many for an exit that shares a bound of 96 reads between all phones. Walks that
need the same block share one read: 200 rejections in one block take one.

## Not solved

- An account with thousands of incoming payments per block cannot page them as fast as they arrive. Its balance is still proven.
- A phone cannot ask whether a recipient is frozen without naming it to an exit. It learns that from the payment's outcome.
  Unknown recipients are refused locally, because the root commits to the account count.
- A receipt contains the leaf, and so discloses the balance.
