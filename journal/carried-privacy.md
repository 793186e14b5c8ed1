# What carried payments hide

## Problem

A ledger reader with the phones' online times was known to name 84% of accounts after 40 payments. The target was at most 2% with 90% of the payments carried, against the best attack.

## The attack

The existing attack gave a phone one of two weights for a block, present or absent. That is wrong in two ways once payments are carried. An absent phone is no longer ruled out. And it ignores the strongest signal: a payment that is made offline leaves in the first packet after the phone reconnects.

The new attack treats an account's payments as a Poisson process. If phone *j* owns the account, the rate in a block is proportional to *c* + (1 − *c*) *x*, where *c* is the carried share and *x* is the time whose offers *j* releases into that block: 1 slot while online, 0 while offline, and the whole gap on reconnecting. The likelihood is conditioned on the number of payments, so the account's rate need not be known. The lag from a reconnection to the block is calibrated from the capture, so a client that releases a slot later does not escape it. Under that model no ranking is better.

As a control it ran on a capture with nothing carried: 99.6% after 40 payments, 91% after 20 and 42% after 10. That capture had the frames of version 0.1.0.

## Results

6,000 phones on real sockets, online 60% of the time, 90% carried, about 2,000 accounts with 40 payments:

| mean online / offline | first guess right | standard error | if carried payments were marked |
|---|---|---|---|
| 60 s / 40 s | 0.5% | 0.15 | 8.5% |
| 600 s / 400 s | 3.3% | 0.4 | 13.7% |

Repeated after the changes of [short-sessions.md](short-sessions.md), the two rows gave 0.2% (7.5% if marked) and 2.8% (12.6%). A pair of runs in which the
machine stalled the phones for three minutes gave 0.2% and 1.5%; the manual does not use it. Another pair lost its
phone workers to that stall, and the audit reported the empty record as "does not identify the phone". It now refuses an incomplete record.

**The target holds for short offline periods and not for long ones.** It does not name a period, and real ones are long. The simulation of 60,000 phones gives 0.1% at 40 s and 23% at an hour. Four of 40 payments are direct, and 1.6 of those were made offline. A reconnection every 2.5 hours is a one-in-900 event, so two coincidences single out a phone.

If the same payments left at a random later online time, the simulation gives under 0.1% after 40 payments and 0.1% after 300. That costs hours of latency on a payment that is already late, and needs no change outside the client. [remote-payments.md](remote-payments.md) compares it with the alternatives.

## Spreading

The wallet now gives each unsent payment a uniform delay, in online time, of at most the outage and at most an hour. Simulated with 60,000 phones,
90% carried, and 2,000 accounts per run:

| mean outage | first guess right after 40 payments | after 300 |
|---|---|---|
| 1 h, sent at once | 23% | 99% |
| 1 h, spread | 0.05% | 1.8% (2.2, 1.9, 1.9 and 1.4% with four seeds); the target was 2% |
| 400 s, spread | 0.05% | 1.6% |

On real sockets with outages of 400 s, the first run after this change still gave 2.8%. The benchmark kept an offline phone's payments and called `Pay`
after the reconnection, so no wallet saw an outage. It now queues each one in the wallet when it is offered. That gives 0.0% of 1,892 accounts after 40
payments, and 0.1% of 5,273 after 30; the target was 1%. Of 22,576 direct payments, 3,984 had no outcome when the run ended, against 2,220 without
spreading. The first run remains a true figure for a user who opens a closed app to pay.

The mean delay is half the outage, at most 30 minutes. In one run of `carried-churn.toml`, 2 of 3,762
payments were still unsigned at the end; their phone had returned from an outage of 153 s.

| choice | reason |
|---|---|
| Outages of up to two minutes delay nothing | A restart must cost one slot, and a gap of 60 s between packets is ordinary under `poisson` (0.25%). |
| The outage counts from the last connected packet, or from `Open` if nothing was queued | Storing that time always would write in every slot of an idle phone. An app that is opened to pay is therefore not delayed. |
| A payment that was signed before the wallet noticed the outage is not delayed | I expected those four slots to explain most of the 1.8%. Without them three seeds give the same mean, 1.7%. What remains is the doubled rate after each outage. |

## Choices in the benchmark

| choice | reason |
|---|---|
| Carriers are drawn from the phones that are online | Drawing from all would force phones online. With this rule the measured online share was 61.5% and 60.1%. |
| Every account pays at the same low rate, for 25 minutes | With a skewed load, the accounts that reach 40 payments do so within a few slots. That is less evidence, and would flatter the result. |
| The carrier is in the payer's worker process | The code and the receipt are handed over in memory. The attack does not use it. |

## What the runs found

- **Busy payers starved their carriers.** With 30 payments of one account in a block, carriers paged back through its history for 30 to 70 s, and some never finished. The ledger now gives a busy payer's recent transactions leaves of their own.
- **A false leak.** Counting carriers as paying phones in the traffic rule gave 4.0 and 4.3 standard errors in two runs with phone crashes. A carrier is chosen for being online, so it sends more than a crashed phone. Without carriers the same record gives 2.4. They now count only where all phones are online.
- **Random carriers queue.** A packet holds one payer's transactions, and each online phone was handed 0.37 codes a slot. The median carried payment took 10.1 s and the p99 34 s. A real seller with a queue of customers is limited to one a slot ([measured](carried-payments.md#one-account-per-packet)).
