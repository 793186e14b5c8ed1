# A running copy paid a list again under another name

**Found by** a language model, which read a test that called it a limit and reproduced it on real processes.

**How it showed.** A wallet and its file copy both ran, and each paid one file under a name of its own. Every row was paid twice.

**Cause.** Two copies compete for the next sequence number, and the ledger executes one of them. An uncarried code breaks that: the two lists then have different numbers, and both execute.

**Fix.** The two sides of that gap get one rule each.

- If the stale copy's number is the lower one, the ledger decides. From format 6 on, a list of own money begins only above every executed number. Otherwise its transaction gets `OutcomeStaleCheck` and leaves no record.
- If it is the higher one, the stale copy has an open code itself. A wallet with such a code signs a list only after a new proof.

**Dropped.** A new proof before every list costs each list two slots. A field that names the signer's last known entry would also close the case below, but changes the transaction, its packed form and its size.

**What failed first.** The wallet asked whether a code was open when the list was entered. The next packet then depended on the latest reply, which `TestPacketDoesNotDependOnTheReplyToThePreviousOne` showed.
It now asks whether its last signature was a code, and takes the proof only from a later packet.

**Left.** With an open code, two lists that are entered within two slots can both execute, and so can a stale copy's single payment. The same rules for single payments would delay purchases, or void codes that are carried out of order.

**Cost.** If the wallet's last signature is an open code, a list of own money is signed after 35.5 s in place of 5.3 s, or 49 s in place of 9 s before the first balance check (simulated, 10 s slots, one run each).
By the protocol, a list also loses two slots if a later payment overtakes its first transaction. Other lists and all payouts are unchanged.
The benchmark's record omits a stale transaction, as it omits a cancel.

**Tests.** `TestRunningCopyDoesNotPayAListAgainUnderAnotherKey` fails without either rule, and replaces the test of the limit. `TestListThatALaterPaymentOvertakesIsPaidOnce` covers the wallet's own reordering.
`TestListOfMoreTransactionsThanTheLimitNeverPauses` has an open code, so it now counts its slots from the first transaction.
