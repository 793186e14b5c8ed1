# Bugs

Each file records one fault: how it showed, its cause, and the fix with its test. An entry describes the code of its time, and many name mechanisms that a later design has removed.
[Known issues](../../README.md#known-issues) lists the bugs that are open today, and the [journal's index](../README.md) the design decisions.

## Forks and restored disks

- [Keys that were erased on the abandoned chain prevent "After a fork"](erasure-on-an-abandoned-chain.md)
- [An expired approval erased the record of an earlier recovery from a fork](expired-abandon-approval.md)
- [After a fork, the other chain went on confirming payments](fork-continues.md)
- [A member of the abandoned chain stopped validators that held no matching approval](late-member-without-approval.md)
- [`mobile` stated outcomes after a fork](mobile-outcome-after-fork.md)
- [The office did not notice a fork](office-fork.md)
- [A phone did not notice a fork](phone-misses-fork.md)
- ["After a fork" could not resume every chain](recovery-after-a-fork.md)
- [A refreshed backup of an earlier release counted as the original](refreshed-backup.md)
- [A refreshed backup of `data/` alone counts as the original](refreshed-data-backup.md)
- [After a fork, a process start loses the published mix keys](reloaded-mix-key-ring.md)
- [Restored disks certified a second chain](restored-disks-fork.md)
- [Restored keys from the `init` of 0.3.0 started the chain again](restored-initial-keys.md)
- [Keys from the `init` of 0.3.0, copied over a new `init`, start the chain again](initial-keys-over-a-new-init.md)
- [An intact validator installed another chain's snapshot](snapshot-of-another-chain.md)
- [A return to the source directories of a move reverts blocks](source-of-a-move.md)

## Halts and slow consensus

- [A validator that was behind could not catch up while the uplinks were busy](catch-up-at-the-peak.md)
- [An abandoned restart kept the chain halted](abandoned-restart.md)
- [Blocks omitted what an exit outside the plan held](exits-outside-the-plan.md)
- [A false snapshot offer delayed catch-up by a minute](false-snapshot-offer.md)
- [A lock outlasted the only copy of its block](lock-on-lost-block.md)
- [An exit that alone approves a restart hands off nothing](lone-approver-hands-off-nothing.md)
- [Accepted parameters halted the chain, or kept every mix key](parameter-limits.md)
- [Process restarts during a halt made the chain need every member](process-restarts-during-a-halt.md)
- [A validator's new process was refused the repairs that its predecessor had received](repairs-after-a-process-restart.md)
- [Accounts with full order logs slowed a block](order-log-reads.md)
- [Network time kept a clock error for good](network-time.md)
- [What a distant validator's API accepts reaches no block](distant-api.md)
- [A slowdown of all validators halted the chain for good](retransmission-loop.md)
- [After a long halt, each stopped proposer cost up to a minute](dead-proposer-after-long-halt.md)
- [A partly approved restart halted a small network](saved-approvals-not-joined.md)

## Upgrades

- [A validator could not go back before it approved an upgrade](downgrade-before-approval.md)
- [A kill during a start makes an original count as a copy at the upgrade](killed-start-counts-as-a-copy.md)
- [An upgraded validator did not understand its peers of 0.3.0](messages-during-an-upgrade.md)
- [Origin files of an abandoned upgrade hid a later restore](origin-files-of-an-abandoned-upgrade.md)
- [An original with an overwritten key file stalls the upgrade](overwritten-key-file.md)
- [The new `restart` commands accepted a validator that still ran the old release](restart-of-old-process.md)
- [An upgrade during an unfinished recovery of 0.2.0 halted the chain for good](upgrade-during-recovery.md)
- [Formats 1 and 2 did not certify what four answers need](format-1-evidence.md)
- [An upgrade counted an approver that had lost its binary](approver-without-binary.md)
- [A network restart cancelled an applied upgrade](restart-cancels-upgrade.md)
- [Root ran a program that the validator's user had chosen](staged-program-of-another-user.md)

## Storage and memory

- [Damage to redundant data, or a log reader, stopped a validator](fatal-damage.md)
- [Damage was hidden or not repaired](hidden-damage.md)
- [A roster change removed the last intact copy of old blocks](last-copy-removed.md)
- [A restart waited minutes for the deletion of the order file](order-file-deletion.md)
- [Order records exhausted every validator's memory](order-record-memory.md)
- [One unreadable sector made every start fail](unreadable-page.md)
- [`storage verify` called an emptied signing state intact](verify-empty-state.md)
- [One flipped bit stopped a mix, or halted the chain after a blackout](small-files-without-checksums.md)
- [Memory could kill a validator in four ways](memory-bounds-of-a-validator.md)

## Roster changes and keys

- [A validator knew only the roster of its own disk](later-rosters.md)
- [A renamed validator did not mix for up to two hours](renamed-validator.md)
- [A removed validator kept its vote key](retired-vote-key.md)
- [A crash left a file that yields every later mix key](leftover-mix-seed.md)
- [State of an earlier roster outlived its change](state-of-an-old-roster.md)
- [An approved change halted the chain](change-halts-the-chain.md)
- [A reboot of the leaving member ended the wait of its removal](reboot-ends-removal-wait.md)
- [A proposal undid a revocation, or a corrected address](proposal-not-superseded.md)
- [A failed move applied later](failed-move-applies.md)
- [A huge `collector_count` stopped every 32-bit phone](collector-count-stops-phones.md)
- [The `roster` commands answered from another release or an old state](roster-commands-read-old-state.md)

## The validator's status

- [The status said more than the validator knew](safe-to-stop.md)
- ["Safe to stop" ignores broken links after a start](safe-to-stop-after-a-start.md)
- [`Safe to stop` ignores broken links just after a roster change](safe-to-stop-after-a-roster-change.md)
- [`Safe to stop` ignores broken links on a validator that is behind a roster change](safe-to-stop-behind-a-roster-change.md)
- ["Safe to stop" counted a mix without a link to the next layer](safe-to-stop-beside-an-unlinked-mix.md)

## Mixes and routes

- [Short outages put a dead validator back into the live set](dead-member-readmitted.md)
- [Short outages put a deaf validator back into the live set](deaf-member-readmitted.md)
- [A mix that received nothing stayed in use beside a degraded one](deaf-mix-stays-in-use.md)
- [A distant mix stayed in use and lost its replies](distant-mix.md)
- [Two distant mixes stay in use and do not wait for each other](two-distant-mixes.md)
- [Late exits cost an honest path its replies](late-exits.md)
- [A mix without a link to an adjacent layer stays in use](unlinked-mix-stays-in-use.md)
- [After a second restart within a minute, a validator mixed after 58 s](second-restart.md)
- [A short DNS outage at the start cost 30 s](dns-outage-at-start.md)

## Floods and hostile input

- [A flood from forged addresses blocked status requests and lookups](forged-flood.md)
- [Three phones used up the exits' block reads](page-budget.md)
- [Input was parsed before it was bounded](unbounded-input.md)
- [An exit withheld the entry that proves a code expired](expiry-proof-withheld.md)
- [Anonymous sign-ins blocked every sign-in](flood-of-sign-ins.md)

## The phone's connection

- [While phones took turns, no query had a result](queries-in-turns.md)
- [WebSocket phones lost most of their turns](websocket-closed-between-turns.md)
- [A phone on WebSocket stayed offline for 40 s after an outage](fallback-polls-starved.md)
- [A phone tried blocked UDP in every slot](udp-retry-every-slot.md)
- [Short outages moved phones off honest entries](honest-entry-avoided.md)
- [Reordered headers moved a phone off an honest entry](reordered-header.md)
- [Sessions outlived their token authority, and not their slots](revoked-token-session.md)
- [Stalled phones skipped a slot](skipped-slot.md)
- [Retransmissions left no room for the search for a backup](spent-budget-delays-failover.md)
- [A wallet stayed on UDP that passed only handshakes](udp-handshake-only.md)
- [On a slow disk, one list stopped every payment](slow-store-sends-nothing.md)
- [Codes without an answer starved a seller's payments and queries](starved-outbox.md)

## Leaks

- [The wallet died when money arrived](notification-kills-wallet.md)
- [Reused exits and alternative mixes stalled and exposed phones](censoring-entry.md)
- [The wallet's work showed in the times of a phone's datagrams](datagram-timing.md)
- [A seller's later query showed that a reply had been late](renewed-request-ignores-statement.md)
- [A grant's addresses identified its phone](grant-addresses.md)
- [An entry that withheld replies linked a payment, or kept its outcome](withheld-replies.md)
- [An unlocked wallet discloses payments that it has pruned](unlocked-wallet-history.md)
- [A phone polled validators whose removal it had verified](polls-of-removed-validators.md)

## The delay after an outage

- [A cold start still held payments for up to an hour](full-entry-sends-no-deferral.md)
- [Skipped slots counted as the phone's outage](turns-count-as-outage.md)
- [A first session with a backup did not record a slow clock](backup-session-loses-clock-lag.md)
- [A brief outage delayed a payment by up to an hour](brief-outage-delays-an-hour.md)
- [An overloaded entry delayed a payment by up to an hour](overload-delays-an-hour.md)
- [The delay after an outage exceeded its bound under `poisson`](delay-counts-packets.md)
- [The delay after an outage was drawn again for a payment that had left](delay-drawn-again.md)
- [A delayed balance request blocks the refresh after a sale](delayed-request-blocks-refresh.md)
- [A delayed transaction left with the resend of an executed payment](delayed-transaction-joins-a-resend.md)
- [A payment that was sent directly left at every reconnection](direct-send-skips-delays.md)
- [A wallet's first balance request is delayed after its query has left](first-balance-request-delayed.md)
- [Stored outage state delayed a payment with full signal, and a restart cancelled a delay](outage-flags.md)
- [Some outages did not delay their transactions](outage-not-counted.md)
- [A payment that was entered early in an outage left at the reconnection](payment-early-in-outage.md)
- [A balance request left at the reconnection](query-at-reconnection.md)
- [A signed payment left before its `leaves_at`](signed-payment-leaves-early.md)
- [A stopped clock still hid an outage in two cases](stopped-clock-hides-outage.md)
- [A transaction that 0.3.0 signed was never delayed](upgraded-transaction-not-delayed.md)
- [With short service hours, a payment of the closure missed the next opening](delay-beyond-short-service-hours.md)

## Copied and restored wallets

- [Two copies of a wallet paid twice](copies-pay-twice.md)
- [An early backup kept paying, two copies both stopped, and a takeover was lost or invented](which-copy-continues.md)
- [A running copy paid a list again under another name](stale-copy-pays-a-list.md)
- [One key was paid twice by a restored wallet](key-paid-again.md)
- [A wallet without a copy held a payment](held-without-copy.md)
- [The payments of other copies were listed wrongly](other-payments.md)
- [A receipt of another copy's code settled nothing](receipt-of-another-copy.md)
- [A restored wallet held the end of a long payout](restored-payout-held.md)
- [A wallet that 0.1.0 had restored paid its predecessor's ID again](restored-under-first-release.md)
- [Two copies paid the later rows of one list](started-list-two-copies.md)
- [`pay-all` of a correction paid another copy's correction again](correction-after-held-rows.md)
- [A correction is not held after `pay-all` of a list that had paid nobody](correction-after-pay-all-of-unpaid-list.md)
- [`pay-all` of an edited file missed a part after held rows](edited-list-after-held-rows.md)
- [The last row of another copy's list is taken for a purchase](last-row-taken-for-purchase.md)
- [Another copy's list of one row is taken for a purchase](one-row-list-taken-for-purchase.md)
- [A purchase that shares a list's transaction holds every later payout](merged-purchase-holds-every-payout.md)
- [One purchase of a replaced key holds every later payout](purchase-holds-every-payout.md)
- [`resolve pay` paid the rows of an edited list again](resolved-edited-list.md)
- [`resolve pay` paid again what another copy had paid under another key](resolved-list-of-another-key.md)
- [`resolve pay` pays a row again if the file has become much shorter](shortened-list.md)
- [`pay-all` paid an undisclosed transaction of its own ID again](undisclosed-first-part.md)
- [A wallet of 0.3.0 and its updated backup paid one sale twice](sale-across-versions.md)

## Lists, retries and corrections

- [A renamed list, a restored phone or an upgrade paid a debt twice](repeat-check-by-name.md)
- [The review promised what the payment did not do](review-differs-from-payment.md)
- [A wallet paid a row that a conditional colour or a text box had cancelled](unread-marks-need-no-total.md)
- [One ID crashed the wallet, which never opened again](order-id-zero.md)
- [A paid ID was said to have moved no money](pruned-conflict-called-unpaid.md)
- ["Already paid" stood beside an amount that was not paid](already-paid-amount.md)
- [A corrected row was paid twice, or from the wrong money](corrected-row-paid-twice.md)
- [A correction paid an account of a pruned list without a warning](correction-after-pruning.md)
- [The correction of a list that had paid nobody was paid again](correction-of-unpaid-list.md)
- [A new list paid an account again without a warning](list-repeats-account.md)
- [A row that its payout had paid at another amount lost its warning](mismatched-row.md)
- ["Pay only what is missing" on a retry removed other rows of its list](narrowed-retry.md)
- [Two IDs became one key](non-utf8-id.md)
- [Repeat checks read a history of 50 payments](pruned-history.md)
- [The commands called a row rejected after its retry had paid it](retried-row-reads-rejected.md)
- [A rejected row was paid under another ID, and again by its list](row-paid-elsewhere.md)
- [The page could not correct a corrected row again](second-row-correction.md)

## A payout's rows and a wallet's own money

- [The wallet judged a payout's row from its own history](payout-row-judged-by-history.md)
- [A payout repeats own money that was paid after its check](own-money-after-payout-check.md)
- [An ID that had paid own money was paid again under a payout](payout-after-own-money.md)
- [The code of a payout's correction repeats own money](payout-code-on-stale-copy.md)
- [A correction under a payout repeats one that own money has paid](payout-correction-after-own-money.md)
- [A second phone paid a payout after the first had paid its rows from own money](payout-on-stale-copy.md)
- [A payout with no ID or another ID repeats a lost phone's own money](payout-with-another-id-after-own-money.md)
- [A resolved payout forgets that own money paid its rows](resolved-payout-forgets-own-money.md)
- [A resolved payout repeats own money that was paid since its hold](resolved-payout-on-stale-copy.md)

## Sales

- [A sale named a rejected buyer for another's money, and called its only payment old](sale-card-mixes-payments.md)
- [Abandoned sales took a seller's wallet to 1.5 GB](abandoned-sales-memory.md)
- ["Check if this code is paid" paid it](check-pays-code.md)
- [A direct payment of a sale stopped waiting, and an underpayment "arrived"](direct-payment-says-signed.md)
- [One payment settled two sales](one-payment-two-sales.md)
- [The most recently paid sale was deleted](paid-sale-pruned.md)
- [A direct payment named no sale](payment-names-no-sale.md)
- [The retry of a sale's payment is not linked to the sale](retried-sale.md)
- [A sale lost its direct payment](sale-loses-payment.md)
- [Other payments displaced a sale's own](sale-payment-displaced.md)

## Codes and receipts

- [Codes and payments stayed open under a false reason](open-under-a-false-reason.md)
- [A backup from before a roster change called a genuine receipt damaged](backup-calls-receipt-damaged.md)
- [A paid code got no outcome after its buyer's key was replaced](code-after-key-replacement.md)
- [Roster changes made receipts and invitations unreadable](codes-grow-with-roster-changes.md)
- [The receipt of an expired code was called false](expired-code-receipt.md)
- [A queued payout row gets no cancellation code](payout-row-without-cancel-code.md)
- [A repeated `pay --carry` printed a cancelled code, or none](repeated-carry.md)

## Balances

- [After a peak, no balance check was answered](queries-stall-after-peak.md)
- [A carried balance check returned the balance of an earlier one](carried-check-old-balance.md)
- [A balance check omitted the newest incoming payment](older-incoming-reading.md)
- [A balance check ended with the old balance](stale-balance.md)
- [A `mobile` wallet that was not started could not read its incoming payments](stopped-mobile-wallet-reads-no-incoming.md)
- [A watched sale of a busy shop keeps the balance pending](watched-sale-keeps-balance-pending.md)

## The wallet's store, callbacks and messages

- [No callback followed a deadline that passed while the app was stopped](deadline-while-stopped.md)
- [An expired device token showed only as "No signal"](expired-token-says-no-signal.md)
- [After a full disk, a paid sale said "No signal"](full-disk-says-no-signal.md)
- [An interrupted `create`, `wipe` or enrolment could not be repeated](interrupted-wallet-steps.md)
- [A listener that called the wallet deadlocked it](listener-deadlock.md)
- [A lost store segment rolled the wallet back without an error](lost-store-segment.md)
- [A change that coincided with `mobile.Start` was acknowledged and lost](lost-update-at-start.md)
- [Paying commands and pages stated what is not so](payer-messages.md)
- [A declined payment stayed authorized, and Back paid it](declined-payment-stays-authorized.md)
- [Back showed the 18 words, and set a new PIN](phrase-in-history.md)
- [Another app could join the wallet's task, and a VPN left stale name servers](android-task-and-vpn.md)
- [A new wallet did not announce its first money](first-money-not-notified.md)

## The office's approvals

- [Access to the console outlived its revocation](console-access-after-revocation.md)
- [A correction by ID erased the payout's name](correction-by-id-erases-name.md)
- [Delayed office instructions acted on a state that their signers had not seen](delayed-instructions.md)
- [Expired proposals and equal issues executed](expired-proposal.md)
- [What executed was not what the approvers typed or read](office-approvals.md)
- [The first fixes of corrections and freezes left gaps](office-corrections.md)
- [Offline approvers acknowledged what they had not seen](offline-known-block.md)
- [An online `--replaces` refused the second approver](online-replaces.md)
- [`--replaces` let an offline `--repeats` cover an unseen payout](replaces-skips-known-block.md)
- [A reversal credited an account that had not funded the row](reversal-credits-other-account.md)
- [The pool kept a revoked signature in place of a valid one](revoked-signature-in-pool.md)
- [An offline second approver was refused with the same `--replaces`](same-replaces-refused-offline.md)
- [A second approval corrupts a proposal of 0.1.0](second-approval-appends-suffix-twice.md)
- [The second approver signed flags that they had not typed](second-approver-flags.md)
- [A second offline correction named a funding account that paid nothing](second-offline-correction.md)
- [An equal `--valid-for` was refused for a small clock skew](valid-for-clock-skew.md)

## Payout names and repeated payouts

- [A paid file with every amount changed was approved without a question](every-amount-changed.md)
- [An offline proposal paid a name of 0.1.0 again](offline-arabic-name-pays-again.md)
- [The name of an old payout covered too much](old-payout-order.md)
- [Payout names that could not be typed](payout-name-unreachable.md)
- [A registrar cannot submit a name with an Arabic comma](registrar-submit-arabic-name.md)
- [Rows were paid again under a new name](shared-rows.md)
- [A superseded proposal of 0.1.0 starts a second payout](superseded-arabic-proposal-executes.md)
- [A correction of the week before last rejected an offline weekly file](week-before-last.md)

## The office's commands and reports

- [`payout run` reported a reversed row as paid](reversed-row-reported-paid.md)
- [`export chain` extended a file with a damaged certificate](export-extends-damaged-certificate.md)
- [A chain export could not be resumed](chain-export-file.md)
- [`export payout` called a row of a closed payout `rejected`](closed-payout-export.md)
- [Unreachable validators delayed a freeze](freeze-behind-dead-hosts.md)
- [A freeze waited for a bulk enrolment](freeze-behind-enrolment.md)
- [Exit statuses and messages that claimed too much or too little](office-outcomes.md)
- [The office called paid rows unpaid](office-stale-answers.md)
- [Outputs replaced an input, or were lost silently](output-files.md)
- [A repeated submission misreported what had executed](repeated-submission.md)

## The console's records, freezes and settlements

- [A full disk committed half of an update of the console's records](half-committed-update.md)
- [Empty, incomplete or replaced records passed for good ones](incomplete-records.md)
- [One payout file crashed the console at every start](upload-crash-loop.md)
- [An unfreeze was signed long after its click, and lifted a later freeze](unfreeze-signed-late.md)
- [A restore let a shop be paid twice, or never](reference-only-in-records.md)
- [The record of who has the bank's file was false](false-download-record.md)
- [Wrong statuses in the console never healed](statuses-that-never-healed.md)
- [A double click in the console reported a failure for what had worked](console-double-click.md)
- [The console did not serve a renewed TLS certificate](renewed-certificate.md)

## Reading spreadsheets

- [A household's money went to another account](household-linked-to-another-account.md)
- [Rows that a clerk had cancelled were paid](cancelled-rows.md)
- [A decimal comma changed the amount](decimal-comma.md)
- ["Leave this row out" dropped later rows, and the list turned green](omitted-row-with-a-stray-quote.md)
- [A register came back with other values or lines](enrolment-file.md)
- [The first fixes of the file readers left gaps](file-readers.md)
- [A list in another currency was paid in the network's](foreign-currency.md)
- [A long title was slow to read, and searched only in part](long-title.md)
- [Rows with a documented colour mark are paid](missed-colour-marks.md)
- [Lists in the network's own currency were refused](own-currency-refused.md)
- [Misreadings of a payout file's title and footer](title-and-legend-rules.md)

## Tests and the benchmark

- [Tests that failed now and then](unreliable-tests.md)
- [The full-size promise check breaks its rules about time (open)](full-size-promise-check.md)
- [The end-to-end test of the history failed under load](history-test-race.md)
- [The simulated operators used a roster that no honest validator knew](operators-use-an-unknown-roster.md)
- [The benchmark copied a disk before its validator had stopped](pause-returns-early.md)
- [The simulator took a quorum of one member for a move](single-signer-quorum.md)
- [The simulated operators approved an unplanned proposal](simulator-approves-unplanned-proposal.md)
- [The simulator avoided or excused failing schedules](weakened-simulator.md)
