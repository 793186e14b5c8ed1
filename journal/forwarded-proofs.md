# Frames without the entry's own execution

## Problem

In a quarter of a million phones on separate machines, one entry sent its first frames up to 2.4 s after the others in every slot, and its last ones met the next slot's packets ([where-the-time-goes.md](where-the-time-goes.md)).
A frame needs only the block's header and certificate, but the entry sent it at its own commit.

## Options

I had assumed that such an entry holds both and merely waits. It holds only the certificate: a proposal names the block's parts, and the header follows from executing them.

| option | result |
|---|---|
| A callback of the replica at the precommit quorum | Not built. It has no header, and the replica's thread is the one that is starved or waits for the disk. |
| The header in the proposal | Not built. The proposer would have to finish its execution before it proposes, which delays every block. |
| Exits send the header at their execution, and the mixer reads the collectors' certificates beside the replica | Not built. It is one link earlier, but every entry verifies each certificate twice, and a certificate from gossip is missed. |
| The entry asks for the proof once it is late | Not built. It needs a timeout and a round trip. |
| **Exits forward the proof at their commit** | One message of about 330 B. A punctual entry has committed before it arrives, and verifies nothing. |

Promise 1 holds as before, since the certificate saves a block and the entry's disk does not. The entry checks what a phone checks. It takes no header that changes the roster or the mix keys, because its phones
would ask it for objects that it lacks, and none of an old slot, which could be of an abandoned chain.

## Measured

| 15 mixers on a simulated clock; one entry commits 2.4 s late | its frames, after the others' commit |
|---|---|
| before | 2.4 s |
| after | 0.1 s, which the replies need for their two links |

On real processes, one of four entries had `fsync_ms = 400`, which is too little for its exclusion (12 validators, 2,000 phones, three runs of each side by side on a busy machine).

| | before | after |
|---|---|---|
| the slow entry's frames (s); the others' left at 1.5 | 2.42, 2.40, 2.40 | 1.51, 1.50, 1.59 |
| p99 (s) | 13.27, 13.16, 13.19 | 12.57, 12.53, 12.61 |

With 800 ms the entry is excluded after four slots either way, and the p99 fell from 12.94 to 13.26 s to 12.58 s. An entry whose mixer is starved too, and not only its replica, gains less.
