# Short outages moved phones off honest entries

**Found by** a language model's [review](../format-3-review-mix.md) (known-mix 12). Its test had since been given a seed and a period that passed.

**How it showed.** A phone that lost one header in five avoided its entry, and so did a Poisson phone with 8 s outages. It was then apart from its group for 60 slots.

**Causes and fixes.**

- A frame is retransmitted for 6 s, so an outage lost a header, and each missing header fails about five probes. The entry now sends the previous header again unless the phone has named its height.
- Four outages that each ended during the first handshakes looked like another copy of the wallet. A ping on the old session now precedes those handshakes.

In 64 Poisson runs with four patterns of outages, 9 phones avoided their entry after the second fix, and 1 after both.

**Cost.** One more header in a slot after a lost one. Under `poisson` also in each slot in which the phone sent no frame, which is about a third.

**Left.**

| case | why | test |
|---|---|---|
| A Poisson phone that is offline half of the time loses most probes. | An entry can imitate a short outage when it sees a probe's pair. See the attempt below. | `connection.TestKnownIssueFrequentOutagesMoveAPoissonPhoneOffItsEntry` |
| Most of a layer drops packets. | The phone sees the same as behind a faulty entry. See the proof below. [Cut links](../cut-links.md) have since closed it for up to half of the paths. | `connection.TestKnownIssueMostOfALayerMovesAPhoneOffItsEntry` |
| A minority excludes an honest validator with the help of a failed path, a flood or delayed blocks. | Not attempted. A higher threshold only needs more failed paths, and would keep a mix that a third cannot reach. | `inprocess.TestKnownIssueMinorityAndOneFailedPathExcludeAnHonestEntry` |
| A member that was readmitted with its first descriptor had no mix key for two rotations. | Closed: that descriptor is [now refused](retired-vote-key.md), so its expected-failure test was removed. | `inprocess.TestRemovedValidatorErasesItsVoteKey` |

**An attempt for the first row.** A probe whose pair was unacknowledged counted only if one of three random validators answered a status request, which an entry cannot prevent. Of 24 runs of 1,000 slots with four patterns
of outages, 18 left their entry before, 8 with that rule, and 5 once the entry also retransmitted single replies for 15 s. Acknowledged probes still lost their replies in an outage, which the phone does not notice.
The rule added traffic to other validators and left the bug, so it was dropped.

**No fix on the phone for the second row.** An entry sees each packet's middle. A faulty one can drop all packets except those for one middle, and say that it forwarded them. Its phone then receives exactly what it receives from an honest entry
whose other middles drop packets, so any rule decides both cases alike. A phone that stays gives a faulty entry the choice of its middle, and with that middle's key the exit of every packet that arrives. Trying another entry is the move itself.

**Test.** The cases `frequent outages of 8 s` and `every fifth beacon is lost` of `connection.TestPhoneDoesNotAvoidAnHonestEntry` fail without the fixes.
