# A correction by ID erased the payout's name

**Found by** a language-model tester, on four validators. Open.

**Symptom.** `2027-w02` was corrected from 10.00 to 11.00 with `--name id:ID`, and paid. Its first file was then approved as `2027-W2` without `--repeats`, so each account got 21.00. `export payouts` showed the ID as the name.

**Cause.** The office signs `id:ID` as the revision's name, and `FundPayout` stores each revision's name. The check for respelt names then compares with the ID.

**Control.** After a correction by name, `2027-W2` is refused.

**Test.** `TestKnownIssueCorrectionByIDErasesThePayoutsName`, an expected failure.
