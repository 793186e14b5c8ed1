# Replies retrace the path, in two batches

## Problem

At 8338c1c a confirmation left the exit after the commit, crossed two more public-key hops with exponential delays on a
fresh path, and waited at the entry for a fixed 1.9 s, the 99.8th percentile of those delays. The reply block took 131 B of
every packet, and the beacon was a second frame with its own acknowledgement. From execution to the phone's frame took
2.3 s of a 17.7 s p99, and replies and beacons were half of the phone's data.

## What the delays bought

Under `slotted` every exit answers every packet at one public instant. An exponential delay after a common start hides
nothing that a batch does not: a mix that waits for all of its inputs and then sends all of its outputs has the same
anonymity set and no tail. The fresh return path bought nothing either. It gave an adversary a second chance to own the
middle, and a dead quarter of the middles took 44% of round trips and not 25%.

## Options

| reply path | execution to the entry's frames | per packet | state |
|---|---|---|---|
| reply block, exponential delays, after the commit (8338c1c) | 2.3 s | 131 B, 2 more X25519 at mixes and 4 at the phone | measured |
| the same with 100 ms delays | 1.4 s | the same | on paper |
| reply block, two batches at fixed times | must cover the slowest load: over 2 s for 300,000 phones | the same | on paper |
| **the forward path in reverse, each batch released when it is complete** | see [separate-machines.md](separate-machines.md) | 0 B, symmetric keys only | built |
| no wait at the middle | about 0.4 s less | | rejected: an observer sees one exit's bundle fan out to its entries |

Fixed times were the design document's idea. They fail the rule that one configuration serves every load: a batch takes
0.2 s to upload at the design point and 1 s at five times the phones. So a mix releases when it has a bundle from every
live mix of the next layer, and the timeout counts from the median bundle.

The reverse path is Vuvuzela's: each server keeps the key and the position of a request and uses them for the response.
Only the abstract and introduction of that paper were available here. The keys are HPKE exports.

## Details that were wrong on paper first

- **Waiting only for the exits that a middle had forwarded to.** One phone could then stall everybody: its inner packet is
  invalid, the exit has nothing for that middle and sends nothing, and the middle waits for the timeout. Every exit now
  sends every middle a bundle, even an empty one.
- **A counter as the circuit ID.** Counted at admission, it would tell the middle in which order phones' frames reached the
  entry. The ID is a prefix of the layer's ephemeral key, and costs no byte on the way out.
- **One timeout for both layers.** If an exit dies halfway through its bundles, a minority of middles time out, and their
  bundles reach the entries just as the entries time out. The entry's timeout is half as long again.
- **Everybody waits for the slowest of 6,400 bundles, twice.** At 0.5% loss, some datagram of each stage is always lost, so
  each stage always costs a retransmission, about 170 ms. One parity datagram per bundle costs about 40 ms of upload.

## What it changed besides

A middle now fills a missing reply with its own keystream, so a malicious exit that drops one account's replies is invisible
to the entry. With `redundant_paths`, each path has its own circuit and frame, so the suspected overwrite of a good reply by
a faulty exit's, which the old entry's single reply buffer allowed, cannot happen; `TestFaultyExitCannotReplaceAnotherPathsReply`
tries it.

The price is state: a mix that restarts loses the replies of one slot. And one exit that withholds its bundles while
answering heartbeats delays every slot by 1.5 s.

Bundles have their own egress class, below votes and shards, because every batch waits for the validator that gets the block and its certificate last. They first had the mix's priority, and an exit delayed them by a callback until its shards had left.
A bundle of 3,750 replies then held a validator's votes up for a second. With 24 validators and 30,000 phones, which gives each mix the load of `five-times.toml`, three alternating runs gave:

| | the slowest block's commit | p99 |
|---|---|---|
| at the mix's priority | 3.15, 3.13, 3.12 s | 16.25, 16.26, 16.23 s |
| **after votes and shards** | 3.00, 2.98, 3.05 s | 16.19, 16.22, 16.28 s |

The p99 did not move, since the entries wait longer for the replies than for the commit. The class stays because it is simpler than the callback.

## The hand-off follows the drain

A fixed hand-off has the same fault as fixed batch times. Each exit averages the 98th percentile of the times at which
packets end their delays, and adds two mean delays. The 99.7th percentile itself was not used: with 750 samples it is the
second-largest value, and the proposer waits for the worst of 80 such estimates. At the design point the rule gives at most
1.148 s, just under the floor of 1.15 s, and 0.32% of packets are late, as Erlang-3 predicts.
