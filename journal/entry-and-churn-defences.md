# Defences against a malicious entry and against going offline

Both adversaries use one fact: an account pays only when its phone's packets get in. The defences below exist in the simulation
only. Figures are for 60,000 phones and 40 accounts, and *identified* is the first checkpoint with top-1 of 50%.

## A malicious entry

| | result | cost |
|---|---|---|
| No defence; the entry drops half of its frames | identified after 10 transactions | |
| Leave an entry that loses more than 5%, so that it can drop only that much | identified after 100 | Losing 20 of 80 middles loses 44% of replies, so phones would scatter. It also reopens [reply-dropping.md](reply-dropping.md). |
| Send every packet through a second, honest entry too | set of 58,436 after 1,000 | A second onion alone took a phone from 1.10 to 1.54 MB an hour ([redundant-paths.md](redundant-paths.md)), and a second entry would add its downlink. |
| No defence; the entry drops nothing and colludes with 10% of exits | identified after 7 | |

A second entry removes the drop attack and breaks the 1.25 MB budget. It also makes the last row worse: that attack is passive and needs
either of the two entries, so nearly twice as many phones are exposed. It is not built. Rotating entries was not tried, for the same
reason: every phone would in time meet a malicious one.

For the drop attacks, entropy flatters the defender. After 10 transactions the set is still 58,672, because the adversary does not yet
know that the account is on its entry, but its first guess is already right for most accounts. So the audit reports both.

## Phones that go offline

Phones are online for 60% of the payments, independently.

| | result | cost |
|---|---|---|
| No defence | identified after 30 transactions (100 to 150 at 90%, 10 at 30%) | |
| Hold payments until 7 fill a packet | identified after 150 | The first of them waits for six more. |
| Cohorts of 1,000 phones share their online hours; each phone misses 1% of them | 366 after 100; identified after 700 | Users pay only in their cohort's hours and must be online for all of them. |
| The same, missing 0.1% | 902 after 100; 357 after 1,000 | The same, at a reliability that a battery-powered phone is unlikely to have. |

Each defence only changes the rate: the set shrinks by the share of absent phones at each distinct payment time. None is on. What a
user can do today is keep the wallet running and send payments as one list. The cure is a payment that names no account
([unlinkable-payments.md](unlinkable-payments.md)).
`TestKnownIssueLedgerReaderIdentifiesPhones` shows this attack, that of the entry, and that on the `poisson` schedule.
