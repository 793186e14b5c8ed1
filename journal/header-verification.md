# One rule for headers, and what a peer or a carrier can edit

## Headers

A header names the roster *after* its block. Four verifiers each followed roster changes in their own loop, and three of them never
compared the result with the header: receipts and codes, role proofs, and the office's client. The phone compared only the epoch. When
3 validators grow to 10, the honest precommits of those 3 for a block that is never saved are a quorum of the old roster, so a
presenter only had to omit the transition.

| option | verdict |
|---|---|
| Compare the hash in `BlockProof.Verify` | A transition's header names the next roster, so that needs an exception, and the exception is the hole |
| Put the signing roster's hash into the header | 32 B on every beacon, and it does nothing for stored receipts |
| **`RosterChain.VerifyHeader`**: the header names the derived roster, and is the last transition's or is higher | No format change, so it covers old receipts |

Writing the test for all formats found two more forgeries in format 1, whose roster hash lacks the height of the change. The unsaved
header can pose as the transition itself. And an unsaved *proposal* of a shrinking change passes under the new roster. The height
comparison ends the second. The first cannot be decided from a receipt, which holds no actions, so that header needs a quorum of both
rosters. This refuses a true 0.1.0 receipt whose block changed the roster by so much that its signers are no quorum afterwards.

Wrong guess: that a proven header was enough for a snapshot. For a transition's header the rule ignores the presented certificate, and
a validator stored a false one. The simulator found it in 1 of 3,000 seeds (879). Snapshots now check the certificate too.

## Snapshots

Refusing snapshots of formats 1 and 2 from peers would have been the shortest rule. But a validator that lags at the upgrade would
replay every block since, and a chain whose blocks survive only as a snapshot could not upgrade. They are accepted, because one test
edits every byte in all three formats (four bit flips, an insertion and a deletion). It needed two changes: `ReversedTotal` enters a
payout's digest when it is not zero, which leaves every honest digest as it was, and the format byte is compared with the roster. No
root covers that byte, and it selects the next block's conversion.

## Slow sources

A download trusts its first source for the size. Four validators, one faulty, simulated time from the end of a partition to the next block:

| the faulty peer slowly sends | f4269c2 | now |
|---|---|---|
| nothing | | 4.5 s |
| a snapshot of the largest size (8 instants) | 15 min 2 s to 15 min 16 s | 5.8 to 12.0 s |
| a block of 48 MiB (15 instants) | 3 min 18 s to 3 min 32 s | 4.0 to 6.5 s |

The snapshot's bytes counted against the 32 MiB for waiting blocks; now only blocks count. The second row was found by trying the same
attack on the other object kinds. It took three changes: peers that had timed out are asked again, a third of the stake can contradict
a size (three peers did not exist), and a server gives the size for a chunk past the end. The first two alone gained nothing (3 min 21 s
to 3 min 35 s), because honest peers answered "not held" for the chunks that were left.

A proposer likewise kept each handed-off transaction as a slice of its padded message: 50 payments held 13 MB. It now copies them.

## Edited answers

Answers had no tag, since a proof verifies every field. But the wallet parses before it verifies, and its next code shows whether it
asks for the view key again. With that bit a carrier read a balance in 249 edits.

| option | verdict |
|---|---|
| Never react to a failure | The wallet would not recover from a rotated key, and its screen leaks the same bit |
| Poly1305 on both kinds of answer | 16 B, where a confirmation is already cut off in large trees |
| **The nonce is the tag, as in SIV** | Free for a query, whose 16 B nonce was random. 16 B more only beside a sealed key |

A confirmation's nonce already was a keyed hash of the plaintext, but not of its padding or its length. Checking the padding closes the
reported leak and leaves truncation, which finds the balance's length just as well. Putting the length into the key stream does not help,
because a carrier can make the exit truncate by what it submits. So the wallet opens a private half only at a length that fits any
balance: 56 B, where a typical account needs about 47 B.
