# The last balances after a permanent loss

## Problem

Without a third of the keys no quorum exists, which is a limit. The office must still be able to prove what each person had.

`export chain` already worked on a halted chain, also after the survivors restart. But it replays from genesis, and old blocks survive only
the loss of a third of the stake or half of the members. Under uneven stakes, 40% of the stake can be most of the members. It also downloads up to 590 GB for each year.

| option | result |
|---|---|
| Tell the office to export every week | It helps only an office that did. |
| One proven statement for each account, over the API | A call for each of a million accounts, and a validator that is not ready refuses them. |
| The snapshot over the API | It can exceed the API's 32 MiB many times, and needs a survivor that runs with the API on. |
| **A file from one survivor's directory** | Chosen. It needs no network, no old block and no trust in the operator. |

The newest snapshot can be 60 blocks old, so the export executes the later blocks and writes the resulting state.
For the fixtures of four releases, that file equals byte for byte the one from a replay from genesis.

## What it cannot prove

That its block is the last. The office therefore passes several files and gets the highest, and each row carries the block and its time.
Only those rows have the two columns; `export balances` keeps its format.

## A wrong turn

The end-to-end test first got block 20 in place of 22. I suspected the read-only block log. The test had read segments of 16 blocks, from its
validators' special build, with the ordinary binary.
