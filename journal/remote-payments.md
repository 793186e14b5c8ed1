# Hiding the payer of a remote payment

A payment in person can be carried by the seller's phone. A remote one leaves from the payer's phone, and a ledger reader who sees when phones are online intersects those times. This compares the known cures in simulation. None is built.

## Model

`go run ./internal/lab/audit/remote`: 6,000 phones, online 60% of the time, with exponential offline periods of 2 h. An account pays once a day at a random time: 40% to a recipient that nobody else pays, 20% to one with 5 payers, 10% to one with 100, and the rest to recipients that do not recur. The adversary sees every phone's online periods, reads the ledger and knows the model. 200 accounts are attacked, so a figure near 50% has a standard error of 3.5 points.

With pockets the sender is hidden, and the ledger shows the recipient and when the pocket was opened. The adversary then names one payer for each recurring recipient. It learns "this phone pays that person", and no account or balance.

## Results

Share of accounts whose phone is a first guess:

| design | 10 payments | 40 | 100 | cost |
|---|---|---|---|---|
| Today: a payment made offline leaves on reconnecting | 97.5% | 100% | 100% | |
| The phone waits a random 6 h of online time | 2.5% | 100% | 100% | Hours of latency |
| The exit waits a random 1 h | 9.5% | 92.5% | 100% | Hours of latency, and durable queues at exits |
| The exit waits a random 6 h | 0% | 2.5% | 7.5% | The same |
| The same, but 10% of the exits tell the arrival time | 18% | 70% | 98.5% | |
| Both wait 6 h, and 10% of the exits tell | 0.5% | 2.5% | 41.5% | Half a day of latency |
| Pockets | 91% | 100% | 100% | Seconds of proving on a phone, and a trusted setup |
| Pockets, and the phone waits | 1.8% | 98.3% | 100% | Both |

## What this shows

- **The reconnection is the largest leak.** Being online says little: it halves the candidates every 1.4 payments. But 40% of the payments leave in the one slot in 1,800 in which their phone reconnects, and two of those identify it.
- **A delay on the phone removes only that leak.** The phone must still be online when it sends, so 40 payments identify it.
- **A delay in the network works only if it is longer than the offline periods, and only against honest exits.** A tenth of the exits undoes it, unless the phone delays too.
- **Pockets do not help anyone who pays one person regularly.** The recipient takes the place of the account, and the pocket's opening adds a second online time to each payment. They would need a fresh recipient address for each payment.

The only combination that holds for 40 payments against a tenth of the exits costs half a day of latency. Pockets are the most expensive option and among the weakest on this graph, so neither is worth building now. The cheapest real gain is to spread the payments that were queued offline over later online time: with 90% carried it takes the first guess from 23% to under 0.1% after 40 payments ([carried-privacy.md](carried-privacy.md)).

Phones here have no daily habits, amounts are ignored, and so is the adversary's prior knowledge of who pays whom. Each of these would help the adversary.
