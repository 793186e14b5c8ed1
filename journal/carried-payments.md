# Carrying a payment on another phone

## Problem

A ledger reader with the phones' online times names the phones of most accounts. A payment in a shop need not touch the payer's phone:
the seller's can carry it. The buyer is then offline, so it cannot know which of its codes were submitted.

## Sequence numbers

| rule | a code that is never submitted | two codes submitted out of order | state per account |
|---|---|---|---|
| consecutive, as before | blocks all later payments | the later one waits | none |
| a higher number voids the lower ones | harmless | the earlier seller is not paid | none |
| random nonces with an expiry | harmless | harmless | grows with payments, and needs a time in the transaction |
| a window of 64 (chosen) | harmless | harmless | 16 B |

The window also removed the gaps behind the collapse after a halt. It has three costs. A list's later packet can overtake a lost one.
An older copy of a wallet no longer necessarily collides with the later one ([wallet-state.md](wallet-state.md)). And one payer cannot
have more than 64 codes in flight, which only a benchmark attempts. Jumps are limited to 4,096, or a thief could exhaust an account's
numbers before its key is replaced.

## Binding a code to a sale

A field for the sale's ID would cost 16 B a payment, nearly half of one in a block, and every direct payment would need a dummy. The
seller could instead require that the payment executed after the request, but a buyer could then show one code for two open sales.
The signature's nonce point commits to the ID at no cost (sign-to-contract, as proposed for libsecp256k1 in its pull request 589). The
commitment is also an input of the untweaked nonce; otherwise two signatures for two sales would have nonces with a known difference.

## One account per packet

A packet with two accounts would show the exit that one is carried, and two paths do not fit one answer once the tree has more than
about 2^14 leaves. So a carrier serves one payer per slot, longest wait first. Measured with 12 validators and 2,000 phones on one
loaded machine, at 0.5 payments per phone and slot, one run each:

| | p50 | p99 |
|---|---|---|
| all direct | 8.0 s | 13.1 s |
| 90% carried, each by a random phone | 10.4 s | 39.1 s |

The tests check that both give the exit equal requests. To separate the queue from the rest, a later run (2,000 phones that stay online, 0.41 payments per
phone and slot, 90% carried) grouped the payments by how many other accounts were waiting on the sending phone when they were offered:

| waiting ahead | share | carried p50 / p99 | direct p50 / p99 |
|---|---|---|---|
| 0 | 65% | 8.1 / 13.4 s | 8.1 / 13.2 s |
| 1 | 27% | 14.8 / 22.0 s | 15.0 / 21.8 s |
| 2 | 7% | 23.7 / 30.2 s | 23.9 / 38.0 s |
| all | | 10.5 / 35.6 s | 10.0 / 32.2 s |
| all, at 0.05 payments per phone and slot | | 8.2 / 16.3 s | 8.2 / 15.8 s |

So the tail is the benchmark's load: it gives every phone a buyer each 27 s, at Poisson times, who does not wait for the previous one's receipt. Offline carriers play
no part, since a carrier stays online. On the client's harness, a seller who takes the next code only after the outcome had 9.2 / 14.7 s, the same as direct payments.

Three delays were real, and are fixed:

| cause | p99 with nobody waiting ahead |
|---|---|
| Codes of one slot left in the order of their account numbers | 32.9 s, in a run with a 4 s stall |
| The seller's own later payment went first | 20.3 s |
| (neither) | 13.4 s |

The third was the seller's own account check, which took the first two packets after an `Open` and now takes every other one.

One buyer per slot remains. Removing it would take several proofs per answer, about 850 B for three, and an exit would see two accounts in a packet. A further
packet would make the phone's traffic depend on its sales.

## What is repeated

A packet repeats what the previous one first carried, if no other account is waiting. Dropping that was considered, since exits upload
what they receive. But the repeat is what makes a lost packet cost one slot, and an exit drops an executed transaction before the
hand-off. The wasteful repeats were those during a halt: 39 requests in a halt of 40 slots, each at another exit. A phone now stops
after three slots without a header, which left at most 5, and sends its queue as one transaction afterwards. The decision lags by a
packet, because a header arrives with a reply.

## Not solved

- A code that left the window is void, and the buyer can prove it, but the seller only sees no proof. Showing it would mean paging
  through the payer's earlier transactions.
- A carrier can keep submitting a code and watch the payer's transaction count.
- The reply to a carried balance query may be for a block that is then not saved. The owner's check fails, and the code must be carried again.
