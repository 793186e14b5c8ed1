# Accounts with full order logs slowed a block

**Symptom.** A transaction that repeats an ID compares its rows with the account's whole log, at about 4 ns a byte. The rule bounded one account to 2 MiB a block, so a thousand
prepared accounts cost 8 s. Two more costs were not counted at all: the rows that an account's earlier transactions add in the same block, and the rotation that a cancel can trigger.

**Rule.** Each transaction is [charged](../../docs/protocol/ledger.md#charges-for-reads) for what it may read, whether or not the filter saves the read, so the charge depends only on the state.
A block has 128 MiB, and each of its at most 16 ranges 8 MiB, so the builders need not know of each other. A proposer refuses a range beyond its share, and every validator a block beyond the sum.

| option | why not |
|---|---|
| An index of each log, which the known issue proposed | A payer can record 49,000 refusals of one recipient, and a wide interval overlaps them all. That needs an interval tree on disk, and a rotation still hashes the whole generation |
| A filter by ID and recipient | It takes memory for each row, and a true repeat passes it |
| Count the reads as bytes of the block | A range's byte limit can be below one transaction's charge, which then never executes |
| Admit the cheapest first | An honest long log would never pass a thousand slightly shorter ones. The rank is therefore multiplied by a fraction that changes with the height |
| A rotating window over all long logs | Idle logs would delay active ones, at no further cost to their owner |
| 8 KiB free for every transaction | 800 accounts with 128 transactions each would read 800 MB. Only an account's first five get it |

The kept lists were found with a map and a sort, at 20 ns a byte for a log of distinct IDs. One pass does it now. The comparison decodes its varints itself.

`BenchmarkRepeatedListIDs` offers five payments from each of a thousand accounts with 330 kB. The block takes 410 of them, in 0.38, 0.52 and 0.50 s on one core of a loaded machine. `BenchmarkWorstOrder` fell from 6.8 to 9.3 ms to 4.2 to 5.0 ms in the same runs.

**What remains.** The free allowance is linear in the block: 20,000 accounts that each fill 8 KiB and repeat its ID five times a slot would cost 2 to 3 s, since 4,000 took 0.39 to 0.67 s. A smaller allowance
would charge honest payers, whose two generations take up to 7.7 kB. Accounts with long logs in one range share its 8 MiB, so a thousand of 400 kB give each other one block in 50.

**Tests.** `TestManyAccountsWithFullOrderLogsCannotSlowABlock` replaces the known issue's test and `TestBlockBoundsTheLogReadsOfOneAccount`, whose rule is gone. The others are beside it in `readlimit_test.go`.

**Three free reads, not five.** Five was the number of payments in a packet, which is now three. That cuts what 20,000 such accounts cost by two fifths (derived), and it takes 33,000 to fill a block of 100,000.
A profile of the `Free` case has 60% in decoding the rows and 22% in comparing them, at 20 ns a row. These would do more, and were not built:

| option | why not |
|---|---|
| Decode an account's log once for all its transactions of a block | It halves the time at best, since the comparisons remain. |
| Charge only the transactions that pass the filter, and give nothing free | The Bloom filter would become a consensus rule, and the 4% of honest payments that pass it could be delayed. |
| Count each row of a list against the allowance | 384 refusals of one single payment cost half as much, and would stay free. |
