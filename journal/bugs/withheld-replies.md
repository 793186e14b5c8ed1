# An entry that withheld replies linked a payment, or kept its outcome

**Found by** a language model, when it measured the cost of [removing the exit pool](censoring-entry.md).

**How it showed.** An entry that answered only in probe slots, with a tenth of the exits, named 60% of its phones after one payment. With a third of the exits it could withhold an outcome for hours.

**Cause.** Each of about 23 resends took a fresh exit. The pool of 0.3.0 had changed exits after a count of losses, which cannot tell a failed exit from a withholding entry: a low count leaks, and a high one stalls.

**Fix.** The exit changes on evidence, not on a count. After three unanswered packets it is pinned, until cover through another exit is answered. That cover is a probe, or a check that replaces a random half of the
other packets. An entry must guess which reply to release, and a wrong guess ends the payment. So a payment pins two exits on average, however many replies are withheld. An entry that releases nothing loses its probes, and the phone.
A reply counts only with its header, since withholding that causes resends too. Nothing changes on the link.

`mixledger audit --only slotted/paths --accounts 500 --transactions 20`, mean of three seeds. The entry's exits also send an empty answer to end a run of losses before the pin.

| exits | first guess right after 1 / 2 payments, 96% withheld | slots lost per payment: 25% of middles dead for 2 slots | 10% of middles drop | 10% of exits drop |
|---|---|---|---|---|
| pool of 0.3.0, [as reported](../resend-paths.md) | 34% / 57% | 0.32 | 0.11 | 0.12 |
| fresh | 59% / 86% | 0.31 | 0.11 | 0.11 |
| **pinned** | 24% / 45% | 0.32 | 0.11 | 0.11 |

On the production connection, an entry with one exit in ten linked 4 of 60 accounts by answering only with probes, and 7 by alternating replies and headers. An entry that released replies only after its
exit, one of three, had dropped the request kept 30 outcomes for 17 to 142 slots.

**Rejected on paper.**

| option | why |
|---|---|
| A probe in every slot | Doubles the mixes' load. |
| Probes in secret slots, in place of the payload | 4% of all payments wait a slot, and the reaction to a lost one shows which slot it was. |
| A new exit only after an answered probe | A failed exit holds a payment for 23 slots per draw. |
| Checks in fixed positions | The entry answers only those. |

**What failed first.** A check after an entry that forwarded nothing cost the first slot at the next entry (`TestSickEntryCostsItsPhonesAtMostThreeSlots`). Checks now need a loss without a known cause.

**Cost.** A payment that meets three losses in a row waits about two more slots. A middle's key shows the pinned exit, and so which packet of a pair is the probe, until one probe is answered. An entry that uses this
with a third of the middles held the last of 12 phones for 76, 91 and 140 slots in three runs, not 36. With a third of the exits too, 108 phones in nine runs all had their answer within 216 slots.

**An attempt against that cost.** The probe's exit was pinned too, and each pair chose at random which of the two exits took the request. `TestKnownIssueEntryWithMiddleKeysHoldsAPhoneBeyondItsBound` still failed, at its eighth phone.
No probe tried a new exit any more, so `TestFailedExitDoesNotStallRequests` failed too, with a request that had no answer after 60 slots. The change was dropped.

**Tests.** `history.TestWithheldRepliesDoNotLinkOnePayment`, `connection.TestEntryAndExitsCannotWithholdAnOutcome` and `TestUnansweredRequestReachesFewExitsAndOneRecipientPerLayer` fail without the fix. The last replaces a test
that demanded fresh exits; `TestFailedExitDoesNotStallRequests` now covers that stall.
