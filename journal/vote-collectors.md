# Votes: three collectors, with all-to-all as the fallback

## Problem

Two all-to-all vote steps are 114,720 messages a block at 240 validators, and every validator aggregates 161 signatures twice. Collectors cut that to 2,868 messages, but add a one-way trip to each step
and can fail. Both are built; `collector_count = 0` selects all-to-all.

In either mode a vote is not verified on arrival. When one value reaches a quorum, the aggregate is checked with one pairing. If that fails, bisection finds the bad signatures, and their senders
are ignored for 30 s.

## Measurements

The methods are those of `block-dissemination.md`. Each process figure is from one run on a shared machine.

| | Three collectors | All-to-all |
|---|---|---|
| Simulated commit of a peak block | 3.16 s | 3.05 s |
| 240 processes, empty block: median and last commit | 3.02 s, 3.05 s | 3.16 s, 3.33 s |
| 240 processes, empty block: validator CPU | 2.8 cores | 3.5 cores |
| 240 processes, peak blocks: median commit | 4.41 to 4.62 s | 4.43 to 4.69 s |
| 240 processes, peak blocks: last commit | 4.45 to 4.67 s | 4.63 to 5.24 s |
| Simulated, all collectors dead | 5.03 s | |

## Choice

Collectors. All-to-all saves 0.11 s where computation is free, and loses more than that where it is not. Its last validators also commit later, which matters because every exit must answer
before the reply deadline. With a core for each validator all-to-all may be the faster one; that was not measured. Its cost per validator grows with their number, while a collector's turn comes round less often.

The fallback needed no second protocol. The periodic `Status` that replaces gossip already carries the sender's votes, so a validator that has no certificate a second after voting sends it early.

## A fault found by reading the code

Bisection proves each half valid, and the halves were then added without a further check. Two members with opposite keys both have valid signatures, but their aggregate key is the identity, which verification
rejects. A quorum always includes an honest key, so certificates were safe. A liveness report has no minimum size, so two such members could make every proposer build an invalid block and stop. The proposer now verifies
each report's final aggregate.
