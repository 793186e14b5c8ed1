# Approvers sign where the bank pays

## Problem

A redemption holds an account and an amount. The name, the bank account and the reference were only in the console's records, and the console
wrote the bank's file from those. Whoever controlled the records could change a bank account after both approvals, and the real money went
elsewhere while the ledger stayed correct. The approvers did not even see an unchanged bank account.

## Options

| option | verdict |
|---|---|
| A salted commitment in the transaction's `Salt` | It needs no new format, but the field has 64 bits. The first approver chooses the nonce, so one faulty approver finds two lists with one commitment in about 2^32 hashes. |
| The same with Argon2id, at about 10 ms a hash | That collision still costs only 1.4 core-years. |
| A 32-byte field in format 5 | It is sound, but every validator stores 32 more bytes a row that it cannot check. |
| **A second signature of each approver, kept in the proposal** | Chosen. It has 128-bit security, and the validators receive the same bytes as before. |

The signature covers the chain's ID and, for each row, the encoded transaction, the name, the bank account and the reference. A proposal whose
payees were removed has a signature too many, and an inbox signs no redemption without payees.

A transaction's record shows that two approvers signed its contents, but not that they are the keys in a given file. So the verifier also requires
the proposal's role proof to list both keys, at a block not below the signed known height. The current roles would be the wrong test: the bank
must still pay what was redeemed before an approver was revoked. The console makes the same check before it submits, so that no shop loses money
for which no file can be made.

## Who writes the file

A check in the console stops edited records, and not a replaced program. So the console no longer has the download. An approver's inbox fetches the
proposal, verifies it, reads each row's outcome from the ledger, and writes the file. The cost is that an approver, and not finance, hands it to the bank.

The statements stay on the console, which verifies their rows against the signatures. They move no money, and a replaced console can print anything.

## Limits

- Approvers who do not compare the bank accounts with their own source sign whatever was uploaded. The list of changed accounts is the console's statement.
- The record of downloads is the console's too. A faulty console can offer an old settlement again; its file then has the old name and the old references.
