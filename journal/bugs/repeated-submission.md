# A repeated submission misreported what had executed

**Found by** a language-model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| Repeating a successful `roster submit` exited 1 with an epoch mismatch | The change was applied to the roster that it had produced | It succeeds if the next roster holds the change. For role keys, or a later epoch, the roster cannot show that, and the error says what to check | `TestRepeatedSubmissionSucceedsOnlyIfTheRosterHoldsTheChange` |
| It still exited 1 for `--remove` and `--add` of one name | The added member counted as one that was not removed | A name that the change adds again is compared with its new descriptor | `TestRosterHoldsAChangeThatRemovesAndAddsOneName` |
| During the upgrade, `office submit` said "no outcome yet" of a proposal that had executed | The office cannot read records then, and its message assumed that there was none | The status stays `unconfirmed`, and the message says that it may have executed | None; only the wording changed |

[Proposals](../proposals.md) have since replaced `roster submit` and its two tests.
