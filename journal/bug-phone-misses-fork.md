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

**Left.** A reading ends after `HistoryLimit` payments, and a sale could precede those (`client.TestKnownIssueForkBehindAFullHistoryIsMissed`). Excluding that needs the whole history, or a proven lower bound of the sale's height. A header
cannot be linked to an earlier one, and a carried code's proof does not show its block. Asking the entry for the held header would tell it when the phone paid.

**Test.** `client.TestForkIsReportedAndNothingMoreIsConfirmed`, with six schedules. `TestUncertifiedHeaderIsNoFork` shows that an entry cannot fake one.
