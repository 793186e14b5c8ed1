# State of an earlier roster outlived its change

**Found by** a language model's [review](../format-3-review-mix.md) (known-mix 14).

| how it showed | cause | fix | test |
|---|---|---|---|
| After a change of only a member's mix key, anybody could replay its earlier announcement, and so restore a revoked key for an epoch | The signature did not cover the roster's mix key | From format 4 on it does | `mixkey.TestMixKeyChangeVoidsEarlierAnnouncements` |
| One statement before a roster change suppressed that slot's suspicion certificate | The entry's collector kept the first statement's roster | A new roster starts a new collector | `mix.TestStatementBeforeARosterChangeDoesNotSuppressTheCertificate` |
| The new holder of an ID inherited a congestion mark for up to 360 slots | Marks were kept by ID | They are discarded with the holder, and so are its late bundles | `mix.TestNewHolderOfAnIDHasNoCongestionMark` |

**Cost.** An announcement that a change of its member's mix key overtakes is signed again after the next block.
