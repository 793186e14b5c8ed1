# Reordered headers moved a phone off an honest entry

**Found by** `TestPhoneDoesNotAvoidAnHonestEntry`, which failed in 1 of 5 runs. The test network was then made to keep the order of datagrams.
With [reordering restored](../weakened-tests.md), a `poisson` phone left its entry after 13 and 24 minutes in two of two seeds.

**Cause.** An entry sends the header of a late block together with the next one. If the link swapped them, the phone counted a skipped height, and each probe in flight as lost.

**Fix.** A single missing header that arrives within a second withdraws the skip. An entry gains nothing by that delay: the header still proves every answer that waits for it.

**Cost.** None measured. The probe that a skip triggers is still sent.

**Test.** The case "every third block is late, and datagrams are reordered", which passed 32 of 32 runs.
