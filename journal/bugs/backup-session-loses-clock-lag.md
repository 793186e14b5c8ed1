# A first session with a backup did not record a slow clock

**Found by** `test/faults/phones.toml` under `poisson` at a5ebe7b, and traced by a language model.

**How it showed.** 44 payments of eight phones were unsigned 400 s after the load. All eight clocks were slow, by 1 to 158 hours. In the capture, each phone
first connected while the validators were starting, and completed its handshake 0.2 to 0.8 s after the response, as it does with a standby.
Each was closed before its first payload packet, or had a payment waiting at its next `Open`.

**Cause.** The wallet [stored its clock's lag](brief-outage-delays-an-hour.md) at the first header, and tried only once per `Open`. A backup's header arrives while that backup is
only the standby, so there was no network time yet and nothing was stored. The next `Open` with a queued payment took the slow clock for an outage, and drew a delay of up to an hour.
The guide allows that only for a wallet that has never had a session. The single try was already in f28d080, where the scenario passed. No release has the bug.

**Fix.** The connection also notifies the wallet when its first session starts, and a try counts only if it has a session. The measure of an outage is unchanged.

**Cost.** None beyond the commit that a first session with the usual entry already makes.

**Test.** `TestSlowClockIsKnownAfterAFirstSessionWithABackup`. Its brief outage failed 20 of 20 runs without the fix. Its other case checks that a long outage
with a stopped clock still delays the payment.
With the fix, the unchanged scenario ran once and passed under both schedules.
