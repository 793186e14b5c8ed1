# A stopped clock still hid an outage in two cases

**Found by** a language-model tester, with `Config.WallClock` on real validators.

**How it showed.** The clock stood still for 200 s while the app was closed. 4 of 4 payments left at the reconnection if the app then started without signal, or if the clock was an hour fast and the payment
had been entered in an offline session.

**Cause.** The time since the last connection was measured by the wall clock alone. And only a slow clock's offset was stored, so a fast clock dated the offline payment in the future.

**Fix.** The wallet stores the entry's clock at its last connection, and an offset of either sign.

**Cost.** If a fast clock is corrected while the phone is offline, the outage of a payment that is then entered offline can count from the last connection.

**Open.** A fast clock that the wallet has never compared with an entry's can hide as much time as it is fast, if it also stops (`TestKnownIssueFastClockThatStopsHidesAnOutageBeforeTheFirstSession`).
Its store and both clocks then equal those of a wallet with a right clock that was restarted at once. So no rule delays the one payment and sends the other, as is documented for a brief outage.

**A corrected slow clock.** A second language-model tester let a slow clock be corrected offline and then stop: 4 of 4 payments left at the reconnection. The outdated offset had dated them in the future.
If that date is over 30 s after the entry's clock, the outage now counts from the last connection (`TestCorrectedClockThatStopsDoesNotHideAnOutage`), also after a brief one.
A clock that stops for as long as it was slow still hides the outage (`TestKnownIssueCorrectedClockThatStopsForItsFormerLagHidesAnOutage`).
The store and both clocks then equal those of a clock that stayed slow, with a payment from just before the start, which must leave at once.

**Tests.** `client.TestStoppedClockDoesNotHideTheTimeBeforeAnOpenWithoutALink`, `TestFastClockDelaysAPaymentOnlyAfterALongOutage`.
