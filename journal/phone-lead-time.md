# How early a phone sends

## Problem

Under the slotted schedule a payment waits for the phone's next packet, which leaves one *lead* before the slot
boundary. The lead adds to every payment's latency. A frame that misses the boundary costs its payments 10 s and lets an
observer rule the phone out for every account that paid in that slot, so under 0.05% may miss. The data budget is
1.25 MB an hour, on every link.

2G decides everything. It has 10% of the phones, so the overall p99 is roughly its p90. A 1,088 B frame takes 218 ms to
serialize, the round trip is 0.97 to 1.39 s, and 5.2% of datagrams are lost. Three attempts are needed: two fail 0.27%
of the time.

## Method

`go test ./client -run LinkBudget -v -link-slots=7200` runs the production client, link and mixes on a simulated clock:
86,400 frames for each row, with the constants changed one at a time. A miss is a slot for which the entry forwarded
nothing. Counts near 15 have a standard deviation of about 4. The network has 4 validators; 240 add about 0.02 MB/h.

## Retransmission, on 2G

| option | lead | missed | MB/h |
|---|---|---|---|
| one attempt in the lead | 1.02 s | 5.25% | 1.093 |
| two attempts | 2.14 s | 0.249% | 1.114 |
| three attempts, one timeout each | 3.55 s | 0.023% | 1.115 |
| **three attempts, the first retransmission sent twice** | 2.34 s | 0.013% | 1.143 |
| the same without duplicate acknowledgements | 2.34 s | 0.016% | 1.162 |

Doubling buys the third attempt for 0.2 s and not 1.4 s, at 0.03 MB/h. It makes a lost acknowledgement cost two frames,
so a second 57 B acknowledgement saves bytes above 3% loss: 0.02 MB/h here. Both rely on independent losses, as the link
profiles have. A real radio's bursts would take both copies more often.

## Trimming the 2.34 s

| change, alone | lead | missed | MB/h |
|---|---|---|---|
| timeout of 2.25 deviations, not 3.25 | 2.27 s | 0.007% | 1.177 |
| timeout of 1.5 deviations | 2.22 s | 0.020% | 1.247 |
| 70 ms less margin | 2.27 s | 0.023% | 1.141 |
| 140 ms less margin | 2.20 s | 0.044% | 1.142 |
| **chosen: 2 deviations and 65 ms less margin** | 2.19 s | 0.021% and 0.015% in two runs | 1.197 |

The timeout spends data and the margin spends anonymity, so each is taken part of the way. The margin is cheap at first
because the entry accepts a frame until its first mix delay has passed. The phone knows that delay, and must not use it:
a send time or a last retransmission that followed it would show the delay to an observer.

On real sockets, 3,000 phones all on 2G had a median lead of 2.22 s, 1.19 MB/h and a p99 of 18.3 s, with the commit 3.0 s
into the slot. The entries dropped none of 68,097 frames as late; the phones counted 42 whose acknowledgement was late or missing.

That run also tried preparing the contents 50 ms before the send, not 80 ms. At a load average of about 110, 60 packets left
without their contents, among 30,000 payments. Each costs a slot, which outweighs 30 ms, so it is 80 ms again. At 80 ms and a load
average of about 50, none of 886,000 did.

## A floor for fast links

The formula gave 4G 0.35 s and 3G 0.78 s, with under 0.01% late on a simulated clock. I guessed that was finished. With
60,000 phones and 240 validators on one overloaded machine 0.25% were late, because a stall of a few hundred milliseconds
consumes the whole lead, and 24,000 phones sent in the same 100 ms.

Fast links finish over a second ahead of 2G, so their lead is free until it reaches the overall tail. Each client now
draws a floor from 0.8 to 1.3 s. Together with the estimator of [phone-stalls.md](phone-stalls.md), a run at that size
had 48 late of 886,000 frames (0.005%, load average 41 to 53); I did not separate the two changes. In that run the p99 was
18.7 s for 4G, 18.6 s for 3G, 20.7 s for 2G and 19.5 s overall, with the commit 5.0 s into the slot. The cost is the
median: 4G payments take 0.7 s longer.

## Not built

- Erasure-coding the frame (12 fragments, any 8) needs no retransmission. On paper the 2G lead is 1.1 s, but the phone uses
  about 1.55 MB/h. The mean over all phones would stay within the budget, and the users with the dearest data would not.
- Splitting the frame in halves shortens the doubled retransmission by about 0.2 s on paper. It doubles the misses and costs
  0.06 MB/h, and the two trims above had already spent both budgets.

## Clock

The phone does not estimate a clock offset and a one-way delay separately, which would need a symmetric path; 2G's is
0.2 s slower up than down. Each acknowledgement carries the arrival time, and the phone predicts arrivals from its own send
times. Every datagram has its own counter, so a retransmitted frame still gives an unambiguous sample.

# Format 2: coding the frame on 2G

With a 527 B frame the first option under "Not built" fits the 2G budget of 0.9 MB an hour. Rows marked * are on paper; the
others are 43,200 frames of `TestLinkBudget`.

| 2G | lead | missed, independent loss | MB/h |
|---|---|---|---|
| doubled retransmission (before) | 2.19 s | 0.015% | 1.20 |
| two copies at once * | 0.8 s | 0.28% | 0.78 |
| three copies * | 0.9 s | 0.014% | 1.0 |
| any 2 of 4 shards * | 0.8 s | 0.058% | 0.80 |
| **any 3 of 6 shards** | 0.85 s | 0.002% (0.01% on paper) | 0.83 |

My first choice was two copies, because 0.028% over all phones is inside the limit of 0.05%. The audit showed that the limit
is far too loose: a further 0.01% of missed frames on all links takes the anonymity set after 1,000 payments from 58,000 to
50,500, since each miss rules a phone out for good.

Faster links keep retransmission. Coding would take 3G from 0.53 to 0.8 MB/h to save 0.4 s.

## Bursts undo it

With `loss_burst_ms = 150`, all six shards leave within 280 ms and often fall in one burst: 2G then misses 2.45% of its frames,
and the audit identifies every 2G account. Spreading the shards would cost every phone the time that coding saved. So the phone
finds out. The entry's slot frame says whether it forwarded a packet, and after the second miss the phone adds one timeout
to its lead, for four times as long after each further miss.

| bursts of 150 ms | mean lead | missed |
|---|---|---|
| 4G | 0.59 s | 0.06% |
| 3G | 0.83 s | 0.09% |
| 2G, with the extension | 2.05 s | 0.19% |

The first version extended after one miss. `TestStalledEntryCostsOneSlotAndNoHandshake` failed, rightly: one stall of an entry
would have slowed all of its phones for half an hour. The floor then rose from 0.45–0.70 s to 0.62–0.74 s, which gives 4G a
third independent attempt and does not move the p99, since 3G needs 0.74 s anyway.

Bursts still miss the limit of 0.05%, on every link. Meeting it needs a further timeout in everybody's lead, about 0.45 s of the p99.

## Forwarding late frames: not kept

An entry drops a frame that arrives after its own departure time. At bf230f1 it forwarded any frame up to four mean delays late, with the delay counted from its arrival, and the phone made one more attempt.
Such a packet still makes its block 95% of the time, so a ledger reader can no longer rule its phone out. I expected a gain for everybody.

`mixledger audit --only slotted/bursty`, one run per row. The cells are the phones left after 1,000 payments, for the median and the worst of 40 accounts.

| frames are forwarded | missed on 4G / 3G / 2G | any validator | 30% of the mixes | its first guess right |
|---|---|---|---|---|
| **until their own delay has passed** | up to 0.034 / 0.068 / 0.126% | 26,409; 26,031 | 326; 226 | 0.8% |
| up to 0.2 s late | 0.032 / 0.068 / 0.126% | 26,408; 26,030 | 327; 226 | 0.8% |
| up to 0.4 s late | 0.007 / 0.035 / 0.126% | 38,837; 38,552 | 313; **3** | 12.5% |

The last row moves the cost from the bystanders to the sender. A packet that is `a` late leaves its entry among few others, which makes its phone `exp(a / mean delay)` times as likely as the rest: 55 times at 0.4 s.
The present rule forwards it with probability `exp(-a / mean delay)`, which cancels that factor exactly. So it is the most generous rule under which lateness is never evidence *for* a phone. That had not been noticed when it was chosen.

In the last two rows the audit gave every malicious exit the packet's departure from the entry, which overstates an adversary without the middle. The worst account was too far off to refine that.

# Format 3: learning of bursts before they cost a slot

Bursts of 150 ms left 26,400 candidates. I had assumed that the lead was too short. It was, but the extension was also rarely on:

- A phone extended only after two missed slots within 1,000, which 4G and 3G seldom reach, and each step of the ladder cost another miss.
- On 4G the extension did nothing: the floor of 0.62 s was applied after it.
- Under Gilbert's model only the time between the first and the last datagram matters, and the fourth attempt was backed off beyond the boundary.

Now a frame whose first three datagrams are never acknowledged counts as a burst, whether or not it arrived. That also sees bursts on the downlink, and goes on while
the lead is extended. The extension is added to the floor, grows eightfold from 360 slots, and one copy leaves at the last moment. On 2G the two halves of the shards leave
0.6 s apart. The changes were measured together, on 500,000 frames per cell in the audit's link model.

| late frames; mean lead | 4G | 3G | 2G | candidates |
|---|---|---|---|---|
| bursts, before | 0.034%; 0.62 s | 0.068%; 0.95 s | 0.129%; 2.09 s | 26,400 |
| **bursts, after** | 0.009%; 0.87 s | 0.014%; 1.18 s | 0.056%; 2.09 s | 48,250 |
| independent loss, before | 0; 0.62 s | 0.001%; 0.74 s | 0.011%; 0.86 s | 58,570 |
| independent loss, after | 0; 0.62 s | 0.001%; 0.76 s | 0.011%; 0.87 s | 58,670 |

At doubled independent loss the 3G lead grows from 0.74 to 0.96 s, for nothing.

Two whole copies in place of the spread shards missed as often (0.054%) and saved 0.09 MB an hour. But the link then carries two onions per slot, which
breaks the promise of one rate on every link. My first test for a burst was the number of the datagram that the acknowledgement named. A stall that reorders
datagrams then looked like a burst, and `TestStalledEntryCostsOneSlotAndNoHandshake` failed.

None of this helps a run of three minutes, in which a phone sees no burst to learn from. With bursts of 300 ms, the first 300 slots missed 0.2% on 4G, 0.3% on 3G
and 1.0% on 2G before the change. The slot frame's median arrival moved by 2 ms at most, so the phone link does not explain the slower median of `rough-network.toml`.

## Loss changes the rate on the wire

`connection.TestKnownIssueLossChangesTheRateOnTheWire` shows it for retransmissions and for the probes that follow a lost one. Neither depends on payments.
Without retransmission, 2G missed 5.25% of its slots (the table above). Without further probes, a censoring entry keeps its phones: see [bugs/censoring-entry.md](bugs/censoring-entry.md).
