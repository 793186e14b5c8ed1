# A phone did not notice a fork

**Found by** a language-model tester (recovery 1, with `DETAILS=1`).

**How it showed.** Validators that were restored from backups certified a second chain without a confirmed payment. The phone kept "Confirmed", answered the
repeated `--id` with exit status 0, and confirmed a new payment on the second chain.

**Cause.** Every header with a valid certificate was accepted. One at a known height was ignored without a comparison, and no header that had proved an outcome survived a restart.

**Fix.** Each certified fact is compared with those that the phone holds:

- Headers, with the last eight, the roster transitions, and the last eight that proved something, which are stored in the commit of their outcome. Two contradict each other if they
  differ at one height, or if the higher one has the earlier roster. That covers a backup from before a roster change.
- The ends of the account's two histories, with the last proven ones. That covers a phone which was offline while the second chain passed its headers.

A contradiction is stored, and stops the wallet with `ErrFork`. Cover goes on, because a phone that has paid may be the only one that notices.

**Cost.** About 1 kB more in each commit of an answer. The keys of a retired quorum, with a phone's entry, can now stop its wallet; retired keys were already assumed to be erased.

**Not used.** Slots, since network time can step back. Parent hashes, which a phone's header does not show.

**A second tester's cases.** A payer that was reopened below its last height confirmed a payment there, since a shorter history at a lower height is no contradiction. No answer is now accepted until the
network has reached every held header. A seller that missed the heights kept a reverted carried sale. Its paid sales now count towards a lower bound of its received history.
`collect` and `status ID` still stated outcomes after a fork, and now fail with it.

**A history that has grown again.** One other payment hid a reverted one, since only counts were compared. Each reading of the incoming payments must now pass through the end of the previous one, and
leave room for every paid sale. The first balance after a carried sale includes such a reading, which takes two more slots
(`TestOfflineSellerWithAnotherPaymentReportsTheFork`, `TestReadingOfALongerHistoryReportsTheFork`).

**A fork behind a full history.** A reading ends after `HistoryLimit` payments, and the reverted one could precede those. A stored search now continues each reading, in spare packets, until it has passed the end of the previous one and found
the entry of every sale since. On one chain it ends at the oldest of those. It reports a fork only for verified pages: another hash at that end, or the start of the history without a sale. A balance check starts one too, once the wallet has read incoming payments.
It replaces the count at the end of a reading (`TestSaleBehindAFullHistoryReportsTheFork`, `TestListedPaymentBehindAFullHistoryReportsTheFork`, `TestSearchBehindAFullHistoryEndsWithoutAFork`).

The sent history had the same gap, which a language model found by reading: two other transactions on the second chain hid a reverted payment, since a balance has no page. The wallet now keeps the last eight ends that no page has reached,
and compares them with the pages that it reads anyway (`TestRevertedPaymentBehindOtherTransactionsReportsTheFork`).

**Left.** A phone that asks for nothing does not notice (`client.TestKnownIssueForkIsMissedUntilTheBalanceIsRequested`). It gets only the latest headers, which show no parent, so they are consistent with its held ones whether or not the chain has forked.
To tell the two apart it must send something that names a held height or its account. The height tells the entry when the phone paid, and a query at the start of a session identifies the phone to an exit and an observer.
So no fix keeps a phone's own traffic independent of its payments, unless headers are linked, which is another format.

**Test.** `client.TestForkIsReportedAndNothingMoreIsConfirmed`, with six schedules. `TestUncertifiedHeaderIsNoFork` shows that an entry cannot fake one.
