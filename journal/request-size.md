# The request's size, and packing

## Problem

A phone sends a request of one size in every slot, so each of its bytes costs 0.4 to 0.5 kB an hour. At 400 B it was half of the uplink's frame, and the target
was 0.40 MB an hour in all. A smaller request slows whatever fills it. Three things must stay within limits, for 60,000 accounts and amounts of 14 bits:
100 and 250 rows of own money (p99 35 and 65 s: three and six packets), a field worker's 250 rows (25 s: two packets), and the busiest phone of
`hot-senders.toml`, which makes 38 payments in a slot.

## Roofline

A signature takes 64 B, and the kind, account, sequence number, order ID and counts about 17 B more.

| content | bits a row | rows a packet | least request |
|---|---|---|---|
| A list in its own order | 15.9 + 14 | 42 | 238 B |
| 250 rows by recipient | log2(60,000 / 250) + 1.44 + 14 = 23.4 | 42 | 206 B |
| The same without amounts | 9.35 | 125 | 229 B |
| The busiest phone: 6,000 accounts, 10 bits, and a 7 B order ID each | 79 | 38 on average | 450 B |
| The same without the IDs | 23 | 38 on average, 45 to keep up | 210 B |

The plan was 176 to 216 B. The third line rules that out. **The plan's wrong premise** was that a worker need only sign a hash, since the ledger holds the rows. The
ledger does not know which of a payout's rows are that worker's, and saying so takes 291 B for 250 of 60,000, whatever the code.

## Design

**Only the request is packed.** The exit restores the signed bytes. A first design changed the transaction's own encoding. It needed a canonical
form, a new bound on a block's work (a row could take one bit), and a new order for cancellations. Every reader of blocks would also have needed the payout's state
to see its rows. Packing for transport changes none of those, and pages reuse it. It gives up smaller lists in blocks, where a row stays at 30 bits.

**A payout leaves without its amounts, and the signature is their hash.** The exit fills them in and verifies the signature.

| option | why not |
|---|---|
| A range of accounts and a hash | One packet, but only if the worker has every approved row of the range. The wallet cannot know that, and a wrong guess costs two slots |
| The office assigns rows to each payer | The right design for one packet at any size. It changes approvals, corrections and the office's files |
| A checksum in place of the signature check | Anyone could test guesses about a payout's amounts, by whether an answer comes |
| Dropping the recipients' low bits | It fails when the payout pays most accounts |
| After a timeout, send the amounts | An entry that drops two packets would see a cancel in the ledger, and so identify the phone. Only the exit's answer, which has a digest of `R`, starts the fallback |

The transaction does not fit with its amounts, and may still execute. So the wallet cancels its number and signs the rows again after the proof. One wrong row thus
costs four slots and the packing of the rest.

**A list is sorted only if the known balance covers every open payment.** Rows execute in order, and users put first whom they want paid first. Sorting always
would pay the lowest account numbers when money is short. Sorting within a packet still changes who is paid in one of them. A ledger rule that refuses a sorted
transaction as a whole lets later packets overtake it. The balance is lagged like all that signing reads, so a packet does not depend on the previous reply.

**A busy wallet draws keys in series.** Key `n` has the first key's ID + `n`, so the key alone still determines the ID and no rule of
[one active wallet](one-active-wallet.md) changes. A further single payment takes 2 bits beside its row, in place of 8 B.

| option | why not |
|---|---|
| An ID for each transaction, chosen at signing | A restored wallet or a copy derives another for the same key, and pays twice |
| A counter for each store | Two copies give one ID to different payments. It also shows the order of entry of delayed payments |
| Any key that ends in a number | Validators would read the differences of a user's invoice numbers |
| A series for every wallet | Two payments that an outage delays would be linked. A phone that pays five times in a slot shows its outages anyway |

An app with keys of its own gets 14 payments into a packet, where 400 B held about 30.

**Resends needed room too.** With the first build `TestLosingAQuarterOfALayerCostsOneSlot` failed, with a p99 of 25.75 s. Two new payments of 79 B left no room to repeat the
previous packet's, so a lost packet cost two slots. Now a request names its account once, which lets three single payments fit, and new payments merge if they would displace
the repeats. On `hot-senders.toml` that gives 33,700 signed transactions in place of 37,800. For 0.5 payments a phone and slot I derive about 5% fewer.

## Results

Mean packets for a list (`BenchmarkListPackets`), with 60,000 accounts and with 2 million:

| request | 100 rows | 250 rows | sorted | a payout's 250 |
|---|---|---|---|---|
| 176 B | 4; 5 | 10; 12 | 8; 10 | 4; 5 |
| 216 B | 3; 4 | 7; 9 | 6; 7 | 3; 4 |
| 224 B | 3; 4 | 7; 8 | 6; 7 | 3; 4 |
| 232 B | 3; 3 | 7; 8 | 5; 6 | 2; 4 |
| **240 B** | 3; 3 | 6; 7 | 5; 6 | 2; 3 |

The runs below are of 918c61d2, with `message.MaxRequestSize` edited, and of 406d9f0 (0.4.0). All builds ran side by side on separate cores of an idle 32-core AMD EPYC machine,
three times, and every record passed its check. A cell has the range of the three p99 values, in seconds. No phone knew its balance.

| `long-lists.toml` | 100 rows | 250 rows | a payout's 250 | MB/h |
|---|---|---|---|---|
| 216 B | 32.6 to 32.7 | 72.2 | 31.8 to 31.9 | 0.378 to 0.379 |
| 232 B | 32.5 to 32.6 | 70.5 | 23.0 to 23.5 | 0.385 |
| **240 B** | 32.3 to 32.4 | 62.3 | 23.0 to 23.3 | 0.389 to 0.390 |
| 240 B, with a payout's amounts | 32.3 to 32.4 | 62.3 to 62.4 | 70.1 to 70.3 | 0.388 to 0.389 |

| | 0.4.0 | 216 B | **240 B** |
|---|---|---|---|
| `hot-senders.toml`, all payments | 20.2 to 20.5 | 13.2 | 13.2 |
| The busiest phone | 84.5 to 84.6 | 13.1 to 13.2 | 13.0 to 13.1 |
| `lists.toml`, rows | 32.5 to 32.7 | 76.6 | 62.7 to 62.8 |
| Single payments | 13.3 | 13.2 | 13.2 |

So 0.4.0 did not keep up with the busiest phone, which I had assumed. 240 B is the least size that meets every target without a known balance, and costs 0.011 MB/h more than 216 B.

These ran on a busy machine, where late frames add to the higher values:

| change alone | before | after |
|---|---|---|
| c458f8d1 against its parent, three runs side by side: MB/h | 0.527 to 0.545 | 0.457 to 0.461 |
| The same: 100 rows; 250 rows | 22.4 to 22.8; 32.8 to 41.3 | 32.2 to 32.5; 59.7 to 60.8 |
| The same: a payout's 250 | 36.8 to 40.6 | 23.2 to 24.6 |
| The same, one run: the busiest phone | 36.2 | 13.5 |
| Keys in series, at 240 B, one run: the busiest phone | 226.6 | 13.5 |
| Sorting, with `checks_balance_first`, three runs against the idle machine's: 100 rows; 250 rows | 32.3; 62.3 | 22.8 to 28.6; 52.0 to 64.0 |
| The same: rows of `lists.toml` | 62.7 | 42.2 to 52.5 |

## What a denser code could win back

The lists of `lists.toml` draw their recipients from a Zipf distribution, so over half of the rows repeat an account and carry an offset. A model of the packed form, with 250 such lists and no loss, gives the measured p99 within a second.

| code, in the list's own order | rows a packet | p99 of the rows, s |
|---|---|---|
| Today's | 40.2 | 61.8 |
| Offsets in an exponential Golomb code | 41.1 | 60.9 |
| A reference to an earlier row's recipient | 42.3 | 59.9 |
| Both | 43.4 | 56.7 |
| Today's, without any offset | 55.0 | 46.4 |

Neither code was built. Both help only a list that repeats accounts, which a wallet refuses by default, and the last row is what any other list of this size already gets. Its 23 bits a row are the entropy.
The 32.6 s of 0.4.0 need three packets of 84 rows, which is 15 bits a row, and so a larger request.

## What stands in the way

- With 2 million accounts a worker's 250 rows take three packets unless their accounts lie close together. That is the entropy, until the office assigns rows to payers.
- A phone's single payment waits behind its own list.
- In a list's own order, a repeated recipient still costs its offset. A wallet refuses such a file by default, so only `lists.toml` has many.
- A list has twice as many packets, and each is a chance for a mix to see its account.
- Validators can tell from a sorted list that its wallet has had a proof of its balance.

## Tests that changed

| test | change |
|---|---|
| `TestListOf250RowsOf30BitsTakesThreePackets`, `TestListThatNeedsAProofTakesTwoMoreSlots` | Six packets |
| `TestPacketCapacity`, `TestSinglePaymentsMergeOnlyWhenTheyDoNotFitThePacket` | Three payments, and the widest code |
| `TestStoreWithCommitsOf160MillisecondsLosesNoSlot` | The same 30 payments a slot, with keys of `NewKey` |
| `TestInvalidCodesDoNotKeepTheirAccountsValidCodeFromSessionsOfOnePacket` | One invalid code more than a packet holds is now four, not six. Six would need more sessions than before |
| `TestListOfMoreTransactionsThanTheLimitNeverPauses`, `TestSellerCarriesSeveralBuyersBesideItsOwnPayments` | Unequal amounts, since equal ones now take no bits |
| `TestPhoneLeavesAPathThatStartsToDropLargeDatagrams` | The uplink drops above 256 B, since a frame now passes 512 B |

`TestFullPartOfRelease4GetsAnOutcomeOrIsSignedAgain` passes unchanged: a stored transaction of 399 B is never sent, and queries settle it.
