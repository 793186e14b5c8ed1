# A brief outage delayed a payment by up to an hour

**Found by** a language model, when it [restored](../weakened-tests.md) `no_outcome` under churn.

**How it showed.** In `test/faults/phones.toml`, 490 of 7,135 payments were still unsigned 400 s after every phone was online. All their phones had slow clocks,
and most had been offline for under two minutes. After the first fix, `carried-churn.toml` left 12 payments of three phones, two with fast clocks.

**Cause.** An `Open` with nothing queued forgot the last connection. No release has either consequence.

- The next `Open` took the stored wall clock for the entry's, so a clock that was slow by hours counted as an outage of hours.
- If the next one needed over 30 s to connect, it assumed an outage of an hour.

**Fix.** The wallet keeps the lag of its clock and the time of its last connection across any number of `Open` calls. It first stored the lag only with a packet. Under `poisson`,
phones were closed before their first one, so it now also stores it at the first header.

**Cost.** One more commit when a clock is first found slow. A slow clock still counts as an outage in a wallet that has never had a session.

**Tests.** `client/outage_clock_test.go`.
