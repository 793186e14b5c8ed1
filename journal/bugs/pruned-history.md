# Repeat checks read a history of 50 payments

**Found by** language-model testers (money 5, 17 and 21, record 3).

**How it showed.** A rerun of 51 commands paid all again. After a restart the newest outcome was pruned first. A rejected payment was "made before". An own payment was listed as another copy's.

**Cause.** The displayed history was the only record, was cut by count, and was loaded in the order of creation.

**Fix.** The client keeps every payment for an hour of certified time, and the last 50 lists, beside what it displays. Outcomes have a stored order. A pruned key keeps its outcome and a digest of its rows. Own entries are excluded from the unread history by index. Without a connection the hour is measured up to the latest proof, so setting the clock forward no longer ends it.

**Cost.** The store grows with the payments of one hour, and a seized wallet shows older lists. A wallet that has not connected needs `--id` to repeat its latest payment, however old.

**Tests.** `TestRerunOfMoreCommandsThanTheHistoryHoldsPaysNothing`, `TestListOutlastsLaterPurchases`, `TestPrunedKeyKeepsItsOutcome`, `TestHistoryKeepsTheOrderOfOutcomesAcrossAReopening`, `TestOwnPrunedPaymentIsNotListedAsAnotherCopys`. `TestRandomCommands` now runs up to 150 commands with histories of 1, 3 and 50.

**Tried, and what remains.**

Keeping every list's accounts for ever would recognise a changed file of any age, and would name every recipient on a seized phone after its key is replaced. It was not done.
