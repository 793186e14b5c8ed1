# The wallet's state, and keeping it off the wire's clock

## Signing and storing must not move a packet

A real packet needs a signature and a durable write, and cover needs neither. With one mutex for the client, a `Pay` call's
fsync would also have delayed acknowledgements. So the client has two halves with a mutex each, and the half that owns
the socket never waits for the other. It asks for the contents a fixed time before the send, and sends cover if they are
not ready. The wallet treats that like a packet that the network lost.

| option | why not |
|---|---|
| Send when the contents are ready | A slow disk shows who pays. |
| Give cover a dummy signature and write | Wears the flash 8,640 times a day, and write times still depend on size. |
| Sign inside `Pay` | Fixes one transaction per payment, so a busy account is limited to seven a slot. |

A test runs an idle phone, a paying one and one whose store takes three times the allowance, through a halt, and requires
the same uplink sizes and times from all three.

## Signing late

Rows stay unsigned until a packet has room for them. A backlog then merges into one transaction at about 5 B a row, where a
single payment takes about 82 B, and an unsigned row can be cancelled without the ledger. The cost is that payments can share a
transaction. Cancelling one of them cancels the transaction, and the others are signed again after the proof, and a receipt
must hide the other rows, which is why a sent entry commits to each row under its own blinding.

## Filling a packet

The design's order was new transactions, then the previous packet's, then the oldest. Taken literally, a phone with a long
list never resends a lost transaction until the list ends, and nothing behind the gap can execute. Overdue transactions that
the previous packet left out therefore come first, and nothing new is signed while one of them does not fit. A halt then
leaves about two packets' worth signed, and the rest can still merge or be cancelled.

Queries follow the same two-packet lag, which halves the speed of paging. A property test gives two senders the same
replies, one of them a packet later, and requires equal packets.

## Storage

Records are JSON behind a two-method interface, and the file store rewrites one encrypted file on each commit. A log
would write less, but it keeps deleted history until compaction, and this wallet is meant to keep little. In a CPU profile of
one worker with about 4,000 phones, no encoding function took as much as 4.5% of the time: building onions was 19%, and
opening and verifying answers 5%. All 60,000 phones together took 3.8 cores with the link emulator, 0.006% of a core each.

A receipt holds a Merkle path and a block proof, by estimate 1.5 KB in the store. For the 430,000 transactions of the
design-point scenario that would be about 650 MB across the workers, so load generators set `DiscardReceipts`.

A failed commit may or may not be durable. The wallet stops signing until it is reopened, and the idempotency key makes
the caller's retry safe. A test fails each of a payment's commits, both applied and not applied, and checks the ledger's
total. `Cancel` is the one change that is rolled back in memory: a payment shown as cancelled, and then paid after a restart,
is the error that makes staff pay twice.

Rewriting everything made a queue quadratic: 1,000 single payments took 2.5 s and 10,000 took 80 s. A log was rejected again, now
because a torn last frame cannot be told from a damaged one. Above 256 KiB the store keeps later changes in a short stack of
atomically replaced files, and merges them at intervals. The same queue takes 2.6 s and 18 s (one run each,
loaded machine). That also made it affordable to keep every idempotency key; the limit of 10,000 had let an old key pay again.

## An older copy of the files

A restored copy signed its queued rows, found the sequence number taken, and signed them again: 3,014 was spent in place of 2,007
in the test. It also cancelled an "unsigned" payment that had executed.

| option | why not |
|---|---|
| Detect the copy from inode numbers or change times alone | A file system snapshot restores those too. Added later, on top of the chosen option. |
| Derive the nonce from the idempotency key alone | Two phones that both use the key "1" would mistake each other's payments. |
| Reserve a sequence number in `Pay` | Rules out merging, and with the window a copy that splits a list differently still pays twice. |
| A flag that makes a transaction execute only above all used numbers | Needs no query, but shows the ledger which wallets have restarted. |
| Hold every queued payment whenever the account has an unknown transaction | Safe, but asks the user what the wallet can find out. |
| Check the account, re-sign to recognise, hold the rest (chosen) | A payment that was queued across a restart takes two more slots. |

The nonce is hedged with the device key and the idempotency key, not with fresh randomness, so a copy can reproduce an ID. The first
version finished a scan of the history before it signed. A fault run with sessions of 30 s showed wallets that never signed, since the
scan restarted with each session. The check now ends at once if the unexplained entries are as many as the wallet's own open
transactions with used numbers.

Following the manual with a copied directory found two more double payments. A script that repeated three keys in turn spent 600 in
place of 400: the first order reproduced its transaction, whose confirmation showed the next free sequence number, and the other two were
signed with new numbers. Now a proof of a number that the wallet has not signed stops all signing until those entries are read. It costs
a wallet that is the only copy nothing. A repeated sale was not recognised either, because its ID was set after the comparison.

What that left open is in [wallet-copies.md](wallet-copies.md).

## Recovery phrase

BIP 39 needs a word list for each language, and its English list helps few of these users. The phrase is 18 proquints,
five-letter pronounceable words that encode 16 bits each, with a 32-bit checksum. It holds only the key, so it can be written
down before enrolment. Nobody has tested how well people copy it.
