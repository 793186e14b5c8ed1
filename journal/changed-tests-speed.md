# Tests that changed for a faster suite

A language model that had written none of the changes read every change to a test, a harness or `.ci/run` since 86e0bb39.
`.ci/run` still runs natively every test, seed and case that it ran then, apart from the two expected failures below. Plain `go test ./...` runs fewer.
No existing scenario, fixture or rule of the benchmark's checker changed.

## What each configuration lost

| configuration | tests, seeds and cases | other loss |
|---|---|---|
| Native, with the tag `long` | None | None |
| Race detector | Those of `replica` and `sim` in the last section | Seven libraries are not instrumented |
| qemu, ARM and ARM64 | None; the skip pattern matches the same tests | None |
| `go test ./...` | Those of the last section | None |

The libraries are the standard library's `edwards25519` and `bigmod`, `filippo.io`, `argon2`, `circl/ecc`, `gnark-crypto`, `curve25519-voi` and `go-sqlite3-wasm`.
A race whose accesses lie only inside them, such as two goroutines that write one curve point, is no longer reported.
Five tests of `replica` no longer run with the race detector, and [test-time](test-time.md#what-each-configuration-runs) counts its lost seeds.
A test with a deliberate race in `client/outbox` still failed the sharded step.

## Changed tests and harnesses

| change | weaker? |
|---|---|
| `TestKnownIssueOverloadMakesValidatorsSuspectsOrCostsBlocks` is deleted | Yes; see below |
| The expected failure for shards that overtake the naming of failed relays is an ordinary test | No; the bug is fixed |
| Phone tests skip the pairing of a signature that the harness has made | No; any other signature, key set or message is verified |
| Validators' keys are derived once, and the phones of `internal/wallet` share a `client.Network` | No |
| The simulated sockets have strict priority and a queue limit | No; the real ones have both |
| In-process networks keep their directories in memory | No; those tests never cut the power |
| A mutation tries a known seed first | No; the same 30,000 seeds follow |
| More tests run in parallel, four end-to-end tests among them, and many have a heap ballast | No |
| The AVX2 limbs of `TestFieldKernelsAtLimbBounds` reach 2^60, and X25519 has four more batch sizes | Stricter |
| The seller's twin test is split into a generator and a comparison, and has a fixed case | Stricter |
| `TestBusySellerWhoAlsoPaysKeepsUp` has two more workloads | Stricter |
| Tests are renamed, or moved to `filestore` and `identifier` | No; their assertions are equal |
| The test of the known issues reads `docs/known-issues.md` | No |

The deleted expected failure demanded every block of validators that handle 10 kB a second. Its replacement demands only that blocks resume afterwards, since
their own traffic exceeds that rate. That is a fair limit, but a stall within it had lost its test. It has one again ([final-review](final-review.md)).

One new test was relaxed when its design was withdrawn (4e8de3ed). `TestLostHandshakeAfterABurstIsRepeatedWithinSeconds` lost the case of a repeated deferral, and allows 6 s for the repeat.

## Only with the tag long

Each long value is the former one.

| package | default suite | with `long` |
|---|---|---|
| `client` | 12 cases of each model; 4 seeds | 25; 8 |
| `internal/wallet` | 3 seeds | 6 |
| `replica`: damage, download, restart, upgrade | 8, 2, 12 and 8 seeds | 20, 12, 25 and 15 |
| `replica`: a proposer fails | Every 600 ms | Every 150 ms |
| `replica`: selection of proposers | 60 blocks | 360 |
| `signer`: exhaustive searches | 1 relaunch; 1 lost disk | 2; 2 |
| `sim`: replay, blackouts, halts | 4 and 2 seeds; up to 1 minute | 15 and 8; up to 15 |
| `inprocess`: instants of a failure; clock steps | The first; 2 | All; 4 |
| `node`: an entry fails | Every 5.2 s | Every 1.3 s |
| `office`; `history` | 2 seeds; 1 | 5; 4 |

These tests run only with the tag:

- `client`: `TestQueuingWritesAboutOnePaddingUnitPerPayment`.
- `replica`: `TestSelectableProposerShareAt240Validators`, `TestFaultySourceCannotExcludeHonestOnesFromTheBackfill`, `TestSlowSourcesDoNotExcludeHonestOnesAfterAPartition`,
  `TestDownloadFinishesAtASmallShareOfTheUplink` and `TestFalseHandoffDelaysPostponeRepairsForFewRounds`.
- `inprocess`: `TestTenthOfTheMixesDroppingPayloadCostsNoPaymentAfterTenSlots`, `TestThreeValidatorsCannotPreventSuspicionCertificates`,
  `TestLessThanAThirdCannotRemoveAValidatorByWithholdingFromIt`, `TestTrafficStaysBoundedOnSlowHosts`, `TestKnownIssuePhonesOfAnEntryThatFailsLateLoseTheirSlot`
  and the new `TestSuddenSlowdownOfAllValidatorsCostsNoBlock`.
- `node`: `TestLosingAQuarterOfALayerCostsOneSlot`.

So do some cases of these: `TestFaultyBuilderCostsNoTransactionAndNoRound`, `TestQuarterOfALayerFailsWithAtMostOneLostSlot`, `TestPhonesOfFailedEntriesLoseAtMostOneSlot`,
`TestPhonesOfASickEntryLoseAtMostThreeSlots`, `TestHaltOfWholeValidatorsAddsAtMostATenthToPhoneData`, `TestArchiveOfOneOperatorDoesNotFillTheOtherDisks`,
`TestPeersThatRefuseLateDelayOnlyTheFirstRows`, and `TestEveryByteOfASnapshotIsCoveredByARoot` for the formats before 4.
