# Old and empty disks: trust the disk unless a peer can disprove it

The repair of a rollback within a height, which this entry mentions, was [deleted](restart-rounds.md#the-repair).

## Problem

A validator that restarts from an old copy of its disk, or from none, can sign a second vote in a round, or forget a lock.
It must find that out with no operator flag. The difficulty is that an old copy and an intact disk that was merely offline are
the same bytes. Two honest cases must resume unattended: a power loss on every validator, and more than a third going
down at different heights and returning.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| After every restart, abstain until a new block is certified | Both honest cases halt for good, since no block is certified without the restarted validators |
| Abstain if the disk is behind the chain | The second case halts: those disks are behind and their votes are needed |
| Abstain if peers *say* that the validator has signed later | One liar silences every validator after a power loss |
| **Abstain if a peer shows a later signature of the validator's own key** | A rollback that nobody witnessed goes undetected. It is documented as counting against the third |

## How long to abstain

The first idea was "through the highest height that peers report, plus one". It is one short. If a faulty collector gives the
certificate of height `h` to this validator alone, it votes at `h + 1` while every honest peer still reports `h − 1`. Always adding two is
safe, but costs a block. Instead each peer reports a horizon, which is one higher if it holds a lock.

The second idea was to compute an end height from the replies and store it. That needs proofs of the reported heights, which
may be signed by a roster that the validator does not know yet, and a recomputation when the roster changes. The rule that was built stores one
flag and no height: *the stale state ends when a quorum's horizons are at or below the last block*. A reply that lies about its height
just never counts. `docs/protocol/consensus.md` has the argument.

The state machine keeps running while the validator abstains, and one function signs whatever it has cast in the current round
once signing is allowed. So there is no separate follower mode, and a validator can join in the middle of a height.

## Two forks in the first guard

Directed tests showed both, with 2 of 7 faulty validators. The first guard's argument said "an honest validator with an intact
disk". The code used "a peer that does not say that it is stale".

| Fork | Cause | Options | Choice |
|---|---|---|---|
| A restored backup released a wiped validator | It reported its old horizon before its own check had found it stale | Answer no probe before the check: a restart of all validators deadlocks. Use two quorums | Three states in the reply. Any reply that is not stale counts for a check; only a trusted one counts for a release |
| A witness of a later roster was dropped | Its bitmap was read with the old roster, and a failed signature looks like a forgery | Abstain on an unverifiable witness: one liar silences anybody. Fetch the transitions first: the one peer that has them may be unreachable by then, and each epoch repeats the problem. Keep only single votes: just the collectors see them | The witness carries its signers' keys and proofs of possession |

The second choice removed code: the queue of witnesses that waited for a roster, and the signer's need for the roster history. A witness is now acted on when it arrives.
It costs 146 B a signer, so about 25 KB a reply at 240 validators. That is sent only if the vote is beyond the prober's state and the rosters differ, and at the priority of catch-up.
Without the proofs of possession, a rogue key would forge a witness; a test builds one with real BLS. A faulty peer can make a restarting validator check up to 1,024 proofs, once.

Writing the proof down step by step found more:

- **An approved restart was not in the horizon.** Approvals are precommits outside the signing state. A validator that voted just after a restart block and was then wiped signed a conflicting prevote in a test.
- **A lock was lost if a later vote was repaired first.** The later vote made the lock's witness look covered. Coverage now includes the lock.
- **A release had to wait out a block that changes the roster.** Replies are now kept by key, so they count in the roster that signed the block.

The extended simulator then found a third way to drop a witness, in one of 20,000 seeds. A replica ignores an ID for 2 s after it passes to another key, and replaying the block log
at a start triggered that too. The new member's reply, with the only witness, was discarded. Replay no longer ignores anybody, and the witnesses of an ignored sender are still read.

A [second reading](second-reading.md) compared the proof with the code.

## Exhaustive search

A model in another language would have repeated the first mistake: the argument was right, and the code was not the argument. So the search runs the production `Signer`.
Each distinct local state is stored once and each of its transitions is executed once, so the global search handles only integers.

| version | states with one restart | with two |
|---|---|---|
| Single votes as steps, every earlier disk as a backup | over 2.2 million, stopped | |
| Certificates as the only witnesses, symmetry, no backups after the last restart | 186,014 | over 4.8 million, stopped |
| Only trusted disks as backups, no replies kept once trusted, the Byzantine reply at once | 44,670 | 5,523,073, in about 15 s |

It finds both forks' causes when they are put back, and also a horizon that ignores a lock.

## Transitions and snapshots

A header does not say whether its block changed the roster, so a transition verified with the proof of any later block that the old roster's quorum had also signed. Backfill then
used the wrong roster for ever. Phones adopt a transition's header too, and precommits that are a quorum only of the wrong roster certify nothing. Sending the block's detail and actions
with the transition would have fixed validators only, or cost phones up to tens of kilobytes. In format 2 the roster's hash covers the height of the block that produced it, which fixes every verifier in one place.
Format 1 transitions stay unbound, so backfill now picks a roster by the block's own epoch and actions, and replaces a wrong transition when it meets the block.

A snapshot needed offers from a third of the stake only because its size cannot be verified in advance. That remains the fast path. When the next block cannot be fetched, single peers take turns, smallest offer first.
Letting a smaller offer interrupt a download was rejected, because two faulty peers could alternate for ever.

## The block must be durable before the precommit

Persisting only votes and the lock is not enough. If all validators lose power after precommitting, a phone may hold the certificate while
no disk holds the transactions, and every validator is locked on a block that no longer exists. So each part is written as it
arrives, and the last one is written while prevotes are collected. This doubles the bytes written for a block. With 240 validators on one
disk and blocks of 28,000 to 32,000 transactions (load average above 60), the median validator spent 35 to 158 ms on the early parts, and 2 to 43 ms on
the write between prevote and precommit, where it waits about 180 ms for the certificate anyway.

In return a commit is reported to phones before the block log is written.

## What the simulator found

The package's own scenario tests passed before these were known. Random fault sequences found no safety violation, and these permanent stalls:

| Stall | Fix |
|---|---|
| After a power loss, the only copy of the locked block was on a validator that had not signed the prevote certificate. Downloads asked signers only | Ask everyone after a failed attempt |
| A locked validator's copy was damaged, so it withheld its repeated votes. Others had the block on disk, but loaded only locked blocks | Load every stored candidate; repeat a durable precommit without the block |
| The only certificate of a height was in a damaged record, and its owner had already signed at the next height | Keep the parent's certificate in the signing state |
| A removed validator's buffered message was credited to the new owner of its ID, and skipped the network to round 913,744 | Ignore an ID for 2 s after its key changes; cap the growth of timeouts |
| Partitions shrank the live set to one faulty validator, which then proposed every block and ignored all reports | Use the live set only if it is a quorum |

One stall remains and is now an assumption: a node that starts from genesis cannot catch up if no honest genesis member is left.

## With real processes

48 validators on emulated home links, 3,000 payments a second, a snapshot every 8 blocks. Four disks were wiped and four replaced by copies from 73 s earlier.
All four old copies were detected. All eight validators installed a snapshot and were ready within
13 s of their restart; together they then backfilled 49 blocks. Later all 48 were killed during a round and restarted 5 s later. Two more blocks were committed within 6 s, and
the record of 570,119 payments passed its check. The load average was about 50.

240 validators at the same load, with 20 disks wiped and 10 replaced by old copies (27 validators in all; three had both faults). Ten stale disks were detected by witnesses, 27 snapshots were installed, and all validators were
ready within 13 s of the restart while blocks stayed in their slots. A partition of 100 validators then halted the chain for 30 s. The record of 450,255 payments passed its check.
