# Review of the outcome tree, the packed request and the blinded onion

The reviewer was a language model that wrote none of the code. It read each design and then its code, once, and tested its suspicions
with unit tests. No cryptographer has seen any of this.

## Found

| | finding | evidence | result |
|---|---|---|---|
| 1 | From 262,145 leaves on, the two lowest siblings of a path were not salted. An owner who read its own balance saw in which block the next account paid or was paid. | 64 B of the path were equal in two blocks | The groups are removed |
| 2 | An arrival was added to the balance twice if its reading did not finish, as after a raised `HistoryLimit`. | 1,000,204 in place of 1,000,104 | Fixed by the height up to which the amount has the arrivals |
| 3 | A sealed balance of an older block erased an arrival, and the next arrival was added to that. | 1,000,002 in place of 1,000,102 | The same rule |
| 4 | A sealed balance of an older block could undo the subtraction of a later payment that had none. | Reading only | The proof must have the latest proven sent count, like a statement |
| 5 | An item's position is exact. Someone who pays from the accounts on both sides of another learns whether that one has an item in the block. | Reading only | A limit |
| 6 | Arrivals ended a balance request, although they prove nothing about the sent chain. | 1,000,100 in place of 995,100 after a carried code | Arrivals advance the balance only without an open code, and for 60 blocks after a statement. A copy's payment could be missing from it for that long, until [items got the sent count](seller-backlog.md#rules) |
| 7 | A guard dealt a query into one of the largest groups of layers that share an answer, so the relaying exit knew that the others were cover. | 3,000 of 3,000 trials, in place of a third | A query takes a random position |

The argument for 128 bits is about forgery, and the groups of finding 1 did not weaken it. The salt had a second function that the
argument does not need: it makes every sibling differ from block to block. Findings 2 to 4 and 6 have one cause: a balance that is derived
needs a position in both hash chains, and every source must be compared with both.

## Checked without a finding

| subject | what holds | how |
|---|---|---|
| Forgery | The three kinds of position are disjoint, the root node binds the shape, and an item's preimage is prefix-free. The salt fixes all items, also the sealed balances and the choice of those left out. | Reading |
| Unproven fields | Hints reach the book only after they lead to the accumulator's node. An item never proves that a code is void by its absence. | Reading |
| Staleness | The count, the accumulator, the balance and the arrivals of an item are those of the height that it names, also from a pending block. | 80 random blocks against recorded states |
| Determinism | A validator that executes an abandoned candidate before each block, and restarts from snapshots, has the same roots. | The same test |
| A copy | Both forms prove the sent count. The form with the node falls back to a scan if the wallet's entries do not lead to it. | Reading |
| Two parts | A second part of another height fails the root. A stored first part checks only orders that preceded it. | Reading |
| Bad input | No panic, and no accepted false item. | Fuzzing for 45 s each: 264,000 answers, 240,000 requests, 73,000 signed queries with selectors |
| Unpack failure | An exit that hands off the transaction and reports a failure causes a cancel under the same number. Each row is paid once and gets its outcome. Such an exit can make the rest of that list travel with its amounts. | A test with 400 and 5,000 accounts |
| Filled amounts | Only the payer's signature completes a transaction, at two verifications or fewer. | Reading |
| Series, sorted lists, sections | An ID depends on its key alone, offsets do not depend on the order of rows, and a reference is bounded. | Reading |
| Onion | The key schedule hashes the ephemeral key's encoding, so a re-encoded key is not authentic. A point of small order is refused. The inner key depends on a secret of the middle. | Reading, and the existing tests |
| Phone link | The nonce is the whole counter, and each payload's length is checked before use. An acknowledgement's 8 B tag covers its counter, under a key for each direction. | Reading |
| Cohorts | Both layers authenticate the label, its range is checked on decoding, and a group fails over as a whole. | Reading |
| Blind signatures | The input is below the modulus, the arithmetic is `bigmod`'s, and a faulty result is withheld. | Reading, and the existing tests |

One suspicion was wrong. A sealed balance has no tag, so a stale view key would open it to a random number. But a replaced key never returns,
office transactions come first in a block, and the wallet computes the height of a rotation. The test could not produce the state.

## Not checked

- The privacy figures of cohorts, and what a repeat request shows to an observer of the radio.
- The constant time of `bigmod`, by measurement.
- The order records, the large snapshots and the office's new formats.
- Any run on a real network, and the wallet with a real tree of 16 or 17 levels.
- The phone's side of the guard relay, and the wallet's side of a busy seller's arrivals. The validator's side of both was read once.
