# Formats 1 and 2 did not certify what four answers need

**Found** in reviews of the upgrade by language models. All four are open. In each, two histories that need different answers give the verifier the same input.

| test | the two histories | present answer |
|---|---|---|
| `TestKnownIssueFalseSlotAtItsEndMovesAPeriod` | The proposer of a period's last block claimed the next slot, or that block really was a slot late. No voter checked a slot | The claim counts. Refusing would refuse every date before 0.3.0. `--first-height` and `--last-height` are exact |
| `TestKnownIssueFormat1TransitionToAGrownRosterDoesNotVerify` | The old roster certified the block of the change, or the same validators, now a minority, precommitted a later block that was never saved and names the same roster | Refused, since accepting would prove a payment that was never made |
| `TestKnownIssueKeyReplacedInFormat1GetsAnAccountAgain` | A key was replaced, or another one was. The states differ only in a transaction's hash, whose salt the ledger lacks | Validators search the blocks, and one honest answer suffices. Proving an absence takes the bytes of every office transaction of format 1, which would show the registrar all amounts |
| `TestKnownIssueLostFormat1BlockStopsEnrolment` | The lost block replaced the requested key, or did not | The lookup fails. Answering would give the previous row's wrong answer without any faulty validator |
