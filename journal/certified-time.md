# Certified time: prevoters vouch for the slot

## Problem

`Header.Slot` was the proposer's claim, and no validator checked it. That kept clocks out of consensus, but four readers took it for
the time: a seller's list of arrivals, the date on a receipt, the office's age limit on key proofs, and proposal expiry. On f4269c2,
one validator of four with a wrong clock had slots certified that were 200 years ahead, or slot 0.

Both suspicions held. `maxKeyProofAge` passed any block from the future (`TestBlockOfAFutureSlotProvesNoKey`), so one such block
would have proved a replaced key until its false date. Expiry uses the median of five slots, which three faulty proposers in five
blocks move at will; that follows from the code and was not run.

The constraint is that clocks affect only speed. The simulator leaves every validator with its own clock error of up to 72 h in half
of its liveness phases, and requires blocks.

## Options

Only the last was built.

| option | why not |
|---|---|
| Readers take a median of several headers | A receipt holds one header, and a run of faulty proposers moves the median |
| Refuse only future slots | Always live, since the slowest honest clock is acceptable to all. But a proposer can backdate, which makes a new payment look spent |
| Require increasing slots | After all clocks jump 72 h ahead and return, time stands still for 72 h |
| A tolerance that doubles each round, like the growing bounds of proposer-based timestamps | Three lines. But a partition drives the round up, and 15 rounds let one proposer choose within days |
| The block carries signed times of a quorum, and the slot is their median | No dependence on the verifier's clock. It costs each validator a signature and a pairing per block, and the proposer a wait for a quorum in round 0 |
| **Prevote nil unless the own clock, or a third of the stake, agrees** | 8 B in `Status`, and nothing on the fast path |

The thirds make it live without a round-dependent tolerance. Honest validators hold over two-thirds, so a third is on each side of
their median time, and everyone accepts it. A proposer without support moves its slot into the supported range; otherwise only the
middle third of proposers would succeed, and with a third of the stake down only the median one.

The lower bound counts from the start of the round and not from now. A fixed age would refuse every block that takes longer to upload.

## Results

Simulated time.

| case | result |
|---|---|
| One of 4 proposers wrong by +200 years, +1 year, +20 s, −30 s or −1 year | Every certified slot starts between 20 s before and 5 s after its commit. The proposer's round is lost |
| Two of 7 propose and claim the same false time | The same |
| 4 and 30 validators whose clocks are an hour apart, one of them down | Each block within three slots |
| Simulator, 3,000 seeds with 742 clock jumps | 1,605 refused slots and no liveness failure |

## What remains

- Slots need not increase, and a faulty proposer can repeat its parent's. Interpolating between two headers assumes one block per slot, so
  the wallet should decide "new" by height.
- Old headers keep their unchecked slots. So the office refuses state of formats 1 and 2, and a wallet forgets a header once a later
  one has an earlier slot.
- Expiry keeps its median of five, which replaying format 2 needs anyway. It lags by three blocks, also after a halt.
