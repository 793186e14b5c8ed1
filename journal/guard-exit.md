# A guard exit for a wallet's own queries

## Problem

A query names the account to its exit, and each packet drew a fresh exit. So every exit saw some of every account's balance checks, and could intersect their times with the phones' online times.
With daily checks for 26 weeks, one exit of 80 named 94% of the phones that connect only to use the app, although all their payments were carried. The audit had modelled no queries; the study of
[hidden senders](hidden-senders.md) found this. docs/privacy.md has the tables.

## Options

| option | result |
|---|---|
| A fresh exit for each packet | One exit names 94% of those phones, and eight name all. |
| **One exit per account, for queries only** | 2.6% and 20%. A phone online 60% that checks weekly goes from 0.0% to 1.1% and 9%. |
| One exit for all packets of a phone (reasoned) | A middle sees no difference. But builders would see each account's constant exit, and an entry with one middle each phone's: together they divide the entry's 750 phones by 80. |
| Cover goes to the guard too (reasoned) | Payments are then the only packets with another exit, which shows them to an entry with a middle. |
| Every *n*-th packet goes to the guard, and queries wait for it (reasoned) | A payment in that packet either waits a slot or shows the guard to builders. It also shows every phone's guard to an entry with middles. |

The chosen one has a price that the first design had not counted: an entry with 8 of the middles finds the guard of 95% of the phones that are online 3% and check daily. That shows when a phone
probably checks, and not its account. A [relay](query-routes.md) has since replaced the route and the rule for skipping that are described here.

## The onion is built after the wallet has chosen

The first design asked the wallet, 1.1 to 2.1 s before each packet, whether a query was planned and no payment waited. A check that came later would wait a slot (1.6 s on average), and a payment that came
later would have to wait or go to the guard. A seller's queries between carried payments would still have drawn fresh exits.

Instead every packet gets its ordinary onion as before. If the wallet then selects a query, its own goroutine builds a second onion with the same middle and the guard, outside the connection's mutex. That is wallet work like signing,
which the send delay hides, and a late result leaves as cover. The wallet's interface is unchanged, and a payment never meets the guard logic.

## When a guard is skipped

An entry can withhold replies, so missing answers alone must not move a query along the order. The rule is that of the pinned exit (reply-dropping.md): after three failures, half of the packets are cover, and only a reply to
cover skips the guard. Each released reply is then the answer in half of the cases. Three details were not in the first design:

- **A reply is no answer.** The pinned exit is satisfied by any authentic reply, which a lying guard can give. A verified answer is not enough either: a guard can return a valid statement without the page that was asked for, for ever.
  So the wallet reports success only if the answer changed its planned query.
- **The two selectors share one draw.** If both made half of the packets cover, or one did beside a probe, a released reply would be the answer in a quarter of the cases.
- **Known causes do not count.** A query fails only if the entry forwarded it and its slot has a header. Otherwise each halt or outage would show the account to its second guard in half of the cases.

## Measured

| | required | result |
|---|---|---|
| 200 checks across a restart and a restore, with the find and the latest list | one exit | one |
| A dead, silent or lying guard, 1,000 simulated phones each | 99% within 15 slots | at least 99.8%; maximum 16 |
| An entry withholds 96% of the replies, 300 requests | at most 3 exits on average | 1.73 |
| Accounts named by one and eight exits; by one without the guard | at most 4% and 25%; at least 80% | 2.6% and 20.4%; 93.6% |
| Querying or idle, `scenarios/queries.toml`, 27,082 samples | AUC 0.48 to 0.52 | 0.502 ± 0.004 |

The payment p99 of `scenarios/small.toml` was to stay within 0.1 s, and it does. In [three alternating runs each](costs-of-format-5.md) on an idle machine, it was 13.14 to 13.15 s for 0.4.0 and 13.12 to 13.14 s for
3a46d4f3, which has the guard. Those runs compare all changes since 0.4.0, and not the guard alone. For the guard alone, in simulated time with 200 phones, layers of 8 and 3,000 payments, the p99 was
14.44 to 14.45 s in three runs of each commit. Without a query, the guard adds no public-key work.

A first comparison was inconclusive, because its machine was overloaded and lost about half of its CPU time to its host: 13.5, 28.9 and 22.1 s without the guard, and 23.9, 33.1 and 14.4 s with it.
