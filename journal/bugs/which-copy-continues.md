# An early backup kept paying, two copies both stopped, and a takeover was lost or invented

**Found by** language models, with scripts on real processes, and in a fault check in which eight accounts ended with no active wallet.

| how it showed | cause | fix |
|---|---|---|
| A backup or a lost phone from before its first balance check paid again, and stopped the real wallet | A wallet with a generated key took every earlier entry for that of a replaced key | From format 6, a key replacement skips one sequence number. A first statement without that mark shows that the key has signed, and the wallet stops |
| Two copies that had each paid both stopped | Any foreign entry stopped a wallet for good | The wallet that signed the highest executed number continues |
| A restart forgot `take-over` | The takeover was stored only once signed, and each session drew a new delay | The account record holds the request, and no outage delays it |
| `take-over` on a replaced phone said that it was active | It took an unset `IsTakingOver` for a proof | It waits for a new statement. `--carry` fails if there is nothing to sign |

**Why the highest number.** A wallet cannot tell a later foreign entry of a stale copy from that of its successor, so it must stop. The signer of that entry is then the only one left.
A takeover is the same rule, since it jumps. The copy that continues treats the other's entries as a restored wallet does, and dismisses what it had queued without knowing them.

**What failed first.** A copy that read the foreign entry from an older proof than its own last one stayed stopped until its next balance check, and its dismissed rows said that it was replaced.
`TestCopyThatContinuesIsNotCalledReplacedAndCanPayWhatItDismissed` covers both. `UnknownEnd` also assumed that the own entries come last, so the copy did not compare
the other's latest payments (`TestCopyThatContinuesComparesTheOthersPaymentsOnBothSidesOfItsOwn`). The model of `TestOneActiveWallet` now allows a foreign entry after an own one, if the highest number is the wallet's.

**Dropped.**

- Signing the newest entry again, to see whether the key made it, needs no change of the ledger. It costs every new key two slots or another carried code, and fails for an undisclosed entry or a committed nonce.
- Letting a replaced wallet take over again would let whoever finds a lost phone do so without the office.

**Cost.** A requested takeover leaves at the phone's next connection, which can identify it. `take-over` waits for one query more.
An early backup of an account whose last transaction precedes format 6 still passes for a new key.

**Tests.** `TestBackupFromBeforeTheFirstBalanceStops`, `TestExactlyOneOfTwoCopiesThatHaveBothPaidContinues`, `TestStoppedCopyContinuesOnceItsCodeHasStoppedTheOther` and
`TestRequestedTakeoverOutlastsARestartAndAnOutage` in `client` fail without the fixes, and the wallet guide's test in `test/office` runs `take-over` on a replaced phone.
`TestCopyWithAnOpenCodeOfALargeNetworkStopsAfterItsConfirmation` now gives the original the higher number, and `TestExpiredCodeIsProvenVoid` really replaces its buyer's key.
