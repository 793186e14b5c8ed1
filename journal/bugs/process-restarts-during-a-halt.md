# Process restarts during a halt made the chain need every member

**Found by** a language-model tester, on real processes.

Three of seven validators stopped, and operators restarted two of the others, one at a time and one of them twice. When two of the three returned, four said
`abstaining until every member has answered`, although two-thirds of the stake had never been stopped at once.

**Cause.** Only trusted peers confirmed a disk, and a process becomes trusted only with a quorum's replies. So each restart in a halt used up a trusted validator.

**Fix.** A probe reply says whether its sender has reached the heights of a confirming third, and such a peer counts towards the next one. Every third holds a signer of each certificate. By
induction over the starts, that signer either kept its disk, or has since reached the height of one that did. Nobody signs before a quorum has also been asked for witnesses,
as before. A stale disk and an unconfirmed copy make no such claim.

**Cost.** One byte in a reply. A rolled-back validator that no witness of that third exposes can confirm another disk before the quorum's witnesses expose it. The other disk is then
still at most one block behind.

**Open.** A later tester moved one validator during the halt, and then restarted two. A copy makes no claim before a quorum has replied, so the chain again needed the seventh.
That is `TestKnownIssueValidatorThatMovesDuringAHaltConfirmsNoDisk`.

**Failed attempt.** I let a copy claim the third, while it still replied as stale. That ended the halt, but a saved block was replaced in `TestCopiesDoNotPassOnAThirdThatHasStopped`, which passes without the change.
There the copies are backups. They hand each other a third whose only signer of that block has stopped, by the same order of starts as in the move. So it stays open.

**Tests.** `TestProcessRestartsDuringAHaltDoNotNeedEveryMember`, `TestRestoredDisksDoNotConfirmEachOtherBesideLessThanATrustedThird`.
