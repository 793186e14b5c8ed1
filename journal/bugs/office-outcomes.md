# Exit statuses and messages that claimed too much or too little

**Found by** language-model testers (money 19, operator 6, office 3, tools 12 and 15), and the second row by reading.

| symptom | cause | fix | test |
|---|---|---|---|
| `verify` exited 0 for a rejected payment | The outcome changed only the text | It prints the receipt and fails | `TestEndToEndReceiptOfARejectedPaymentFailsVerify` |
| `submit` exited 0 for a proposal that format 1 may have rejected | Its record has no outcome | It fails with "unknown" | `TestEndToEndOfficeContinuesAfterTheUpgradeAndTheLossOfItsApprovers` |
| "The money was the payout's" after a debit | A phone cannot tell an unfunded payout | On a network that began before format 3 the wallet names both cases, and shows no unlisted amount beside a payout | `TestWalletClaimsThePayoutsMoneyOnlyIfEveryPayoutIsFunded` |
| A key's own revocation stayed "unconfirmed" | It could no longer read the outcome | Refused before submission | `TestRevokedPayerSubmitsNoRevocationAndGetsNoRefund` |
| An enrolment stayed "unconfirmed" with small blocks | 4,096 keys exceeded the block | 1,000 keys per transaction | `TestEnrolmentFitsTheSmallestBlock` |
| Enrolling an unknown account made `run` refuse the file | The omitted row became a mismatch | A row above every approved account holds up no other, and the first run names the remedy | `TestOmittedRowDoesNotHoldUpTheOthersOnceItsAccountExists` |

The omitted row stays unpaid on purpose: a mistyped number may since have gone to a stranger.
