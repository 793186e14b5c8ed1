# A confirmation in 304 B: the outcome tree

## Problem

A reply took 496 B of the 1,750 B that a phone spends on a slot, and it crosses three uplinks after the block. Its size came from the
account tree: 21 levels at two million accounts are 336 B, before the leaf and the entry. The salt of that tree changes with every block, so
the tree was also rebuilt in full before each prevote.

## Design

An answer has 304 B. It is one of five things, and the exit takes the first that fits.

| answer | proves | needs |
|---|---|---|
| account proof, whole | all that it proved before | a network of a few dozen accounts |
| outcome proof | a sent entry, its index, and the account's sent count and accumulator after that block | a leaf in one of the last 4 blocks |
| arrival proof | the received entries after a position that the wallet knows | the same |
| account proof, first part | with the second part, all that it proved before | |
| second part | all but the six lowest siblings of the account's path, at a recent height | |

### The tree

Each block has an **outcome tree** of *items*. An item is two adjacent leaves, a digest and an accumulator.

    sent item     = H(1 ‖ account ‖ index ‖ later count ‖ sequence number ‖ entry digest ‖ sealed balance),  sent accumulator after the block
    received item = H(2 ‖ account ‖ received count),                                        received accumulator after the block

There is a sent item for each transaction, and a received item for each account that a single payment has credited. *Later count* is the
number of the account's entries that follow in the block, so the item fixes the sent count. The nodes are those of the account tree: 16 B,
under the same salt, at positions of their own.

The header does not change. The account tree's root node takes the place of the rightmost subtree, 1 to 3 levels below the top. It costs
the items an eighth of their room, and no level. With 17 levels there are 114,688 items. Sent items come first, and a block with more
leaves out the excess. A block without items has the root of format 4.

| items | levels | answer |
|---|---|---|
| up to 8,192 | up to 14 | |
| 24,576 | 15 | |
| 57,344 (the design point has about 40,000) | 16 | with the accumulator before the first entry |
| 114,688 (10,000 payments a second) | 17 | with the 16 B node of the accumulator's leaf in its place |

### The two forms of an outcome proof

The page ends with the item's entry. If there is room, it starts with the 32 B accumulator, and every reader verifies the whole page as
before. Otherwise the proof has the sibling leaf's node. A carrier then verifies the last entry alone. The owner extends its stored
checkpoint with its own entries, as it already does for lost replies, and compares the result with that node. It thus proves the same
accumulator without receiving it. If that fails, an entry is unknown: the wallet has the entry, its index and the sent count, which is enough
to stop a replaced wallet, and reads the rest by queries.

### A lost reply

An earlier design rejected this tree, because a lost reply and a new payment would need two paths. They need one: the newest item's
accumulator covers all earlier entries. A resend alone is answered from the tree of its own block, against that block's header, which every
phone receives. The exit then says whether the account has later entries, and the wallet does not take such a proof for a current one.

### Two parts

A path of 24 siblings does not fit one answer. The first part is the old answer with only the six lowest siblings. Validators keep the levels above
those in 33 MB, and need no old account. A repeated query asks for the second part of the previous height without waiting for
the first, so a balance takes two slots and invariant 2 holds. If the heights do not match or the second part is lost, a later request
names the height. A submission asks only in that way, since a mark on each resend would show an exit that the first packet was dropped. So an
outcome that has no item, weeks later or beyond 114,688 transactions, takes three slots.

### Arrivals

A seller's query holds the received count that it has read. The answer has the later entries and the path, and the wallet computes both leaves.
It is not encrypted for the account, because only the phone that owns the account sends that query and the onion protects the reply. The query is
signed together with a height, rounded down to a multiple of 64, and gets an arrival proof only for 192 blocks from there. A former validator who
logged it gains less than from the view keys that it holds.

### The balance after a payment

An outcome proof has no private half. Up to 15 levels, an item holds the balance in 8 B, under a key stream from the view key and the salt. It has no tag,
so the wallet opens it only with a key that a statement has proven since the last rotation. In a deeper tree, or without such a key, the wallet subtracts the
confirmed rows, as it did before in large networks. At 16 levels the 8 B would displace the accumulator, with which a carrier verifies several codes at once.

## Security

`N(position, x)` is the first 16 B of `H(salt ‖ position ‖ x)`, with SHA-256 as a random function.

1. The salt is a hash of the leaf digests of all changed accounts. Those hold both accumulators, which hold every entry. So the salt fixes
   every item, and also which items are left out, since that depends only on the salt. Nobody knows the salt before the inputs of all nodes are
   fixed, and a collision search (2^64) is useless as before.
2. The three kinds of node have disjoint positions: below 2^22 in the account tree, 0 for its root node, and 2^23 plus the heap position in the outcome
   tree. The root node's input includes its depth in the outcome tree. One evaluation of `N` can therefore match only one real value.
3. A false path starts outside the real tree and ends in the real root. Where it joins, it has a second preimage of one given value: 2^128 work.
4. A proof does not state the tree's depth. Claiming an inner node as a leaf needs a SHA-256 preimage of its two children, since every leaf's input is
   a hash that the verifier computes. Claiming a leaf or an empty subtree as an inner node needs a preimage of half of its input under `N`, at one given position.
5. An item's digest is at an even position and its accumulator at the next. The digest names the account, the chain and the count, so the accumulator
   cannot be taken from another item. Digests of the two kinds differ in their first byte.
6. The owner's search tries at most 4,096 accumulators against the node. Each is one more evaluation of `N` for the forger.
7. An item is true of the state at each height that has this root, because a block that changes any leaf has a new tree.

A carrier sees what it saw before, less the private digest: the outcome, the count and the accumulator. The item's position shows exactly how many
transactions of lower accounts the block has. Siblings are salted hashes of digests that hold a transaction's ID or an accumulator. A second part is given
only to a request that would get the first, since a bottom sibling would let a former carrier test whether an account has changed. Whether an answer has
two parts depends only on sizes that hold for any balance.

## Both sides

The other side is the 480 B answer of 77312f48. Each figure is one run of both builds on three shared cores of a machine with a load of 70 to 120, so only the
bytes are exact. Every record passed its check.

| | 480 B | 304 B |
|---|---|---|
| `hot-senders.toml`: MB an hour; p99 | 0.486; 22.6 s | 0.404; 13.8 s |
| `sellers.toml`: MB an hour; seller's median wait | 0.455; 39.9 s | 0.394; 0.1 s while it pays nothing itself, 10 s overall |
| `lists.toml`: MB an hour; p99 of rows | 0.478; 53.8 s | 0.432; 79.3 s |
| a balance; the first find, at two million accounts | 1 slot; 3, since the view key came alone | 2; 2 |
| a page of sent; of received single payments | 9; 28 | 5; 16 |
| entries received beside a statement, at 60,000; two million accounts | | 4; 2 or more |
| an outcome after four blocks | 1 slot | 3 |
| exits that see a query when the entry withholds 96% of the replies | 1.7 | 1.9, and 1.1 with the guard relay |

The two p99 of `hot-senders.toml` differ by the machine's load, and not by the answer. The lists are slower because the benchmark's phones had never asked for their
balance. Their first confirmation used to bring the view key and the balance, which lets a wallet sort a list and pack 53 rows for 41. The seller's figures precede the
[guard relay](query-routes.md), whose answers are one block older.

The smaller answer was chosen: every phone pays for the bytes in every slot, and a balance is rare.

| size | why not |
|---|---|
| 288 B | 16 levels hold 57,344 items, so half of a million phones' payments would take three slots |
| 320 B | 18 levels would give every seller an item at 100,000 payments. At 304 B, 14,688 credited accounts have one then, and the others need a statement |
| 284 B, with the salt taken from the header's extension hash | It frees the 4 B of salt and a level, since the root then holds two nodes. But the tree would have to wait for the proposer, round and actions, and a snapshot would need them too |
| A second root in the header | 32 B in every beacon |
| Coded shares of a pinned height | A lost first part would cost one slot in place of two, but exits would keep old accounts and whole old trees |

## The account tree stays on the critical path

`BenchmarkTrees` times everything after a block's last chunk, on one core with AVX-512. These are the fastest of eight executions, in three alternating runs, in ms.

| accounts; payments | before | unsalted groups (3cd9da6b) | now |
|---|---|---|---|
| 60,000; 30,000 | 4.0, 4.0, 6.0 | | 8.9, 9.0, 9.2 |
| 2,000,000; 1 | 77, 77, 127 | 27, 30, 32 | 80, 80, 81 |
| 2,000,000; 100,000 | 85, 86, 86 | 100, 102, 110, on a busier machine where the first column took 123, 142, 160 | 105, 106, 144 |

The rebuild takes 0.04 µs a leaf here and 0.14 µs without AVX-512, not the 0.24 µs that was feared. It is at the hash kernel's speed, and the items add 0.15 to 0.2 µs each.

Groups of four leaves with unsalted 32 B nodes made a quarter of the work remain. They were landed and removed: an unsalted sibling stays equal until its account
changes, so any owner saw when the next account paid. Every incremental tree has that leak, since it is incremental by keeping siblings. What remains is to prove the state one
block late, built between blocks. That was not built: statements, the office's reads and snapshots would all need the previous state beside the current one, for 80 ms
of an 18.5 s target. The two lowest levels are no longer stored, which cuts the tree's memory from 96 to 48 B an account.

## Wrong guesses

| guess | what happened | rule |
|---|---|---|
| Twelve heights of second parts are enough | Sessions of one packet never got a balance, and a list never left | Tops are kept by bytes, and a first part is stored |
| A second part may take a packet from payments | The p99 of paying sellers rose from 18 to 23 s | Only a carried request does |
| Two replies cost the guard nothing | A withholding entry showed a query to 5.9 exits | A guard that has sent a part stays for four replies to cover |
| One arrival proof is enough | A seller with more unread entries than fit fell back to pages, and stayed 11 to 15 slots behind | Earlier blocks' items prove the backlog in pieces, in every other packet: 5 slots at worst in the same test |
| The resend's own block is the best proof | A stale copy missed the later entries | The newest item that reaches back to it comes first |
| Arrivals can end a balance request | They prove nothing of the sent chain, so a carried code or a copy made the balance too high | They do so only without open codes, and for 60 blocks after a statement |
| A confirmation without a window explains enough | An open code hid a copy's entry, and a takeover never ended | An unexplained entry starts a scan, unless more than four codes are open |

On `sellers.toml` with seed 2, 61 of 1,386 payments were still unseen at the end, against 1 of 1,374 with 480 B. All but 3 went to sellers who were also paying. One reply a slot
holds a confirmation or about eight arrivals there, and a backlog beyond four blocks is read at 16 entries in two slots.

## Changed tests

| tests | change |
|---|---|
| Those of `client` that count the slots of a first balance, or expect it in a first confirmation | They run with 15 accounts, where one answer still holds it. `large_network_test.go` counts the slots with 5,000 |
| `TestPagesOfAnOldCodeEndItsBackoff`, `TestExpiredCodeIsProvenVoid`, three of `resume_test.go`, the aged random test's seller, `TestCarriedQueryGivesANewBalanceAfterAnUnfinishedOne`, `TestCarriersOfOnePayerAllGetTheirPagesFromOneRead` | Their limits or counts follow the page's size |
| `TestPollingForIncomingPaymentsAsksForPagesOnlyAfterAChange` | It now expects no page query at all |
| `TestAnswersFitAtTheLargestAccountCount` | `TestBothPartsFitAtTheLargestAccountCount` |

The wallet model with 5,000 accounts also found an older gap, in its 392nd case. A restored wallet entered a list again, 400 entries after its start. The next wallet took that part
for the start, and accepted an edited file as a new list without asking. A part that the ledger answers from an earlier entry no longer counts as a start, and a reading
that ends without one is incomplete. A repeat that shares no row with the earlier entries still looks like a start.
