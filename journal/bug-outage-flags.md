# Stored outage state delayed a payment with full signal, and a restart cancelled a delay

**Found by** a language-model tester of the phone's fixes.

**How it showed.** After a finished offline purchase, the first payment after the next start waited up to an hour. And if the app was started twice without signal, a payment left at the reconnection.

**Cause.** One flag recorded a lost link for the whole wallet. It outlived its transactions, and `Open` took it for a waiting order. The time before `Open` was measured only if no order waited.

**Fix.** The flag is gone: a lost link marks each open transaction as unacknowledged, before the packet is filled, and that mark ends with the transaction.
`ConnectedAt` is written only by a connected packet. Whenever the first session takes over 30 s, the outage counts from it.

**Cost.** None in traffic: the schedule and size of packets are unchanged.

**Tests.** `client.TestLostLinkWithOnlyACodeOpenDelaysNoLaterPayment`, `TestRestartWithoutALinkKeepsTheTimeBeforeOpen`.
