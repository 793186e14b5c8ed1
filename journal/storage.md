# Storage: one fsync per write, and a torn tail is never confused with corruption

## Problem

Two durable writes are on the path of every block (the signing state before each vote) and a third
follows it (the block). On a throttled disk an fsync takes hundreds of milliseconds, so their count matters
more than bytes. After a restart the node must also tell "never acknowledged" from "acknowledged and
damaged": the first must be dropped silently, or a power loss on all validators halts the chain; the second
must not be, or a validator forgets a vote.

Timings: ext4 on a virtual disk, 100 operations, three runs, load average 0.6.

## Signing state

| Option | fsyncs | Time | Flipped bit in the newest value |
|---|---|---|---|
| Write a temporary file and rename | 2 | 1.12-1.21 ms | Detected, value lost |
| Two files in alternation, one copy each | 1 | not measured | Looks like a torn save: **silent rollback by one vote** |
| **Two files in alternation, two copies each** | 1 | 0.30-0.34 ms | The other copy is used |

The second row is the textbook scheme and was the first plan. It was rejected on paper: no checksum can
tell a torn write from a later bit flip. Abstaining whenever either file is damaged would be safe, but a power
loss on all validators in mid-save would then make all of them abstain. Two copies in separate pages under
one fsync remove the ambiguity for any damage within one page.

Opening rewrites and syncs the value that it found. A killed process, or a failed fsync on Linux, leaves
bytes that are readable but not durable. Without the rewrite a node could read a vote, send it again, lose power
and forget it. The in-memory file system models both cases, and the test treats a loaded value as acknowledged.

## Block log

| Option | Why not |
|---|---|
| Frames only, scanned on open | A damaged length hides all later records. Searching for the next frame is unsafe, since a block body holds bytes that users choose. A damaged last record looks torn |
| Separate index file | A second fsync per block, and two files to archive together |
| **Fixed index at the head of the segment** | Chosen |

The index entry is written *after* the record's fsync and becomes durable with the next one. So an entry
proves that its record was once durable, and only the last records can lack one; they are recovered by a scan
that starts at a known frame boundary. The same scan, run between indexed records, rebuilds a damaged entry.
A fixed height range per segment makes a gap, a backfill and a repair all the same operation as an append.

A reader opens the segment, reads one entry and one frame, and closes it. It shares no lock, cache or
descriptor with the writer, so another process can read the same way.

| Operation | Time |
|---|---|
| Append 2.6 MB | 4.8-5.4 ms |
| Read 2.6 MB, cached | 1.5-1.7 ms |
| Open, 1,023 blocks | 0.59-0.69 ms |
| Open, 102,399 blocks | 0.64-1.00 ms |

The first version only called fsync on open. The simulator lost blocks twice that way (journal/simulator.md): after a
failed fsync, records and index entries stay readable but no later fsync covers them. Open now writes both again. The
open times above were measured before that change, which adds one cached 16 KB write.

Known limit: a bit flip in the last record, before any later fsync has made its entry durable, is treated as a
torn tail. The block is certified, so it is fetched again like any missing block.

## Evidence

The tests halt the file system at a random operation, recovery included, then keep, drop or tear each
unsynced write independently, eight times in a row per seed. Another test flips a bit in every byte of a small
segment's header, used index entries and records: the first two lose nothing, and the last loses exactly one record
and reports it.

## Restart time in version 0.1.0

These are medians of eight kills in a network of four validators with 20 accounts and 60 payments per block, on a shared 32-core VM with cached files. Its slots were shortened to build the chain quickly.

| blocks | data directory | until `/healthz` | until `/readyz` |
|---|---|---|---|
| 260 | 1.6 MB | 0.10 s | 1.0 s |
| 2,450 | 15 MB | 0.06 s | 1.0 s |
