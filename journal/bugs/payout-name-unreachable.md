# Payout names that could not be typed

**Found by** a language-model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| A payout of 0.1.0 with an Arabic comma in its name did not exist after the upgrade, and its proposal "was modified" | 0.2.0 mapped that comma to `,` for amounts, and the ID uses the same function | The office uses 0.1.0's ID if only that one is on the ledger, in the chain file or in a given proposal. `NAME (0.1.0)` denotes that ID everywhere | `TestPayoutOfFormat1WithAnArabicCommaIsFoundByItsName`, `TestNamesKeepTheIDsOfReleasedVersions` |
| A refusal's `--repeats "NAME"` could not be pasted if the name had U+200C | Go's quoting is not a shell's | A name with other characters than letters, digits and plain punctuation is given as `id:ID` | `TestRepeatsHintHasAnIDForANameThatAShellWouldChange` |

**Cost.** Wallets, `--repeats` and offline commands without a proposal cannot know which ID exists, so such a payout of 0.1.0 needs that suffix there. `id:ID` as a name was tried first, and [paid twice](correction-by-id-erases-name.md). A payout of 0.2.0 or 0.3.0 whose own name has an Arabic comma and ends in that suffix is typed with an ASCII comma, and its stored proposal is not readable.
