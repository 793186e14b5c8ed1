# List starts

## Problem

Two copies of a wallet could both pay one file under different keys. The wallet checked the account first, but the check could be old,
a signed list was resent, and a reply may not change the next packet. Two [reviews](format-3-review-money.md#fifteenth-pass-the-wallet) narrowed that window, and could not close it.

## Options

Only the last was built. The others were judged by reasoning.

| option | judgement |
|---|---|
| Sign the length of the sent history, and refuse any other | Each own payment or carried code invalidates the check. A busy wallet must pause its payments, and its codes can still starve a list |
| Sign a counter of lists | Needs a field in the account, the statement and the snapshot |
| Execute an empty transaction first, and check by its proof | No ledger rule, but a user who resolves the held list cannot stop the first copy's signed one |
| Sign the length, and refuse only if a *list* started after it | Chosen. Own payments force no new check. A list is one more order record, so the statement and the snapshot keep their formats |

[The protocol](../docs/protocol/ledger-v4.md#checks) has the rule. The argument: a wallet's `Base` passes a foreign entry only by holding
its checked lists. So a foreign list is before the signed length, and the wallet holds, or after it, and the ledger refuses.

One byte suffices. With a sequence number at most 127 above the known `end`, fewer than 256 entries can precede the start, and their records
have not been dropped. A wallet passes that distance only with over 63 consecutive codes that are unexecuted, or, for a one-row list's first code, unproven.

## Wrong guesses

- The first version had one part per start, in the size of an ordinary list. With a list in every slot, the fourth was still queued after 5 slots, and
  `TestLaterListsDoNotDelayAnEarlierOne` failed. Consecutive lists now share a start, which costs one byte.
- Any start that was not cancelled released the later parts. But a repeat is not checked, and two copies with one key can differ in later parts only.
  They could also sign equal starts. Now only a first execution releases them, and `R` commits to them. `TestConcurrentCopiesPayAListAtMostOnce` covers both.
- The signed length must lag by two packets, or it would tell an exit whether its reply arrived.

## Deleted and restored

The first version deleted the wait of an unstarted list for unexplained entries, the comparison of those with the transactions being sent, and the second check
after an outage, because their end-to-end tests passed without them. But the other copy paid a list in each. Against its single payment, which leaves no list record,
a row was paid twice. The [sixteenth review](format-3-review-money.md#sixteenth-pass-list-starts) restored all three.

## Costs and limits

- A list of several parts takes two more slots, and a wallet starts one packet of lists in two slots. Single payments, payouts and lists without `HasRandomKey` are unchanged.
- The ledger does not see a single payment or a list without `HasRandomKey` as a list. After the check those hold only unsigned rows, once the wallet has a proof of them.
- Two copies that run at once can leave a list partly paid and partly held, because the refused start is a foreign entry to the other copy. The statuses are true.
- Until it starts, a resolved list is held again by any new entry of another copy. A list that has started is not checked by the ledger again.
- Every part of a payment reserves the extra byte, so it holds 84 rows of 30 bits, not 85. Without that, a full start did not fit a packet from sequence number 2^28 on.
- A payment of the file over 64 transactions before the check is still not seen.

## Tests

The tests of the old check, the resend, the slot after a proof and the carried code pay twice on the earlier code, and the three controls pass on it.
`TestConcurrentCopiesPayAListAtMostOnce` fails there at its first seed, and now passed 2,000. From seed 1,600,000 on, `TestRandomListsWithRandomKeys` and
`TestRandomOperations` passed 300 seeds each. The end-to-end tests of `test/upgrade` passed.
