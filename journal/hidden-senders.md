# The ledger does not hide senders

## Problem

A validator reads each payment's account. With the times at which each phone was online, it intersects the candidates until one is left: after 21 payments for a phone
that is online 60% of the time, and after 2 for one that is opened only to pay. The obvious cure is a ledger that hides the sender. This file records why none was built.

## Method

A separate study at 406d9f0 simulated each design for 60,000 phones, 26 weeks and 3 direct payments a week. Its measure is the share of payments for which the adversary names the right
phone, since an account number alone harms nobody. Recipients follow the mix of remote-payments.md, which is an assumption. Its costs are derived from measured unit
costs, and no phone was measured. The study's program is not in this repository. `mixledger audit --only slotted/presence` recomputes the first and the last design from binomial distributions.

Each cell is the percentage attributed, with recurring recipients / if none recurs:

| design | online 60% | online 3% | online 0.15% | link blocker | own entry |
|---|---|---|---|---|---|
| Accounts, as built | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 |
| The office rotates accounts weekly | 82 / 0 | 96 / 68 | 98 / 92 | 95 / 62 | 98 / 88 |
| A shielded pool funds daily accounts | 50 / 0 | 76 / 22 | 98 / 94 | 71 / 14 | 91 / 71 |
| Accounts are shuffled hourly | 42 / 0 | 60 / 0.1 | 76 / 2 | 57 / 0.1 | 65 / 4 |
| A background proof funds one-time accounts | 42 / 0 | 63 / 2 | 98 / 94 | 60 / 1 | 86 / 59 |
| A perfectly hidden sender | 41 / 0 | 60 / 0.1 | 70 / 1 | 57 / 0 | 65 / 3 |
| The same, by the audit's computation | 39 / 0 | 59 / 0.1 | 69 / 1 | 58 / 0 | 64 / 3 |

## Decision

Build none of them. Cost is not the reason: **a perfectly hidden sender, at no cost, leaves 39 to 70% of the direct payments attributed.** The attack needs only a value that recurs on the
ledger, and a recipient is one. Sellers, field workers and people who remit to one relative send most of the direct payments, and stay exposed under every design. So do queries and recurring amounts.
Pools and one-time accounts also give each payment a second event, its funding, and two events identify a rarely online phone.

| design | cost at 30,000 payments a slot | what else breaks |
|---|---|---|
| A zero-knowledge proof in each payment | 1.2 to 6.5 s of validator CPU and 6.3 MB a slot, against 0.06 s and 1.4 MB; 6 to 40 s of proving on a cheap phone | A flaw in an unreviewed circuit creates money |
| One-time accounts from a background proof | 1.4 s and 1 MB more; 10,000 to 14,000 lines | An offline buyer has three purchases; order IDs no longer span copies |
| A shielded pool | Little CPU; 6,000 to 8,000 lines | Freezing, recovery and order IDs |
| Weekly rotation | 2 MB a week | Codes expire; one regular recipient links the accounts; the numbers run out in 34 weeks |
| Blind-signed coins | 10.6 MB a slot, 4.7 s more latency | An online key can mint money |
| A second entry | 40% more phone data | Twice as many phones have a malicious entry; online times still show |
| The office submits sealed payments once a day | Half a day of latency | Sellers cannot wait; days online still identify a phone after 11 to 39 payments |
| Validators order ciphertexts that the office executes | About 1.7 s more latency | The office can forge balances and stop all payments |

Only the last ends the attack, and it gives up the trust model. No design had all of confirmation in seconds on a cheap phone, validators that check payments themselves, and nothing that recurs on the ledger.

The best argument against this decision is a phone that is opened only to pay, with 90% carried. Now 95% of those accounts are named, with all their purchases. A perfectly hidden sender would leave
about 5% of their payments attributed. But the affordable design, one-time accounts, leaves over 90% of that user's direct payments attributed.

What was done instead: queries go to a [guard exit](guard-exit.md), and the documents give these figures. A person is protected by a phone that stays online, or by one that never connects.

## Wrong claims that this corrected

- "With 90% carried, the observer names 0.3%" had been measured only for phones online 60% of the time. It is 34% at 3%, and 95% at 0.15%.
- "A payer whose payments are all carried leaves no trace" forgot balance checks, which the audit did not model.

## When to reopen it

Build the sealed ledger if the operator accepts that office servers can halt and misstate it. Build one-time accounts if field data show phones that are mostly online and recipients that rarely recur.
