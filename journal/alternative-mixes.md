# A dead middle or exit costs no slot

## Problem

With 20 of 80 middles or exits lost at the worst instant, the p99 around the fault was 22.5 s against a target of 17 s. The window has
five slots, so at most about 7% of one slot's payments may wait for the next. A mix can fail at three kinds of instant:

| it fails | lost | needed |
|---|---|---|
| after the last certificate, or before it has forwarded | the transaction | another path, before the block is built |
| as an exit, just before its hand-off | the transaction | the same, and a block that waits |
| holding reply state | only the proof | another path, by about *T* + 6 s |

## The two designs

| | later certified views (commit db66057) | **alternative mixes** |
|---|---|---|
| mechanism | Heartbeats at *T* + 7.2 s and the certificate at 8.2 s, not 5.5 and 7 s | Two more mixes can open each layer. The previous mix resends a silent link. |
| phone data | nothing | 64 B per packet: 0.03 MB an hour |
| validators' links | nothing | 32 B from entry to middle, 0 B from middle to exit, and about 560 pings per mix and slot |
| X25519 on the phone | 4 | 8, in the same two batches |

`go test ./internal/lab/inprocess -run QuarterOfALayerFails -instant-step 1s -v`: 24 whole validators and 120 phones on a simulated clock and
lossless 10 ms links, two of a layer's eight cut off, 240 payments for each instant. Cells are the p99 in seconds; it is 12 s without a fault.

| middles / exits fail at | 0 s | 1 s | 2 to 5 s | 6 s | 7 s | 8 s | 9 s |
|---|---|---|---|---|---|---|---|
| neither design | 19.0 / 20.0 | 19.5 / 19.7 | 12 | 19.0 / 18.5 | 19.5 / 18.5 | 20.0 / 20.0 | 20.8 / 21.7 |
| later views | 18.8 / 19.3 | 18.5 / 17.1 | 12 | 12 | 12 | 21.0 / 21.7 | 18.5 / 20.3 |
| alternatives | 12 | 12 | 12 | 12 | 12 | 12 | 12 |

A view cannot help a packet that has left, so later or more frequent views gain two instants of ten and nothing at the worst one. For that reason I
ran only the alternatives on realistic traffic: 24 validator processes, 6,000 phones on emulated links, 300 tx/s, one run on a busy shared machine.

| two of eight | p99 / p99.9 | payments that lost a slot to a dead mix |
|---|---|---|
| middles killed at 0.2 s | 14.8 / 16.0 s | 0.013% |
| exits paused at 1.1 s | 13.8 / 14.7 s | 0.013% |
| middles cut off at 2.0 s | 13.3 / 20.8 s | 0; a stall of the phones' process caused the tail |

Two of eight never kill all three recipients. At 20 of 80 that happens to 1.4% of a slot, which is the floor. With 120 validators and ten of forty, the same faults gave
13.3, 13.7 and 18.8 s. In the last, dead mixes cost 0.58% of the window a slot, and a stall of the phones' process at a load average of 90 cost 1.4%.

## Format

The design notes estimated 72 B per layer. Three things bring it to 32 B: one ephemeral key for all recipients, a 16 B seed without a tag of its own,
and a seed that is the hop's own pad, so that the hop needs no wrap. The first is the multi-recipient KEM of Signal's Sealed Sender v2, as libsignal's
source describes it. Of Cashmere only the abstract and the start of the introduction were available. Two departures from Sealed Sender need review:

- The seed is derived from the first recipient's context and not drawn.
- A recipient does not derive the ephemeral key from the seed again, which would cost every mix a second scalar multiplication. So one recipient can
  rewrite a layer for another. It has already read that layer, replies are under each recipient's own key, and transactions are signed.

A shared reply key was my first plan. Two exits would then seal different answers under one key and nonce.
The experiment with a blinded header depended on the old key schedule; its last commit is 1a29275.

## Choices

| question | options | choice |
|---|---|---|
| Who finds the failure | The alternative watches and tells the upstream mixes, which must verify it anyway; or each upstream mix pings | Pings. They precede all queues, so load does not trigger them, as it would a timeout on bundles. |
| When | A timer per link; or rounds at fixed offsets | Rounds. With timers the resends spread over 0.35 s and would not form one batch. |
| How the second wave mixes | Exponential delays again; or one batch once most entries have resent | The batch. It has no tail, and a minority of entries can get nothing through it. |
| Packets that follow a dead middle or entry | A second hand-off; or a held one | Held. A second one would show the builder which accounts use the dead entry. |
| Packets of a dead exit | The same | A second hand-off, since the first has left. A builder knows a transaction's exit anyway. |

## What was wrong first

- **Builders waited 1 s whenever several exits were missing.** A test in which a fifth of the validators die early then took 6.15 s against a limit of 6 s, for
  packets that had long been resent. Exits now announce their hand-off 0.35 s ahead, and only announced ones get the longer wait.
- **A hold could censor.** A middle that is silent for one exit alone made that exit miss the grace period in every slot. The proposer now ends the holds.
- **The detector forgot.** Once every hop had been replaced it had nothing to watch, and took the same hops for live alternatives.
- **A mix that went silent holding replies** delayed the frames by 0.8 s, since the next round of pings was up to 0.6 s away. Stragglers are now pinged at once.
- **Pings grew with the layer, and tripled under a CPU shortage,** which then caused thousands of resends. Rounds now lengthen with the layer, and stop while most hops are late.

Entries are in [entry-failover.md](entry-failover.md).

## Privacy

A mix need not fake a failure or steer anything: it can show a parcel to a colluding alternative in secret. So the audit lets the holder of a parcel open it
if any of the three recipients is malicious. `mixledger audit --only "alternative mixes" --accounts 150`, one seed:

| adversary | without alternatives | with them |
|---|---|---|
| 10% of the mixes: phones left after 1,000 payments | 733 | 732 |
| payments until it knows the entry | 50 | **20** |
| 30% of the mixes: phones left | 732 | 731 |
| payments until it knows the entry | 5 | **2** |
| the same, if it can also silence any honest mix | 5 | **1** |
| the phone's entry and 10% of the mixes, dropping nothing: identified after | 7 | **3** |

The end state is the same, and it comes two to three times sooner. The entry alone already needs only 2 payments if it drops frames. Under layer loss, where packets
are no longer sent again in later slots, another validator is left with 58,032 phones and not 48,368. Bursty loss leaves 48,281.

A threshold of two among three alternatives would cut the extra exposure at 10% from 0.19 to 0.03 per layer. It would lose 4% of a slot and need a further round trip. Not built.

No simple rule restores the 50 payments, by calculation. The entry is exposed when the middle is malicious and so is any exit that can open the packet: 0.1 × 0.27 per payment, and 0.1 × 0.1 without alternatives.
One alternative exit would give 0.1 × 0.19, but 20 dead exits would then cost 6% of a slot, not 1.4%. Fixed triples of exits change nothing against randomly placed mixes.
