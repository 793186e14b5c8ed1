# Review of the fence, short sessions, closed payouts and view key rotation

Scope: the commits "Void another copy's open transactions before a restored wallet pays", "Keep the wallet's progress across short
sessions", "Stop a history scan that no exit answers", the two on the order of carried codes, "Reject a forgotten payout name after the
closure too", "Rotate every view key within 30 days" and "Fix what ordinary mistakes showed on a running network". The criteria were double
payments, lost payments, false answers, divergence between snapshot and replay, unbounded memory, traffic that depends on payments, and
unstated breaks of version 0.1.0. A finding without a named test comes from reading only.

## Defect: a code after an unproven fence survived the next restore

1. A restored or upgraded wallet signs its fence at sequence number 512, and loses its signal before the fence executes.
2. It signs two codes, at 513 and 514. Nobody carries them yet.
3. The wallet is restored again. The history is unchanged, so the new fence is also at 512 and voids neither code.
4. The new copy pays the order of code 514 at 513. The code is then carried.

`TestCodeIsRefusedWhileTheFenceIsUnproven` spent 200 for an order of 100 before the fix. `ResolveHeld` had the same gap
(`TestHeldOrderGetsNoCodeWhileTheFenceIsUnproven`).

| option | verdict |
|---|---|
| Number such codes below the fence | If the fence executed and only its reply was lost, every code is void, and the seller sees `unconfirmed` for ever. |
| Two fences in a row | Adds two slots to the first payment of every upgraded wallet, and the second fence voids the codes anyway. |
| A random distance | The later fence is the lower one half of the time. |
| **Refuse codes while a signed fence is unproven** | Chosen. A wallet that loses its signal in those two slots, once per restore, signs no code until it has connected. |

## Checked without a finding

| case | evidence |
|---|---|
| The other, running phone has a signed payment and a code that the fence voids | `TestRunningPhoneSignsVoidedPaymentsAgainAndPaysThemOnce`. Rows are released only in `advanceBase`, after every entry is accounted for. |
| A copy with executed, sent and queued payments, restarted after every packet | `TestCopyPaysItsSentAndQueuedPaymentsOnceInShortSessions`. An upgraded wallet takes this path, but the test's transactions have format 2. |
| A crash between the fence's steps | The fence, `NeedsFence` and `NextSequence` are one record, which is committed before the packet leaves. |
| Traffic | Fences, checks and carried codes only replace the contents of a packet that was due. `PutAfterReply` keeps the reply lag. |
| Eviction of closed rows | `closeNumber` is unique, because `AddRecord` follows each office transaction, so map order cannot affect it. Every change of payers or of the presence of rows resets `payoutsByPayer`. |
| View key rotation | It depends only on the height, the parent's seed and the account's key. `TestFormerValidatorLosesEveryViewKey` reloads a snapshot at each height. A stale key delays a balance, not an outcome. |
| Refusals without a remedy | A similar name: choose another. A repeated list of one row: `--repeat`. A row of a closed payout: a new payout. |

## Left as it is

- The ledger cannot tell merged single payments from a list. A payer of a payout whose rows are deleted gets `OutcomeListNeedsPayout` for
  more than five payments that are queued at once. No money moves, and each can be retried alone. The changelog and the manual now say so.
- A wallet on two phones now holds single payments after the other phone has paid a list. The changelog now names that case.
- A seller who carries a code that a fence has voided sees `unconfirmed`, after 71 simulated minutes too, and the buyer gets no receipt code.
  That is documented for void codes, but the fence makes them more common.
- A wallet that has seen another copy's sequence number keeps querying, and signs nothing, while no exit supplies the history. The timeout
  of a scan clears `NeedsScan`, not `UnknownCount`.
- The office reports `ErrNoRole` at once if one validator says so and no other answers. A lagging validator can thus call a new key revoked.
  Open rows stay `unconfirmed`, and the command can be repeated.
