# Two distant mixes stay in use and do not wait for each other

**Found by** a language-model tester, on seven real validators behind a delaying proxy.

**How it showed.** A middle and an exit each had a round trip of 0.44 s to the others, and so 0.88 s to each other. 30 of 146 payments took over 15 s, and up to 40 s, while every status said `ready`.
An entry and a middle cost 21 of 164. With 0.76 s between the two it was 0 of 199. Before [the limit fell from 1 s to 0.8 s](distant-mix.md), 0.88 s cost 1 of 191.

**Cause.** Each suspects the other, and a batch does not wait for a suspect. One validator's stake excludes nobody, so phones still route through both.

**Fix.** A suspect whose only fault is a round trip of up to 1 s is reported, but batches and proposers still wait for it.

**Failed first.** With only the batches waiting, 17 of 136 payments were slow. With a limit of 0.9 s, one exit at 0.87 s made 32 of 109 slow.

**Left at first.** Beyond 1 s the two still dropped each other's replies, as in 0.3.0. No fix was tried then: waiting longer would let one faulty mix use a batch's whole timeout.

**Rerun.** The two pairs had 2 of 143 and 0 of 144 slow payments. A middle or an exit alone at 0.87 s had none of 160.

At 0.96 s, 12 of 154 are slow (18 of 150 before these fixes). A test that requires no lost slot cannot serve as a control: at 0.68 s, 19 of 120 runs lost one to three of their payments' slots.

**Tests.** `TestDistantSuspectIsAwaitedUpToOneSecond`, `TestProposerAwaitsADistantSuspect`, and for 1.08 s `TestKnownIssueTwoDistantMixesOfAdjacentLayersLoseTheirReplies`.

[distant-members.md](../distant-members.md) has the later fix for 1.08 s, and the tests that replace these.
