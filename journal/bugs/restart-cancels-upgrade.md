# A network restart cancelled an applied upgrade

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** All validators stopped at the block that scheduled an upgrade, and their operators approved a restart. The old programs then certified a restart block in the old format, before they had switched.

**Cause.** An approval holds for three heights, and any restart block cleared the upgrade.

**Fix.** A program takes no part in a restart while a later format is scheduled. From format 6 on, such a restart block is also invalid.

**Cost.** Operators can no longer abandon a scheduled release by a restart, which a test had required. They had 3 s for that. A corrected build of the new format remains the way out.

**Tests.** `TestEarlierApprovalOfARestartCancelsNoUpgrade`, `TestScheduledUpgradeEndsTheVotesOfItsFormat`.
