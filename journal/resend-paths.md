# Which mixes a resend takes

## Problem

An entry can keep a phone resending: it withholds the reply, or the header that proves it. Every resend took a fresh middle and
exit, so with a tenth of the exits some resend soon reached a colluder, which reports the slot and the middle. The entry knows which of
its phones used that middle in that slot. At f4269c2 an entry that passed the header of even heights and the reply of odd ones kept
its phones for ever, and `TestEntryAndOneExitInTenDoNotLinkAPhoneAfterOnePayment` fails there.

Leaving such an entry is not enough. A phone may judge its entry only by probes ([reply-dropping.md](reply-dropping.md)), and an entry
that answers just in their slots keeps it. A payment is then sent 23 times on average. That variant of the test links 14 of 60 accounts with the
pool. At f4269c2, where it amounts to 30 resends on fresh paths, it linked 40.

## Options

`mixledger audit --only slotted/paths --accounts 500 --transactions 20`, the mean of three seeds, 750 phones per entry. The entry has 10% of the exits.

| | first guess right after 1 / 2 payments, 96% of replies withheld | payments to identify, nothing withheld | slots lost per payment: 25% of middles dead for 2 slots | 10% of middles drop for 10 slots | 10% of exits drop payments |
|---|---|---|---|---|---|
| fresh paths (before) | 61% / 85% | 7 | 0.32 | 0.12 | 0.11 |
| a fixed middle for each phone | 41% / 64% | 15 | 0.51 | 0.95 | 0.11 |
| a fixed path for each transaction | 13% / 56% | **2** | 0.50 | 1.01 | a tenth never confirm |
| **a pool of three exits while packets go unanswered** | 34% / 57% | 7 | 0.32 | 0.11 | 0.12 |

A fixed middle helps less than I expected. It leaves the 9 phones that share the middle, and the times of repeated sightings separate
those. A dead middle then costs its phones every slot until it is excluded.

A fixed path is the only option under which a resend adds nothing at the exit. But cover takes fresh middles, so the entry sees who repeats
one, and knows who pays in each slot without dropping anything. And one censoring exit holds a payment for ever.

The pool repeats only the exit, which the entry does not see, and does so for cover too. It costs almost no slots, because a reply
resets it and an excluded exit leaves it. Resends still add evidence, but to about four exits and not 23. I stopped there: the entry
identifies a phone after two payments without any exit, by dropping frames, and no choice of paths changes that.

With 40 accounts the first row and the last were 43% and 48%. The accounts of one run share their slots, so that size cannot rank them.

## Rejected on paper

| option | why |
|---|---|
| After four unanswered sends, resend only in probe slots, where the entry must answer | A link observer sees those slots. Exits that drop a payment four times would then narrow its phone to 1 in 23, without the entry. |
| Exponential backoff of resends | The entry still answers one send in 23, so the evidence is the same and the payment takes hours. |

## The entry's best strategy

The audit had one strategy for the entry, dropping half of the frames, and the documents said "about 10 payments". Each payment leaves the
phones whose frame passed, so passing fewer is better: 750 / 23² is 1.4. The audit now tries drop shares of 0, 50, 80, 90 and 96%, the first
four also with withheld replies, and reports the best.

| | half of the frames | best strategy |
|---|---|---|
| payments until the entry identifies the phone | 10 | 2 |
| 90% carried, first guess right after 40 payments: entry | 1.9% | 43% |
| the same: link blocker | 0.1% | 13% |

The old limit of 30 lost replies allowed the same attack, so the documents were wrong, and probes did not make it worse.
