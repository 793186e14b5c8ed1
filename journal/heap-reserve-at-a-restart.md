# The heap reserve of a restarted validator

## Problem

In `national.toml` the largest validator had 830 MB until the dead ones restarted, and then 989 to 1,041 MB, against a target of 1 GB. A validator [reserves](block-pipeline.md) the memory of a full block beyond its live heap.
It did that after it had replayed its stored blocks, which leaves their buffers and their payers' records allocated. The reserve covers those too, so they counted twice.

## Options

| option | result |
|---|---|
| Subtract the last block's payments from the estimate | Not built. The buffers follow the largest recent block, and only a part of a payment's 1,300 B stays allocated. |
| Derive the limit from the number of accounts alone | Not built. A validator of an old network would have no reserve for its first full block. |
| **Reserve between the snapshot and the replay** | A restarted validator has the limit of one that has run since that snapshot. |

## Measured

Six validators with 1.5 million accounts, 25,000 phones and 8,000 payments a second, of which one is restarted after 35 s. The largest had 795 and 796 MB before the change, and 723 and 722 MB after it, in alternating runs.
The drain of 30 s was too short for this load, so all four records had payments without an outcome.

A validator that loads a snapshot with many payers still reserves for the records of new ones, which one that has run since genesis does not.
