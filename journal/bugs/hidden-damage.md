# Damage was hidden or not repaired (A4)

**Found** by a language-model tester of recovery, on real processes (recovery 11 to 14), and by reading (known-core 9).

| how it showed | cause | fix | test |
|---|---|---|---|
| A transition that every `transitions.log` had lost kept a wiped member at height 0 | Only the block log was searched | The share's proofs locate its block, which is decoded | `TestTransitionsAreFoundInTheCodedHistory` |
| `storage verify` exited 0 with a corrupt snapshot, signing state or keyed log | It read only blocks and shares | It reads every framed file | `TestVerifyFilesNamesEachDamagedFile` |
| A new validator showed 9.0 copies where 0.5 existed | Without a survey, it showed the number of members | It says "unknown", and omits the metric | `TestStatusClaimsNoCopyBeforeTheFirstSurvey` |
| A deleted `data/history` was never rebuilt | Only the start created it | Each write does | `TestShareDirectoryIsCreatedAgainButNotItsParent` |
| One liar's manifest could take 772 MiB | The bound was that of any valid block | 64 MiB for a manifest that no correct member vouches for | `TestManifestWithAnOversizedBlockIsNotDownloaded` |

**Cost.** After the loss of half the members, a new one cannot adopt a segment with a block above 64 MiB. The survivors still read it.

**Small files were never repaired** (found by a language-model tester). Damage to the older `witnesses` file or to `transitions.log` kept `storage verify` failing, since a running
validator neither reads nor, as a rule, writes them. It now verifies them and `evidence.log` each minute, and rewrites a damaged one from memory. **Cost:** four small reads a minute.
`TestRunningValidatorRepairsItsSmallFiles`.
