# Dropping replies to make one phone move

## Problem

A phone leaves its entry after a number of consecutive packets without a reply, real or cover alike. The number was 6. The rule
does not look at the contents, so it seemed safe. But an exit does see the contents, and chooses which replies go missing.

1. Malicious exits and middles learn the account's entry. With 30% of them that takes about 3 transactions.
2. A malicious exit sees a payment of the account and drops it. Its phone now has one loss more than the others.
3. Malicious middles drop that entry's packets for the next 5 slots. An idle phone loses each with probability 0.51. The account's
   phone is resending, so exits drop its packets too: 0.66.
4. A phone that reaches the limit connects to another entry, which shows on its link.

I found it by reading the failover code for anything that an exit can influence.

## Measured

Simulated, 750 phones per entry, 40 accounts, 1,000 transactions. The attack was not run on real validators.

| limit | malicious mixes | anonymity set | top-1 |
|---|---|---|---|
| 6 | 10% | 618 | 5% |
| 6 | 30% | 1 | 100%; half of the accounts after 150 transactions |
| 12 | 30% | 15 | 31% |
| 18 | 30% | 539 | 4% |
| **30** | 30% | 724 | 0% |
| no attack | 30% | 728 | 0% |

## Choice

The limit is 30. The cost is that an entry which acknowledges frames and discards them keeps a phone for about five minutes and not
one. Dead and partitioned entries are detected in other ways.

Counting only cover packets was rejected: a phone with an unconfirmed payment sends no payload cover, so it would be the one that
stays. Counting only loops was rejected because the entry can tell loops from payload and could pass just those.

The attack is noisy, since the entry's own loops fail through the same middles. That raises a metric and does not stop it.

# Format 3: no limit is safe

## Problem

The limit of 30 made the attack rare, not impossible. Anyone who can make all of an entry's packets fail, as one token could, completes the
count for every phone, and the payer, whom an exit has put one loss ahead, leaves one slot before the others. Any threshold on packets
that may be real has such an edge.

## Options

| option | result |
|---|---|
| Count in aligned windows, or draw the limit at random | The edge moves or blurs. The payer still leaves first more often. |
| The middle authenticates what it returns, and the phone counts only that | Free, and fast. But a middle learns from a colluding exit which packet to mark. |
| Secret slots in which the packet is always cover | Exact. One slot in 23 would cost 4% of the payments 10 s. |
| Sample the packets that happen to be cover | The sample's slots depend on the payments. |
| **A second packet that is always cover, in random order** | Exact. 0.02 MB an hour on 4G and 3G, and 0.06 on 2G. |

The entry sees which slots have a probe, but not which packet it is. To keep the phone it must deliver both, so payments pass at least
that often, about as before. I could not find a design that is exact, free and measures every slot, and I believe that there is none: whoever sees that
a packet is real can decide its fate.

Most sick entries need no probe. The slot frame already says whether the entry forwarded a packet, and no exit can influence that.
Three such frames in a row now move the phone, which took 30 slots before.

`TestOneDroppedPaymentDoesNotChangeWhenItsPhoneFailsOver` gives a payer and an idle phone the same jitter, and compares every datagram until both have moved.
`route.MaxConsecutiveLosses` was last in f4269c2; the audit keeps it as a control.
