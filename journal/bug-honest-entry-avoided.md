# Short outages moved phones off honest entries

**Found by** a language model's [review](format-3-review-mix.md) (known-mix 12). Its test had since been given a seed and a period that passed.

**How it showed.** A phone that lost one header in five avoided its entry, and so did a Poisson phone with 8 s outages. It was then apart from its group for 60 slots.

**Causes and fixes.**

- A frame is retransmitted for 6 s, so an outage lost a header, and each missing header fails about five probes. The entry now sends the previous header again unless the phone has named its height.
- Four outages that each ended during the first handshakes looked like another copy of the wallet. A ping on the old session now precedes those handshakes.

In 64 Poisson runs with four patterns of outages, 9 phones avoided their entry after the second fix, and 1 after both.

**Cost.** One more header in a slot after a lost one. Under `poisson` also in each slot in which the phone sent no frame, which is about a third.

**Left.**

| case | why | test |
|---|---|---|
| A Poisson phone that is offline half of the time loses most probes. | An entry can imitate a short outage when it sees a probe's pair, so those losses must count. | `connection.TestKnownIssueFrequentOutagesMoveAPoissonPhoneOffItsEntry` |
| Most of a layer drops packets. | The phone sees the same as behind a faulty entry. | `connection.TestKnownIssueMostOfALayerMovesAPhoneOffItsEntry` |
| A minority excludes an honest validator with the help of a failed path, a flood or delayed blocks. | Not attempted. | `inprocess.TestKnownIssueMinorityAndOneFailedPathExcludeAnHonestEntry` |
| A member that is readmitted with its first descriptor has no mix key for two rotations. | Not attempted. | `mixkey.TestKnownIssueReadmittedMemberHasNoMixKey` |

**Test.** The cases `frequent outages of 8 s` and `every fifth beacon is lost` of `connection.TestPhoneDoesNotAvoidAnHonestEntry` fail without the fixes.
