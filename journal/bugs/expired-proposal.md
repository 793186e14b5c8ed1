# Expired proposals and equal issues executed

**Found by** language-model testers (money 13, aging 1, payout 9; known-money 16 and known-core 21 by reading).

**Symptom.** An issue executed 43 s after its expiry, at the end of a halt. After network time had stepped back, an expired proposal and both of two equal issues executed.
So did two equal issues around a short halt, with every clock right.

**Cause.** Expiry used the median slot of five earlier blocks. The repeat rule compared a signer's clock with slots that it assumed to ascend.

**Fix.** [Format 4](../format-4.md): a block's own slot must precede the expiry of what it executes, an expiry that the chain has reached stays reached, and an issue signs a height.

**Cost.** A proposal that expires in a block's slot is rejected one block later. An offline issue that equals any earlier one needs `--known-block`.

**Tests.** internal/consensus/replica/expiry_test.go, `TestExpiryOutlastsAStepBackAndSparesLaterProposals`, `TestOneOfTwoOpenIssuesExecutesWhateverTheSlots`.

## An open issue of 0.2.0 executed after an equal one

**Found by** a language-model tester. Records before format 3 have no amount, so the ledger compared none of them.

**Fix.** It cannot know, so it rejects (outcome 33): a proposal without a known height or a repeat slot may precede any such record. An offline issue of format 4 has the same bytes, and needs `--known-block` there.
A language-model tester then repeated a redemption offline, since that has a repeat slot. Old records have no slot to compare it with, so it is rejected too, and with it an open one of 0.3.0.

**Test.** `TestOpenIssueOfFormat2DoesNotExecuteAfterAnEqualOne`. `TestEndToEndUpgradeUnderLoad` expected the open issue of 0.1.0 and 0.2.0 to execute. It now requires the rejection, proposes it again, and checks the same balances.
`TestFormat1OfficeStateIsConverted` shows the default expiry with a closure in place of an issue.

## A step back after a long halt revived a proposal

**Found** by reading the rule that remembered a jump of over an hour only slowly, since it might be wrong clocks.

**Fix.** That guess is deleted: an expiry that any certified block from the known height on has reached stays reached.

**Cost.** A brief forward jump of most clocks voids the open proposals whose expiry it passes. The rejection says how to sign again.

**Test.** `TestStepBackAfterALongHaltRevivesNoProposal`. It replaces `TestBriefJumpForwardVoidsNoProposal`, which required the opposite outcome for the same blocks.

**Open.** `TestKnownIssueBriefJumpForwardVoidsAProposal` has that assertion again, after a language-model tester saw that it had no row. No rule satisfies both tests: execution is a function of the blocks, and both have a jump past
the expiry and a step back, which differ only in which of the two was the true time. Each rule has been written and run, and each fails the other's test.
