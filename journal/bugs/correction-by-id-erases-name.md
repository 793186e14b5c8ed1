# A correction by ID erased the payout's name

**Found by** a language-model tester, on four validators.

**Symptom.** `2027-w02` was corrected from 10.00 to 11.00 with `--name id:ID`, and paid. Its first file was then approved as `2027-W2` without `--repeats`, so each account got 21.00. `export payouts` showed the ID as the name.

**Cause.** The office signs `id:ID` as the revision's name, and `FundPayout` stores each revision's name. The check for respelt names then compares with the ID.

**Control.** After a correction by name, `2027-W2` is refused.

**Fix.** `id:ID` is again a value of `--repeats` only. That also gives a payout of 0.3.0 that is literally named so its ID back. A printed ID, with a colon or a space, is refused as the name of a new payout.

**Cost.** A payout whose name nobody knows cannot be corrected or closed, as in 0.3.0.

**Tests.** `TestApprovalNamedAfterAnIDDoesNotEraseThatPayoutsName`, `TestPrintedIDDoesNotStartAPayout`, `TestNamesKeepTheIDsOfReleasedVersions`.
