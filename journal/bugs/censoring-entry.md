# Reused exits and alternative mixes stalled and exposed phones

**Found by** language models: a tester (mix 1), and [earlier reviews](../censoring-entry.md) (known-mix 1 and 10).

**How it showed.** With one of two exits unreachable, 8 to 12 of 20 phones waited over 60 slots for a payment. An entry with a seventh of the mixes censored its phones for ever.
A tenth of the mixes found an account's entry after 15 payments.

**Cause.** A phone reused three exits while its packets went unanswered, also if all were the failed one. Probes did not, which told them apart. Alternatives tripled the keys that open each layer.

**Fix.** Every route is drawn afresh. Alternatives need the new parameter `alternative_mixes`. A loss score (+1, -2, limit 32) keeps probes going after a lucky answer.

12 phones for 360 slots per cell, layers of 12, with the faults of be29079's harness:

| faulty middles + exits | 1 + 1 | 2 + 2 | 3 + 3 | 4 + 4 | 5 + 5 |
|---|---|---|---|---|---|
| censored phones answered, before (as reported) | 9 | 0 | 0 | 0 | |
| after, and the last one's slot | 12: 47 | 12: 36 | 12: 76 | 12: 151 | 7: 203 |
| phones that left an honest entry, before (as reported) | 0 | | 0 | 0 | 0 |
| after | 0 | 0 | 0 | 1 | 3 |

The weights come from a model of the probes alone, 600 draws per cell. A censor with a third of both layers answers 21%, and an honest entry 44%, or 34% at 5 + 5.

| score | slots until a censored phone leaves: median, p99 | honest entries left in 360 slots: at 44%, at 34% |
|---|---|---|
| none | 191, 1,256 | 4%, 22% |
| -2, limit 24 | 84, 318 | 4%, 36% |
| **-2, limit 32** | 108, 360 | 4%, 30% |
| -3, limit 24 | 125, 645 | 4%, 22% |

My first score also counted missing headers, and moved a phone that missed one in six.

**Cost.**

- An entry that withholds replies shows a payment to more exits. With a tenth of them it names 60% of its phones after one payment, not 35%
  ([since fixed](withheld-replies.md)). Alone it needs two. I tried keeping the pool outside probe slots. Of 60 accounts, in three runs:

  | the entry answers | pool | no pool | pool outside probe slots |
  |---|---|---|---|
  | every pair with a probe | 8, 9, 15 | 10, 10, 16 | 7, 10, 15 |
  | every eighth such pair | 12, 13, 20 | 18, 23, 27 | 16, 18, 22 |

  That gains little and keeps the stall, so it was dropped.
- Two failed mixes of eight cost 5.4% of four slots' payments a slot: a simulated p99 of 19.2 to 19.5 s, not 12 s.
- Droppers are reported and no longer bypassed, so they move phones sooner: see the first table. They have since [lost their links](../cut-links.md).

A tenth of the mixes now need 50 payments to find an account's entry.

**Left.** An entry can forward both packets and release the replies only if one of its exits has seen and dropped the request. With a third of the exits that answers a third of the probes or more, as an honest
entry behind droppers does, so no threshold separates them. The payment executed, and its outcome was withheld, until [exits were pinned](withheld-replies.md).

**Tests.** `connection.TestEntryWithMixKeysCannotCensorItsPhone` fails without the fix. `exit-pool-stall.py` passes.
