# Stored outage state delayed a payment with full signal, and a restart cancelled a delay

**Found by** a language-model tester of the phone's fixes.

**How it showed.** After a finished offline purchase, the first payment after the next start waited up to an hour. And if the app was started twice without signal, a payment left at the reconnection.

**Cause.** One flag recorded a lost link for the whole wallet. It outlived its transactions, and `Open` took it for a waiting order. The time before `Open` was measured only if no order waited.

**Fix.** The flag is gone: a lost link marks each open transaction as unacknowledged, before the packet is filled, and that mark ends with the transaction.
`Open` never replaces `ConnectedAt`. Whenever the first session takes over 30 s, the outage counts from it.

**Sessions without a packet.** In `carried-churn.toml` under `poisson`, a phone was twice closed before its first packet. Its next start took 34 s to connect, and it assumed an outage of an hour,
although the guide counts from the previous session. A session that starts within 30 s of `Open` is now stored at its first header.

**Cost.** One more commit for each start with a link. The schedule and size of packets are unchanged.

**Tests.** `client.TestLostLinkWithOnlyACodeOpenDelaysNoLaterPayment`, `TestReopeningWithoutALinkKeepsTheTimeBeforeOpen`, `TestSessionWithoutAPacketCountsAsOnlineTime`.
