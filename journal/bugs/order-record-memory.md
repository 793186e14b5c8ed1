# Order records exhausted every validator's memory

**Found by** language-model testers (core 1 and 5, aging 5, recovery 15), and two leads from reading.

**Symptom.** After 280 payments from each of 60,000 accounts, idle validators peaked at 640 to 777 MB, all at the same snapshot, and could not start under 300 MB.
One account could add 147 kB. A crash during a snapshot skipped it. A download restarted at each newer snapshot, and one above 2 GB made every `Status` malformed.

**Cause.** The records were in memory, and each snapshot was there once or twice more while it was written, loaded, checked or downloaded.

**Fix.** No hash or stored format changed.

- The records are in a scratch file. Memory holds, per account and generation, a 224 B Bloom filter, a checksum and up to 31 records. A failed read or checksum rebuilds
  the file from the snapshot and the blocks, in the running process. No execution or snapshot completes with unverified records.
- Snapshots are streamed through `wire.NewStreamReader`, and downloaded into a file.
- A download continues while it progresses, also across a short outage, and its sources keep the file. A start writes the snapshot that was due.

**Options.**

| option | why not |
|---|---|
| Evict by count | Pays twice |
| Streaming alone | 134 MB stay live at that age, and 2,000 full accounts take 300 MB |
| Read the records from the snapshot file | Those since the snapshot stay in memory, up to 23 MB a block, and a damaged snapshot could not be rewritten |
| No filter | 30,000 random reads in a peak block, on hosts with little page cache |

A source first kept a snapshot that had been requested since its previous write. With short snapshot intervals one pause lost it, so the rule is now 30 s.

**Result.** `snapshot-memory.py`: 161 to 163 MB with the same 142 MB snapshot. 2,100 full accounts, under load: 71 to 79 MB with a snapshot of 309 MB. With the 142 MB snapshot, the peak was
221 to 255 MB while the payments were made, 181 to 227 MB in a download and 179 MB in a rebuild.
`order-record-growth.py` still fails, by its own assumption: it divides the snapshot file's size by the accounts and compares that with the 300 MB of memory, which no longer holds the records.
It now reports 294 kB for an account that fills every transaction with 48 payments, twice the earlier figure, since format 4 adds row records. That is disk, and no bound on it can forget a record without paying twice.

**Cost.** 4 kB of disk for each account that has made 32 payments, and more for full ones. One write in 32 payments, and one read in about 50. A snapshot is still written on the
replica's goroutine, so blocks wait for it; accounts that fill their records make that longer.

**A false snapshot** is verified only after it is decoded, so it can take memory in proportion to its size. An offer now names the SHA-256 of the content. What a third of the stake
offers is compared with that before it is decoded, and a single peer's snapshot waits until the holders of such an offer have all failed
(`TestFalseSnapshotIsNotDecodedWhileAThirdOffersOne`). That costs one hash of each snapshot that is written, loaded or downloaded, and 32 B in a `Status`. It does not end the bug: one intact
copy must suffice for a recovery, so the last resort is still decoded unverified (`TestKnownIssueFalseSnapshotExceedsTheMemoryBudget`). That would take a second, streaming
computation of both roots, which was not attempted. No limit on the counts can replace it, since a header opens none of them.

**Tests.** internal/ledger/state/orderfile_test.go, whose digest comes from release 0.3.0, and internal/consensus/replica/snapshot_stream_test.go.
