# The earlier reproductions in format 5

## Problem

108 cases had each reproduced a fault of an earlier release on real processes. Format 5 removed mechanisms and commands that some of them use, so a
script could fail for a renamed flag, or pass because a command no longer exists. A language model read the scripts, ported those that needed it, and ran
all on 511cd48a, each in its own network namespace.

**All 108 pass: 84 as they are, 18 with ported commands, and 6 against the rule that replaced their mechanism.** No limit, timeout or workload size was
changed. "Stated total" means that a wrapper added `--rows` and `--total` to each approval of a payout. W2 to W4 are rules of [one active wallet](one-active-wallet.md).

## Runs that did not pass

About 30 cases shared six cores of a 32-core VM whose load average was 100 to 430. Nine needed a second run. Seven of those ran on tmpfs, with
`--allow-volatile-storage`; none of them cuts the power.

| cases | first run |
|---|---|
| deleted-history-directory, pending-removal, transition-in-coded-history | The set-up's 100 ms blocks were too slow to reach its height |
| unsurveyed-history-status | Stopped in its set-up for the same reason, at height 759 of 1,145 |
| slow-join | The set-up's first successor had not fetched the old blocks in 60 s |
| network-time-steps-back | The set-up's proposal, which is valid for 3 s, expired before its second signature |
| receipt-code-growth, stale-code-blocks-sale | A code of the set-up was not confirmed in time |
| executed-code-slow-outcome | **Failed**: the sale had no outcome after 100 slots, in a run of 1,130 s. The second run took 248 s |

A second run does not excuse that failure, and the first guess was a regression of format 5. So its schedule also ran through the library, on both releases at once.
With the 400 transactions in about 150 blocks, the outcome took 64 slots on 0.4.0 and 65 on 511cd48a. The releases are equal there, and the limit leaves
35 slots for lost packets. The failed run's wallet had answers to 94% of its recent packets; its cause was not isolated further.

The first pass of key-reused-with-sorted-rows was empty, since its driver took `ErrReadingHistory` for the refusal that it looks for. The ported driver reaches the ledger.

## What the scripts missed

A language model then followed the wallet guide on `localnet`: payments, lists, cancels, a restore, a file copy, a key replacement, and sales on the page.
It found four faults, of which no script had the schedule.

| schedule | fault at 511cd48a | at a7c58696 |
|---|---|---|
| Pay list A, continue it as B, pay another list, restore, repeat B | Every row was paid twice, since only the lost store knew that B was A | `--continue` of the wallet's own list is refused, and names A |
| Continue A as B, then use the name A | "Belongs to a different payment" | The same rule |
| Pay on a replaced phone that does not know it yet | Unconfirmed for good | "Not paid here" |
| Delete paid rows from a list, and repeat it | "63.00 of 31.00" to an account that got 31.00 | The deleted rows have their own sum |

Ten cases about lists, restores and backups ran again on a7c58696, and pass.

## Cases

| case | how it ran | result |
|---|---|---|
| aging/log-reader-failure | As is | Passes |
| aging/log-reader-failure MODE=stalled | As is | Passes |
| aging/network-time-steps-back | As is | Passes in its second run |
| aging/receipt-code-growth | As is | Passes in its second run, on tmpfs |
| aging/wallet-suspend | As is | Passes |
| core/history-after-loss | As is | Passes |
| core/lost-genesis-disks | As is | Passes |
| core/skipped-snapshot | As is | Passes |
| core/slow-join | As is | Passes in its second run, on tmpfs |
| core/snapshot-memory | Ported: the driver signs order parts | Passes: 171 to 177 MB, against a limit of 300 |
| core/truncated-segment | As is | Passes |
| mix/exit-pool-stall | Ported: stated total | Passes |
| mix/page-budget-starvation | Ported: stated total, and the driver signs the current encoding | Passes |
| money/already-paid-wrong-amount | Ported: stated total | Passes |
| money/collect-without-wait | As is | Passes |
| money/direct-payment-pruned-from-sale | As is | Passes |
| money/executed-code-slow-outcome | As is | Failed once; passes in its second run, on tmpfs |
| money/expired-proposal-after-halt | As is | Passes |
| money/id-repeated-after-key-replacement | As is | Passes: the wallet refuses an ID that the ledger may have forgotten |
| money/id-repeated-after-restore | As is | Passes: the wallet refuses an ID that the ledger may have forgotten |
| money/id-reused-with-other-amount | As is | Passes |
| money/key-reused-with-sorted-rows | Ported: the driver repeats `Pay` after `ErrReadingHistory` | Passes |
| money/killed-wallet-reported-not-running | As is | Passes |
| money/mobile-enrolment-after-failed-save | As is | Passes |
| money/open-amount-sale-paid-twice | As is | Passes |
| money/pruned-rejection-reported-as-made | As is | Passes |
| money/repeated-freeze-executes-twice | As is | Passes |
| money/repeats-covers-later-correction | Ported: stated total | Passes |
| money/rerun-after-pruning-pays-again | As is | Passes |
| money/rerun-after-restart-pays-again | As is | Passes |
| money/rerun-of-script-pays-all-again | As is | Passes |
| money/seller-backup-accepts-spent-code | As is | Passes |
| money/seller-backup-reuses-payment | As is | Passes |
| money/stale-validator-report | Ported: stated total | Passes |
| money/started-list-paid-by-two-copies | Replaced by the takeover (W3, W4), in place of `resolve` | Passes: 130 rows are paid once each, and the first phone stops |
| money/unquoted-decimal-comma | As is | Passes |
| money/verify-rejected-receipt | As is | Passes |
| office/enrol-one-bad-line | As is | Passes |
| office/enrol-replaces-cell-values | As is | Passes |
| office/renew-shifts-grant-lines | As is | Passes |
| office/submit-own-revocation | As is | Passes |
| operator/downgrade-before-approval | As is | Passes |
| operator/invitation-picture | As is | Passes |
| operator/localnet-after-removal | As is | Passes |
| operator/offline-receipt-growth | As is | Passes |
| operator/parameter-overflow | As is | Passes |
| operator/removed-submitter | As is | Passes |
| operator/replaced-roles-delay | As is | Passes |
| operator/restored-keys-fork | As is | Passes |
| operator/unfunded-payout-notice | Ported: `restart approve --disk-is-current` | Passes |
| payout/correction-removes-paid-row | Ported: stated total | Passes |
| payout/enrol-garbles-names | As is | Passes |
| payout/enrol-repeat-refused | As is | Passes |
| payout/equal-issues-after-halt | As is | Passes |
| payout/export-after-cache-deletion | As is | Passes |
| payout/offline-correction-false-difference | Ported: stated total | Passes |
| payout/report-replaces-payout-file | Ported: stated total | Passes |
| payout/second-approver-other-source | Ported: stated total | Passes |
| payout/stale-report-on-slow-link | Ported: stated total | Passes |
| payout/title-currency-ignored | Replaced by the [stated total](stated-totals.md) | Passes: each title is shown, and the budget's total is refused |
| privacy/api-certificate-memory | As is | Passes |
| privacy/api-request-memory | As is | Passes |
| privacy/camera-ack-timing | As is | Passes: AUC 0.54, against a limit of 0.8 |
| privacy/grant-address-fingerprint | As is | Passes |
| privacy/grant-foreign-address | As is | Passes |
| privacy/interrupted-wipe | As is | Passes |
| privacy/outage-payment-not-delayed | As is | Passes |
| privacy/qr-picture-hang | As is | Passes |
| privacy/revoked-authority-session | As is | Passes |
| privacy/slow-cpu-send-timing | As is | Passes, but shows little: 21 of 40 packets are late while paying, and 22 while idle |
| privacy/slow-disk-list-never-sent | As is | Passes |
| privacy/websocket-ack-timing | As is | Passes: AUC 0.67, against a limit of 0.85 |
| privacy/websocket-header-memory | As is | Passes: no such connection is accepted |
| record/balance-query-starvation | Ported: stated total | Passes |
| record/overdue-status-at-open | Ported: stated total | Passes |
| record/own-payment-listed-as-other | Replaced by one active wallet (W3), in place of `ListOtherPayments` | Passes: the first phone stops, and 60 pruned payments do not stop the second |
| record/paid-sale-after-key-replacement | Ported: stated total | Passes |
| record/stale-code-blocks-sale | Ported: stated total | Passes in its second run |
| recovery/abandoned-restart | As is | Passes |
| recovery/deleted-history-directory | As is | Passes in its second run, on tmpfs |
| recovery/lock-on-lost-block | As is | Passes |
| recovery/no-genesis-member | As is | Passes |
| recovery/pending-removal | As is | Passes in its second run, on tmpfs |
| recovery/read-only-archive | As is | Passes |
| recovery/removal-counts-corrupt-copies | As is | Passes |
| recovery/restored-backups-fork | As is | Passes |
| recovery/restored-backups-fork MODE=all | As is | Passes |
| recovery/restored-backups-fork MODE=down | As is | Passes |
| recovery/restored-backups-fork MODE=lost | As is | Passes |
| recovery/snapshot-of-another-chain | As is | Passes |
| recovery/transition-in-coded-history | As is | Passes in its second run, on tmpfs |
| recovery/unreadable-sector | As is | Passes |
| recovery/unsurveyed-history-status | As is | Passes in its second run, on tmpfs |
| recovery/verify-ignores-files | As is | Passes |
| wallet/correction-loses-payout | Replaced by lists by name, in place of `--corrects` | Passes: the list keeps its payout, and the row is paid once |
| wallet/correction-with-payout-pays-again | Replaced by lists by name, in place of `--corrects` | Passes: the changed row is Mismatched, and gets nothing |
| wallet/further-buyer-ignores-sale | As is | Passes |
| wallet/held-without-copy | Replaced by the limit of 64 codes (W2), in place of held payments | Passes: the 65th code is refused, and the queued payment is confirmed |
| wallet/interrupted-create | As is | Passes |
| wallet/late-paid-sale-pruned | As is | Passes |
| wallet/lost-segment-rollback | As is | Passes |
| wallet/mobile-listener-deadlock | As is | Passes |
| wallet/mobile-listener-deadlock SCENARIO=payment-listener | As is | Passes |
| wallet/mobile-start-lost-update | As is | Passes |
| wallet/mobile-start-lost-update SCENARIO=concurrent-start | As is | Passes |
| wallet/non-utf8-id | As is | Passes |
| wallet/paid-code-after-key-replacement | As is | Passes |
| wallet/void-codes-starve-wallet | Ported: the buyer sends every eighth code, to stay within W2 | Passes |
