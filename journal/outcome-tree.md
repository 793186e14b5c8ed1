# A confirmation in 304 B: the outcome tree

## Problem

A reply took 496 B of the 1,750 B that a phone spends on a slot, and it crosses three uplinks after the block. Its size came from the
account tree: 21 levels at two million accounts are 336 B, before the leaf and the entry. The salt of that tree changes with every block, so
the tree was also rebuilt in full before each prevote.

## Design

An answer has 304 B. It is one of five things, and the exit takes the first that fits.

| answer | proves | needs |
|---|---|---|
| account proof, whole | all that it proved before | a network of a few hundred accounts |
| outcome proof | a sent entry, its index, and the account's sent count and accumulator after that block | a leaf in one of the last 4 blocks |
| arrival proof | the received entries after a position that the wallet knows | the same |
| account proof, first part | with the second part, all that it proved before | |
| second part | the top 18 siblings of the account's path, at one of the last 12 heights | |

### The tree

Each block has an **outcome tree** of *items*. An item is two adjacent leaves, a digest and an accumulator.

    sent item     = H(1 ‖ account ‖ index ‖ later count ‖ sequence number ‖ entry digest),  sent accumulator after the block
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

A path of 24 siblings does not fit one answer. The first part is the old answer without the top 18 siblings. Validators keep those levels for
12 heights, which is 1 MB each, and need no old account. A repeated query asks for the second part of the previous height without waiting for
the first, so a balance takes two slots and invariant 2 holds. If the heights do not match or the second part is lost, a later request
names the height. A submission asks only in that way, since a mark on each resend would show an exit that the first packet was dropped. So an
outcome that has no item, weeks later or beyond 114,688 transactions, takes three slots.

### Arrivals

A seller's query holds the received count that it has read. The answer has the later entries and the path, and the wallet computes both leaves.
It is not encrypted for the account, because only the phone that owns the account sends that query and the onion protects the reply. The query is
signed together with a height, rounded down to a multiple of 64, and gets an arrival proof only for 192 blocks from there. A former validator who
logged it gains less than from the view keys that it holds.

### The balance after a payment

An outcome proof has no private half. The wallet subtracts the confirmed rows from its last proven balance, as it did before in large networks.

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

A carrier sees what it saw before, less the private digest: the outcome, the count and the accumulator. The item's position shows roughly how many
transactions of lower accounts the block has. Siblings are salted hashes of digests that hold a transaction's ID or an accumulator. A second part is given
only to a request that would get the first, since a bottom sibling would let a former carrier test whether an account has changed. Whether an answer has
two parts depends only on sizes that hold for any balance.
