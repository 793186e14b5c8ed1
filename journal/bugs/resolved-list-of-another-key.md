# `resolve pay` paid again what another copy had paid under another key

**Found by** two language-model testers, on real processes.

**How it showed.** Without a tag in common (no `--id`, the page, a replaced key, or an amendment), a resolved list paid rows of the lost phone again:

| trigger | result |
|---|---|
| An interrupted list is resolved twice, and the first phone pays in between | 120 of 2,400 twice |
| The money ran out in the last part, and the key is replaced | 150 of 240 twice |
| The rest was sent at other part boundaries, by `retry` or by a second lost phone | 270 and 480 of 1,800 twice |
| `--corrects` follows the lost phone's `retry`, whose rows the list showed as rejected | 6 of 6 twice |
| A transaction with many scattered rejections exceeds a page, so no exit discloses it (also with the same ID) | 200 of 400 twice |
| The reading is abandoned, because the app is closed before each reply | 1,320 of 2,400 twice |
| Last week's finished list ended in a part of only rejected rows | the new week paid nobody |

**Cause.** The wallet guessed whether foreign parts were an interrupted payment of the same file, or an earlier week.

**What failed first.** That guess: equal first rows, equal parts with some missing, and a flag that let each start serve once. It was itself a fix for [lists without a common tag](resolved-edited-list.md).

**Fix.** The guess is deleted. `resolve pay` of a list reads the whole history and holds every row whose account any foreign entry has paid, or all rows if an entry is undisclosed (`holdPaidAccounts`). It keeps no state, so repeating it is safe.
`resolve pay-all` (`PayAllHeld`) is the user's statement that the held rows are due. It still holds them if the key is known to be used and an entry is withheld. Doing so for any key would stop every later week with an ID.
A row that the key's own part rejected is dismissed if its account was paid since. A part also counts as the key's if it has the tag
of its first row's index, because a resolved list can now start after a held row.

**Two later finds** of a language-model tester, on real processes:

| how it showed | fix |
|---|---|
| A list that 0.3.0 had resolved and started was never held after the upgrade, and paid 1,080 of 1,200 rows that another copy had paid | Every partly executed list of an earlier release gets `HasStarted` (`TestUpgradedListIsHeldAfterAnotherCopyHasFinishedIt`). |
| The guide advised `pay-all` if any row read Already paid. After a key replacement and a second lost phone, that paid 120 of 1,080 twice | It requires one ID and key throughout, and the file's first rows |

**Three finds in those fixes,** by a language-model tester, on real processes:

| how it showed | cause | fix | test |
|---|---|---|---|
| After a lost phone's `resolve pay` and `pay-all`, the file without one line paid 20 of 20 new accounts again | The key's first transaction did not have row 0, and its tag was tried only at the row's index in the present file | The key's first use is at most the earliest of the parts that cover the file without a gap from row 0 (`findFirstOfAdjacentParts`). The one tag after the last part can match by chance, as that of row 0 can, and rows are then dismissed | `TestEditedListSkipsAPartThatWasResolvedBeforeTheFirst` |
| `pay-all` dismissed the 720 unpaid rows of a list that 0.3.0 had started | Without `ExecutionIndex`, every earlier week counted as paid since its start | The upgrade sets it to `ForeignEnd`. An earlier start is read again as a foreign entry, and lowers it | `TestUpgradedListSkipsOnlyTheAccountsPaidSinceItsStart` |
| `pay-all` of a correction paid 1 of 2 rows that the lost phone had corrected | Only the correction's own key was searched | Rows stay held if their accounts were paid since the first foreign use of the list's key (`holdAccountsPaidSinceList`), also by a later week or for a second row of the account. It waits for the whole history, except for a code: requiring that first left a code held, since it is signed offline. If the read entries show no such use, `pay-all` pays them | `TestPayAllOfACorrectionHoldsTheAccountsPaidSinceItsList`, `TestPayAllOfACorrectionWaitsForEveryUnreadTransaction` |

The first of those fixes [missed a part after held rows](edited-list-after-held-rows.md).

The third missed the start of many lists, and [was replaced](correction-after-held-rows.md).

**Still open.** If earlier weeks paid the same accounts and no tag matches, no decision finishes an interrupted list (`TestKnownIssueInterruptedLaterWeekOfAnotherKeyIsNotFinished`). A history of one whole list and one full part is also
that of a whole list and a finished shorter one, after which every row is due. The wallet gets the same input, and the right results differ. The user must supply the remaining rows.

**Still open.** A transaction that exceeds a page together with its outcomes [stays undisclosed](undisclosed-first-part.md).

**Cost.** A new week after a restore needs `pay-all`, as do a retry or correction of it while they are held. `resolve pay` waits for the whole history also without `--id`; a cancellation ends that wait, and holds the list again. A second row for an account that another copy has paid is held.

**Tests.** client/resolved_lists_test.go, `TestUndisclosedEntryHoldsAResolvedList`, and `TestHeldListOffersBothDecisions` for the page.
