# Droppers lose their links

## Problem

A mix that discarded onions stayed in use until the operators removed it. In `droppers.toml`, one exit of eight cost a p99 of 37 s and a maximum of 138 s, since a phone
pins the exit of its third lost packet. Certified exclusion had let a minority [remove honest mixes](format-3-review-mix.md#bounding-what-probes-can-remove), and the
[bypass](dropper-bypass.md) went with the alternative mixes.

The remaining report was wrong too. `TestEarlyBundlesCannotEndTheWaitForHonestOnes/exits` failed by chance: with five silent exits of ten, an entry loses half of its probes
through every middle, and its score for an honest one is a random walk that sometimes reaches the limit. The test was right, and the entry blamed the wrong hop.

## Options

Loopix's loops show that something drops, but not who. Miranda (Leibowitz et al., USENIX Security 2019) drops the link between two mixes without deciding which of them is at fault.

| option, on paper unless chosen | result |
|---|---|
| Exclude a mix that most of an adjacent layer reports | Two-thirds of one layer, 22% of the stake, remove every honest mix of the next. |
| Require the whole layer | One accomplice keeps a dropper in use. |
| Every validator probes every exit | An exit answers all but the middles. |
| Weight each mix by its intact links | An accomplice keeps a share of the loss, and one bad pair is not expressible. |
| Count the missing replies of real packets | Free, and 9 to 156 samples a link and slot. But a dropper can return garbage, a phone can send garbage, and the routes would depend on the fate of payments. |
| An entry reveals its lost probe, and the middle checks the exit's reply | Exact in Miranda, which has signed receipts. Here a faulty entry sends the inner packet through a faulty middle first, the exit drops the replay, and two honest mixes cut their link. |
| **The upstream end reports the link, and phones avoid it** | Chosen |

| question | choice | why |
|---|---|---|
| How phones get the links | In the header, as up to 8 bitmaps that each cut all links within them | The matrix has 1,600 B. Honest reporters agree, so one bitmap of 31 B covers all dropping exits. A healthy header is unchanged. |
| How a path is drawn | Uniformly among the intact ones | Drawing the exit first lets it keep only its accomplices' links: both hops are then faulty in 10% of the packets and not 1.2%, with a tenth of the mixes. |
| An entry's power | An eighth of the middles, and those that most entries report | Otherwise one entry sends all of its phones through one middle. My first version let 41 entries and one middle also select one exit, and so trace every packet; see [the bound](#a-bound-that-holds-for-any-reports). |
| How 80 mixes learn quickly | 16 probes a slot, and follow-ups once anybody reports the hop | Testing every link would add a fifth to an exit's packets at the design point. |
| Report after one loss | No, after two slots | Each change costs every phone a full beacon. |
| Floods | Losses on a link at three-quarters of its quota do not count | Three entries of ten can overrun an honest exit's quota. |

## An entry cannot see who lost its probe

A middle's test involves two parties. An entry's involves an exit, because a middle could tell any shorter path from payload. My first rule was a race: the middle
reports an exit after two lossy slots, the entry needs four, and it disregards losses on the links that the middle has reported. That ends the failure above for every draw.

It was not enough. I then let the exits take turns, so that each loses one slot in eight and stays below the middle's score. The fix is that a middle which has losses to
as many exits as an entry would need reports all of them. The table gives an honest middle's cut links to 80 entries over 100 slots, as mean and maximum, in the model of `hopmodel_test.go`.

| faulty exits | the race alone; taking turns | with the fix; taking turns | with the fix; worst of 2%, 5%, 10% and 30% random loss |
|---|---|---|---|
| a third | 21, 42 | 0, 0 | 0.02, 1 |
| half | | 0, 0 | 0.12, 2 |
| two-thirds | | 1.4, 14 | 6.5, 52 |
| 79 of 80 | 69, 80 | 15, 64 | 60, 80 |

The last row is 33% of the stake, and is a limit: the paths through that middle do lose a tenth of their packets, and neither it nor an entry can show where.

## Results

One quiet 32-core machine. "Before" is c3f9c084, and "now" adds only this design. Every record passed its check. Cells are p99 and maximum in seconds, from the seventh slot of the fault.
The small scenarios ran side by side on four cores each.

| scenario | fault | before | now | reported links |
|---|---|---|---|---|
| `droppers.toml`, three runs | an exit drops all | 33.1, 149; 36.8, 156; 31.8, 141 | 12.9, 15; 13.0, 17; 13.0, 16 | |
| | and a middle half | 40.6, 106; 39.2, 105; 40.1, 100 | 12.9, 19; 12.9, 19; 12.9, 16 | 16 in each: the droppers' links |
| `droppers-mixed.toml`, one run | an entry drops half | 30.9, 72 | 14.0, **49** | |
| | and a middle and an exit a fifth | 23.0, 69 | 13.2, 23 | 16 |
| `droppers-large.toml`, one run | 4 of 80 exits drop all, and 4 middles half | 24.0, 75 | 14.5, 24 | 641; the droppers have 640 |

In the large run, 6% of the payments lost a slot for three slots, then 4.5%, 3.0%, 1.6% and none. It sent 43% more probes than before. A healthy run of `payout-deadline.toml`, shortened to 80 s,
reported no link and sent no more probes. Its CPU time could not be compared, since the host was busier during the run of the old version.

The model gives the percentage of packets lost in some slots of a fault (`-run DroppersLose -v`, with and without `-model-validators 240`; one seed):

| droppers | loss | slots 4, 7 and 10 at 24 validators | at 240 |
|---|---|---|---|
| one exit | 100% | 0, 0, 0 | 0.92, 0, 0 |
| | 20% | 1.6, 0, 0 | 0.24, 0.07, 0 |
| one middle | 50% | 2.3, 0, 0 | 0.58, 0, 0 |
| | 20% | 1.6, 0.94, 0 | 0.25, 0.21, 0.02 |
| a quarter of both layers | 100% | 0, 0, 0 | 42, 0.02, 0 |
| | 50% | 16, 0, 0 | 23, 8.8, 0 |

A dropper that answers on its cut links, and drops everything once they return, drops in 11 (exit) or 21 (middle) of 500 slots. With one bundle in a thousand late, 4 of
200 slots at 240 validators had a cut link.

A phone that had lost three packets sent checks of its exit although the link was already cut, so the test of an unlinked mix failed in 3 of 10 runs. A cut of a lost
packet's link now ends the checks: 32 of 32 runs pass.

## A bound that holds for any reports

The rules above bounded each party's power alone. Together, 41 entries could leave their phones one middle, which kept 40 exits, of which 37 were malicious: 79 of 240 validators
traced 37 of 40 of those packets. Tracing needs a path, so the quantity to bound is the probability of a path. The figures are derived, for layers of 80.

| option | greatest factor on a path | result |
|---|---|---|
| The remaining middles keep half of the average number of exits (`d8398ff9`) | 160, or more if other middles lower the average | Removed |
| Each mix cuts at most a quarter of its links | 1.78 | A middle that reports all exits keeps 60 links that entries do not test, so one dropper or one unlinked middle stays in use for good. If entries tested them, 21 exits could frame a middle. |
| Each entry keeps 9/16 of its paths | 1.78 | A quarter of both layers uses the whole budget, so one stray report leaves a dropper in use. |
| **Each entry keeps half of its paths** | 2 | Chosen. The attack above traces at most 1.2%. |

The directory applies the budget, so that the worst droppers are still cut when it is exceeded. The phone checks it again, since suspicion certificates and the weights of slow mixes change its
paths after the directory has counted them. That check also closed two smaller leaks of a pinned exit. The exit could drop until only its accomplices had a link, and so select the middle.
And one entry with 70 middles could remove all paths to it, and so have it replaced. A packet can now take a link that is already cut, and its loss must not end the checks of its exit.

The price is that droppers on over half of the paths stay in use. That includes one middle and one exit in layers of three.

Each change of the groups costs every phone a full header, and one middle could cause one in every block.

| option | result |
|---|---|
| Accept reports only in every fourth block | Entries disregard a middle's links only once its report is in the directory, so they would blame it first. |
| Change the groups in every fourth block, or when a majority newly reports a hop | The late reporters of a real dropper wait, as does every single bad link. |
| A limit for each reporter | Faulty middles take turns. |
| **One token bucket for the groups: a burst of 12, and then one change in 4 blocks** | Chosen. Without an attack nothing waits, and under one a cut waits up to three blocks. |

The scenarios were not run again. The model applies both rules, and its tests pass unchanged.

## Dropping entries

An entry can tell a validator's probe from a phone's packet, so no tally of probes stops a malicious one, and an exclusion would move phones. One that is merely broken
says in each slot frame whether it forwarded the packet. A phone left after three refusals in a row, which takes 14 slots on average at a loss of 50% and 155 at 20%.
It now also leaves after three in 30 slots, which takes 6 and about 15 (derived). With one entry of eight, that misses the maximum of 45 s at a loss of 50%, and by arithmetic the p99 of 15 s at 20%.

| not built | why |
|---|---|
| Two refusals | An entry that is over its capacity for two slots would scatter its phones. My first version also counted frames that had waited in the entry's socket, with the same effect. |
| Middles and exits report entries, and a third of the stake excludes one | It would move whole groups, in about five slots. But it needs a probe from each of 160 validators in each slot, and a quick restart of an entry looks the same. |

## Left open

- Entries disregard the links in a middle's report, while phones avoid only those in the header. A review by a language model found that 8, 16 and 27 middles which each report 40 random exits leave
  0.6%, 5.3% and 12.5% of the paths reported, uncut and untested. If entries tested those too, the same mixes could crowd out an honest middle's report and have it removed.
- An exit that discards only requests or hand-offs answers every probe. Only payments could show it, and they must not affect the routes.
- A quarter of both layers at a loss of 20% needs 10 slots at 24 validators. At 240 it still loses about 1.2% in the twelfth and the fifteenth, so the model's test fails for that size.
- `TestKnownIssueMinorityAndOneFailedPathExcludeAnHonestEntry` remains. It concerns the live set, which this rule does not touch.

## Replaced tests

| test | same schedule, now |
|---|---|
| `TestFaultyExitsFrameAtMostAThirdOfTheMiddles` | `TestFaultyExitsFrameNoMiddle` |
| `TestEarlyBundlesCannotEndTheWaitForHonestOnes` | Nine faulty exits may no longer make entries name middles. The bound of three named middles is gone, since an entry now names all nine faulty ones. |
| `TestDroppersStayWithinAThirdOfAShrunkLayer` | Gone with that bound. `TestEntriesCutOverAnEighthOfTheMiddlesOnlyAsAMajority` tests the new one. |
| `TestTenthOfTheMixesDroppingPayloadIsReportedAfterTenSlots` | `...CostsNoPaymentAfterTenSlots`: no lost slot, in place of 35% |
| `TestEntriesAndAMiddleCannotSelectOneExit` | A case of `TestEachEntryKeepsHalfOfItsPathsWhateverIsReported` |
| `TestMostOfALayerCannotMoveAPhoneOffItsEntry` | Five dropping middles of six now lose two-thirds of the packets, and one of nine phone seeds moves its phone. So it is a known issue again, with 13 of 14, and `TestHalfOfALayerCannotMoveAPhoneOffItsEntry` tests the bound. |
| Two known issues | Ordinary tests with the same limits |
