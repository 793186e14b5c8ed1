# Making the audit's numbers trustworthy

An attack that finds nothing may only be a weak attack. These are the checks that were used, and the errors that they found.

| choice | reason |
|---|---|
| Report entropy and the true phone's rank | Entropy is the adversary's own belief, and a wrong model makes it small. The rank needs no model. They agree within sampling error for adversaries 2 and 3, except after repeated outages of 20 entries (5,225 and 1,155): the simulation puts a payment in every outage, and the adversary does not assume that. |
| Follow each middle's pool exactly | With exponential delays, every packet in a mix is equally likely to leave next, so the share of each entry is a running product. A slot of 60,000 packets then costs one sort and one pass. This is what showed the leak of streaming ([schedule.md](schedule.md)). |
| Drive the real phone link on a simulated clock | Late frames decide the slotted result, and a formula for them would have assumed the answer. It gave 0.008% late, and three real runs gave 56 of 662,000. |
| Give the classifier differences between slots | A phone's own lead varies by 500 ms between phones and by 1 to 4 ms between slots. With differences, a 10 ms delay of real packets gives an AUC of 0.92. |
| Equal classes in each slot, and folds split by phone | Otherwise the time or the phone gives the label away. |

## A false leak

The first capture told peak from normal load with an AUC of 0.579. Its normal phase came first, and new sessions were still settling
their lead: the median change between slots was 130 ms in the first slot, 10 ms in the second and 1 ms after 100 s. The classifier had
learned the session's age. The scenario now waits 60 s and then alternates normal, peak, normal, peak, which gave 0.483.
An observer can see that a session is new in any case.

## Reading the code

A language model read the phone's schedule, failover and queries, the link, the three mix roles, hand-offs, logs, metrics and the API for anything that
depends on whether a packet is real.

| finding | outcome |
|---|---|
| Six lost replies made a phone change entry | Fixed: [reply-dropping.md](reply-dropping.md). |
| Stripes show every validator a transaction's hand-off | Measured and kept. |
| Hand-offs are padded to a multiple of 4 KiB, so a link shows an exit's count to about 50 transactions | Kept. It says less than the proposer sees. |
| An exit computes all answers before any reply leaves, so a history query delays them all | Kept. It marks the exit's slot, not a packet. |
| The device key outlives its token, and a new wallet connects just after enrolment | Stated as limits. |

## The audit of 100 ms hops and retraced replies

**The hop delay was the wrong worry.** Before the new mix existed, the simulation ran with 100 ms hops and hand-offs at 1.1, 1.3 and 1.5 s. Every proposer was left with 48,275, 47,890 and 47,957 phones, against 47,703 at 200 ms. All packets of a slot start at the boundary, so halving the delay only rescales time. What fails the targets is frames that miss their slot: a further 0.01% takes any validator from 58,019 to 50,544.

**Bursty loss fails them.** With 150 ms episodes, a doubled retransmission or all six shards fall into one episode.

| 150 ms bursts | late on 4G / 3G / 2G | any validator | first guess right |
|---|---|---|---|
| Fixed lead | 0.035% / 0.11% / 2.45% | | 12.5% |
| With the lead extension, phone restarted daily | 0.035% / 0.069% / 0.096% | 27,659 | 0% |

With a fixed lead a 2G phone misses 25 of 1,000 slots, its account pays in the slot after each, and that identifies it. The first run of the audit lacked the extension, because that was private to the client. It is now in `route`, and both use it.

**Retracing removes a chance and adds one.** A malicious exit used to have two draws at a malicious middle, forward and back, and now has one. But idle phones now lose fewer replies to malicious middles, so forcing one phone to change entry stands out more. At a limit of 30 losses it gains nothing (725 phones left against 732). At 12 the first guess is right for 11.5% of the accounts.

| mistake | correction |
|---|---|
| The report showed 58,672 phones beside a first guess that was right for 94% of the accounts. A malicious entry is scored only on its own phones, but its belief kept the other 59,250 at full weight. | Its prior is its own phones. The verdict follows the first guess, and the set is at most two once half of those are right. |
| I first capped the median set at 1 / first guess for any share. It then showed 49 phones where one account in eight was identified and the others had thousands. | Below 50% the cap applies only to the worst account. |
| A frame counted as sent only if it was acknowledged. On 2G both acknowledgements of a coded frame are lost in 0.25% of the slots, so the attack ruled out phones that had sent. | Any later datagram from the entry counts. |
| The checker's size rule ignored datagrams under 1,024 B, which would have been every new frame. | It covers everything over 100 B but handshakes and lookups. |

## The audit of commit 217fe7d

The captures ran side by side on a 32-core machine that ran other benchmarks too. All passed the record check. In the two carried
captures a phone worker lagged by up to 1.2 s.

| figure | documented before | measured | target |
|---|---|---|---|
| Paying or idle, AUC | 0.500 | 0.498 | |
| Real sockets, 90% carried, first guess after 40 payments: outages of 40 s | 0.4% | 0.5% of 2,137 accounts | |
| The same with outages of 400 s | 0.0% | 0 of 1,898 | 1% |
| Simulated, after 300 payments: outages of an hour | 1.1% | 1.10, 2.05, 1.80, 1.45 and 2.35% with seeds 1 to 5; mean 1.75% | 2% |
| The same with outages of 400 s | 1.6% | 2.10, 1.85, 1.45, 1.50 and 0.70%; mean 1.52% | |
| Phones left under bursty loss, with the ledger | 48,281 | 48,006 | 45,000 |
| The same for every proposer | 39,699 | 39,136 | |
| Payments until 10% of the mixes know the entry | 20 | 15, with each of three seeds | |

**The 1.1% was the best of five seeds.** The mean meets the target, and two seeds miss it. The manual now gives means for that table.

**The 20 payments were out of date.** Commit 2b8cbc1, at which the manual's figures were last updated, also gives 15.

**Two `poisson` results were over three standard errors from chance:** 0.521 during the halt, and 0.462 for the busiest quarter. Neither
recurred with seeds 22 and 23, which gave 0.488 and 0.481, and 0.505 twice. The manual keeps the first run.

## Cohorts and backups

A phone's evidence is kept for its *group*, which is now its home entry and its cohort. The flows through the middles are traced for each cohort alone, since every mix sees the label. Tracing a million packets takes a second for each payment, so the two adversaries
that do not learn the cohort get 100 payments, and a stronger one that is told the cohort gets 1,000. Two controls divide a group by four, by redrawing the cohorts or by sending its phones to different backups, and the audit finds exactly that factor.

The simulation drew its routes with a label that was not batched. It therefore missed the bound on the sum of the delays, and lost 0.3% of its slots to the earlier hand-off, until that figure showed it.

After the cohorts, the shorter packets and the bounded delays, four of the design point's counts of payments were one checkpoint lower than before, and thirteen one or two higher. I repeated two of the four with 300 accounts, against commit 17eaafae. An entry that drops 5% names 48% of the
payers of lists after 50 payments, and did 59%. One with a tenth of the exits names 55% after 7 under double loss, and did 49%; the standard error of that difference is 4 points. The other two had their old values in a run with other draws.

## The audit of the finished system

The whole simulation ran at e01b21e8, and its candidates for the seven conditions, the outages and the cohorts equal the documented ones. Against release 0.4.0 they differ by at most 4%, in both directions.
A new capture of `audit.toml` gave an AUC of 0.498 for paying against idle phones. Its two rows about the network's load rose from 0.532 to 0.568 and from 0.940 to 0.995.
They compare twelve periods on a busy machine and concern every phone alike, so they name no sender. Whether the machine or the code raised them was not examined.
A new capture of `carried.toml` named 0.4% of the accounts after 40 payments, against 0.3%. A first one was discarded, because the tests beside it starved its phones.
