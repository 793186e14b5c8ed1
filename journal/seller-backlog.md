# A seller who falls behind

## Problem

In `scenarios/sellers.toml`, dozens of about 1,300 direct payments were unseen after 60 s ([seller-wait.md](seller-wait.md)). The first guess was
that answers are too small. A trace of every seller's packets showed that as the lesser of two causes.

| cause | evidence |
|---|---|
| After four arrivals without a balance, the wallet asked only for a statement. An own payment between its two parts outdated it, and it was discarded, again and again. | In virtual time, a seller with one arrival a slot who pays in every other slot read nothing for 28 slots, until the test ended. |
| Entries that exceeded one answer fell back to a statement and pages. That took so long that the next entries exceeded one answer too. | A cycle of 12 slots, at four arrivals a slot and an own payment in every third. |
| Own payments take packets: each is sent twice, since a packet must not depend on the previous reply. | 2,395 of the sellers' 6,299 packets. |
| Queries are lost more often than payments, on a saturated machine. The reason was not examined. | 4.3% against 0.1%. |

## Roofline

An item tree of depth 11, as with 500 payments a block, leaves 135 of 304 B for entries of about 15 B: nine, or six beside a start. A page holds 16,
and a backlog 20. An answer changes the query only two packets later, so it repeats the previous answer's entries. Whole arrivals therefore carry 4.5
a slot, and the newest with a start carry six. Arrivals and a backlog carry 26 in one round of two or three slots. At depth 17 no start fits, and nothing has changed.

## Rules

1. Arrivals that do not fit hold the newest entries and their start. The repeat of the query, which used to get the same entries, gets the oldest.
2. A statement with an outdated balance still ends its requests and starts a reading. The measured builds only started the reading: a wallet that paid in every
   one to three slots then still never completed `RequestBalance`.
3. A received item commits to the account's sent count, and arrivals advance the balance only if that is the balance's own.

Rule 3 replaces a guess, that no payment is missing unless a code is open. After a restored wallet had paid, the old one showed an amount that the ledger never had, for up to
60 blocks. Waiting for a statement after every arrival would be right too, but a statement takes two packets in which a busy seller sees nothing. The count costs 1 to 3 B of an answer.

## Measurements

The longest wait in slots, in virtual time (`measureSellerWaits`, one run each, with slightly more room than above):

| arrivals a slot | own payment in every | before | rule 1 | and urgent queries |
|---|---|---|---|---|
| 7 | none | 22 | 1 | 1 |
| 0 to 6, mean 3 | third slot | 18 | 6 | 2 |
| 4 | third slot | 36 | 6 | 2 |
| 6 | third slot | 33 | 9 | 9 |
| 3 | second slot | 3 | 6 | 3 |
| 5 | second slot | 3 | 6 | 6 |
| 7 | second slot | 50 | 18 | 18 |

Two rows got worse: a gap costs a page, where the oldest blocks alone had just kept up.

The scenario with the seeds 1, 2 and 3. The machine's load was 70 to 200 and the builds did not run alternately, so only large differences count. Every record passed its check.

| build | unseen after 60 s | seller's median, s | payers' p99, s |
|---|---|---|---|
| before | 69, 37, 22 | 20.0, 19.8, 14.5 | 32.1, 17.4, 30.7 |
| rule 1 | -, 12, - | -, 10.6, - | -, 17.8, - |
| rule 1 and urgent queries | 22, 60, 14 | 10.5, 10.3, 10.4 | 35.1, 19.9, 27.9 |
| rules 1 and 2 | 17, 8, 3 | 10.7, 10.5, 10.6 | 21.4, 18.7, 20.0 |
| rules 1 and 2, and urgent queries | 32, 5, 3 | 10.5, 10.3, 10.3 | 28.4, 22.0, 21.5 |
| all three rules (chosen) | -, 8, - | -, 10.5, - | -, 17.1, - |

Urgent queries take every other packet whenever the last answer had a new payment. They are in the commit "Show a busy seller the newest arrivals first".
With rules 1 and 2, in runs side by side, they delayed the payers and left no fewer payments unseen, so they are removed.

## A second pass

Traces of a seller with random arrivals and own payments showed four more causes.

| cause | rule |
|---|---|
| An own payment took two packets, the second being its blind repeat. Queries then had to displace new payments, which gave the payers a p99 of 17.5 s. | A query for incoming payments takes each packet that would only repeat own payments. A lost payment of such a phone costs two slots and not one. Carried payments keep their repeats. |
| A seller who is paid in every block needed a statement every 60 blocks, and after own payments in large blocks. That took three packets. | [Arrivals prove the balance](bugs/stale-balance.md#arrivals-hid-the-funding-of-a-payout), which replaces rule 3. |
| Arrivals that came while a gap was open were discarded. | They are listed at once, and their reading follows the open one. |
| After a gap, the third packet asked for a page that the backlog had just made needless. Three slots then accumulated, which made the next gap. | While gaps recur, the packet after a gap's query asks for newer arrivals. Doing so after a first gap too made a lost backlog cost two slots. |

Payments that are listed one slot after their block, and the longest wait in slots. The arrivals are Poisson, in three runs of 98 slots in virtual time, with the room of depth 11.

| arrivals a slot; own payments a slot | before | the first rule | without the last rule | all four |
|---|---|---|---|---|
| 1; none | 99%, 3 | 99%, 3 | | 100%, 1 |
| 3; none | 94%, 8 | 94%, 8 | 99%, 3 | 99%, 3 |
| 6; none | 31%, 8 | 31%, 8 | 31%, 6 | 50%, 5 |
| 1; 0.3 | 53%, 5 | 69%, 5 | | 71%, 5 |
| 3; 0.3 | 39%, 9 | 54%, 9 | 58%, 6 | 64%, 6 |
| 6; 0.3 | 18%, over 11 | 19%, over 11 | 20%, over 11 | 32%, 11 |

Own payments that lost a slot to a query fell from 11 to 2 of 96, at one arrival a slot. With six arrivals a slot and an own payment in every third, the longest wait fell from 9 slots to 4, so
`TestKnownIssueBusySellerWhoAlsoPaysFallsBehind` is now a case of `TestBusySellerWhoAlsoPaysKeepsUp`, with the same limit. [seller-wait.md](seller-wait.md) has the benchmark's runs.

## A third pass

The p99 of 80 s in `sellers.toml` belongs to one seller, who gets 6.5 payments a slot and pays in a third of the slots. All 58 waits of over 40 s were its own. Only the direct repeat of a query got a backlog,
so an own payment in that packet left the gap to pages. A page holds 16 entries, and the next can be named only two packets later. The packet in between often repeated the page.

A guard keeps no state, so any query with the repeat's selector gets the backlog. The wallet now asks for it once after each gap, and for pages only afterwards. It keeps a backlog, which can close the next gap too.
These are the mean and the p99 of the waits, in slots, with Poisson arrivals in four runs of 80 slots in virtual time.

| arrivals a slot; own payments a slot | before | no repeated page | and the backlog for gaps of over 16 | the backlog for every gap (built) |
|---|---|---|---|---|
| 3; none | 1.02, 1 | 1.00, 1 | 1.00, 1 | 1.01, 1 |
| 3; 0.3 | 1.95, 6 | 1.84, 6 | 1.84, 6 | 1.94, 6 |
| 6; none | 2.02, 5 | 2.09, 5 | 2.09, 5 | 1.72, 4 |
| 6; 0.3 | 4.18, 13 | 3.95, 13 | 3.25, 9 | 3.16, 8 |
| 9; none | 4.61, 20 | 4.19, 20 | 2.96, 6 | 2.68, 6 |

The two middle columns also made a lost first backlog cost two slots, which the last does not. A longer search of the test with twin wallets then found [an older leak](bugs/renewed-request-ignores-statement.md).

The scenario ran with the seeds 1, 2 and 3 on a shared machine, and every record passed its check.

| | before | after (d9be0c97) |
|---|---|---|
| All sellers: p99, s | 79.7, 40.2, 40.2 | 60.1, 40.5, 40.2 |
| All sellers: maximum, s | 80, 70, 70 | 70, 51, 60 |
| Idle sellers: p99, s | 10.9, 11.3, 11.8 | 11.9, 11.4, 10.8 |
| Payers: p99, s | 12.9, 12.8, 12.7 | 12.7, 12.6, 12.6 |

An intermediate build had 19.8 s for the idle sellers of seed 2. Two of its three long waits occur in the old build too, where one falls just outside the definition of idle.

## What stands in the way

- A proven answer and a backlog together hold 26 entries. A seller who keeps 70% of its packets for queries can thus read nine a slot at best, and waits for minutes near that rate.
- Only the oldest gap is asked for. Backlogs from any count, asked in consecutive packets, would carry 20 entries a packet. That needs another kind of query, and was not built.
- Three own payments in a row take the packets of 2.7% of the arrivals, so the p99 stays at [40 s](seller-wait.md#the-floor) however fast a backlog is read.
