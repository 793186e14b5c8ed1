# Failures in several layers at once

## Problem

When a quarter of every layer fails with packets in flight, 58% of that slot's payments are lost, which is 12% of those in the benchmark's window. Nothing saves them, so the floor of the p99 is
one lost slot: about 22.3 s. The p99 is then decided by the payments that lose a *second* slot, of which 1% suffice. `all-layers.toml` had 28 to 33 s. The summary now lists those causes as `further_lost_slots`.

| cause of a second slot | how it showed |
|---|---|
| The phones of a dead entry connected after the backup had sent its suspicion certificate, so 44% of them routed through dead mixes again | `dead_mix` was 1,658, where one slot explains about 980 |
| An entry with over 1,500 phones was never pinged for a missing frame | A known issue; every entry of `national.toml` is that busy |
| Early cohorts sent before the certificate of 7.1 s | [cohorts.md](cohorts.md) |
| Slow backups made each phone start three more handshakes | A capture: 18,000 initiations for 3,750 phones |
| With a quarter of the relays dead, nobody could restore a large block | It was committed at 8.6 s in a simulation without replies or CPU time, so its frames would meet the next packets |

## Results

`all-layers.toml`, p99 around its three failures. The first pair ran one after the other on four cores of a busy machine, and the others side by side on three cores each of a 32-core machine. Every record passed.

| | before (f4987e04) | after |
|---|---|---|
| first pair, at e750bf31 | 29.3, 29.1, 28.1 s | 22.8, 22.8, 22.3 s |
| second, at 21d27908 | 29.9, 29.2, 32.6 s | 22.6, 22.9, 22.4 s |
| third | 30.9, 31.5, 32.0 s | 22.8, 23.0, 22.7 s |

Each change alone, one run a cell. The shares are those of 4G and 3G phones that lose the second slot in `TestFailureOfEveryLayerCostsOneSlot`, with 16 cohorts.

| change | without it | with it |
|---|---|---|
| The certificate in handshakes and to new sessions | 45% of the dead entry's phones | 0 |
| The sweep | 5 to 14% of all phones. The replies of the failure's slot also waited for their timeouts: 1,249 `slow_reply`. | 0; 11 `slow_reply` |
| The ping to a busy entry | up to three slots | one, in `TestDeathOfABusyEntryCostsOneSlot` |
| Status requests before further handshakes, with 3,750 phones an entry and as many on each core | p99 32.8 s; 18,000 initiations | 25.9 s; 7,700 |
| Substitute relays, for a failure at 0.4 s / 1.2 s | commit at 8.6 / 8.8 s | 4.0 / 4.4 s; 3.2 s without a failure |

The last row is the replica's simulation of 120 validators, a tenth of them slow, with uplinks on which the block takes as long as 80,000 payments do at 20 Mbit/s. With 2,000 phones on each entry and core, and four cohorts, the p99 was 22.6 s,
and 4 payments lost a second slot.

## Finding the failure sooner

| option | verdict |
|---|---|
| Move the heartbeats earlier by the cohorts' span | They also measure round trips and whether the block is saved, which is meaningless during the block. |
| Further heartbeats at fixed times | 480 datagrams for each validator and time, in every slot, and a failure just after one still waits. |
| An alarm that makes everybody check one member | It is needed only for single failures, whose second slot costs 1/80 of 1/80 of the payments. |
| **A sweep after two lost pings of the link test** | Nothing is sent in a normal slot, and 12 lanes meet a quarter of the members within a round or two. |

A sweep waits 1.2 s, nearly as long as the heartbeats. Half of that would let a block skip a dead proposer sooner, but a saturated machine stalls validators for that long, and a suspect's replies are dropped.

The early statements have collectors of their own. With one for both, faulty members could make honest validators sweep one at a time, use up the entry's attempts, and so suppress the regular certificate.
A slot can thus have two certificates. An entry could already withhold one, or obtain those of several subsets, so that gives it no new way to divide its phones.

## Dead relays

The spare shards cover an eighth of the relays. With a quarter dead, the proposer took over every range, got all hand-offs again and sent the block a second time.

| option | commit |
|---|---|
| Spare shards for a third in every block | About 0.5 s later in every slot (3.9 against 3.4 s) |
| The proposer declines, and round 1 has a new plan | About 5 s, as with a dead proposer. A quarter of the relays could then skip any honest proposer. Not built. |
| **The others relay the missing shards** | 4.0 s, and no shard is sent twice |

My first version saw failed relays only by late lanes. A failure at 1.7 or 2.1 s leaves the proposer with all lanes and the later waves without, and took 7.2 s. So the proposer also names its suspects after the proposal.
That alone gained almost nothing, because a quarter of the builders were dead too, and nobody dealt their shards. The proposer now does. In the smaller network of the test, a failure at 1.9 s went from 6.8 to 5.0 s.

## Removing dead members

Removing 9 dead validators of 30 cost three slots with some seeds. The layers are balanced again after a removal, and an entry that became a middle dropped its batch and never sent the header. It still acknowledged packets,
so its phones stayed. In a simulation, 11 to 28 of 100 phones lost three slots whenever an entry moved. Each mix now keeps the former layers until that slot's replies have left, and no 4G or 3G phone lost a slot in four distributions of the dead.
Three 2G phones of ten lost one in one of them, which I did not trace.

Reading that code showed that an entry ignored directory requests while over 1,000 frames were queued, and a phone asks again only after a slot. On a busy entry that is most requests after any roster change. They now wait.

## Every fault at once

`promise-check.toml` ran once with 48 validators, 1,500 phones and 75 payments a second, on four cores of a busy machine, at 53e082e5. It broke no rule; the rule on backlogs was not checked. **It misses the p99 of 26 s outside the halts: 29.7 s.**
One sick member of each kind is 6% of a layer there, and under 4% at full size.

| payments offered | all | single | list rows | carried |
|---|---|---|---|---|
| under sick mixes, with a quarter of the middles and then of the exits lost | 25.5 s | 23.5 s | 25.5 s | 37.5 s |
| without a fault (1,545 payments) | 30.1 s | 18.2 s | 32.9 s | 37.4 s |
| under sick entries, restarting phones and further failures | 32.5 s | 32.4 s | 25.3 s | 37.2 s |

Long lists and busy carriers need several packets without any fault. Around the entries' faults, the largest causes of a second slot were `not_connected`, which includes the quarter of the phones that restart, `late_handoff` and `late_block`.
I did not trace the last two. Alone, each of five kinds of sick entry cost its phones at most one slot, at two instants, in `TestPhonesOfASickEntryLoseAtMostThreeSlots`.

A run of 21d27908 with 240 validators and 16,000 phones saturated its 20 cores: blocks took 3.6 s or more, and a phone worker lagged by 2 s. It broke `missed_deadline`, `send_rate`, `slow_recovery` and, for 30 payments after a drain of only 100 s, `no_outcome`.
It also counted 12,429 `invalid shard` beside three substitutions. Those may be shards that overtook the proposer's heartbeat, which are not buffered.

### At full size

The summary's `outside_halts` now defines the figure. One run of 86e0bb39 on 240 machines broke no rule, and had **33.9 s** for its 214,560 such payments. A phone worker lagged by up to 1.3 s.
A p99 of 26 s allows 1% of them to be slower.

| payments | share of all | their p99 | slower than 26 s, as a share of all |
|---|---|---|---|
| single | 92% | 26.3 s | 1.05% |
| list rows | 3% | 138 s, since some lists lasted into the halt | 0.85% |
| carried | 5% | 43.7 s | 0.28% |

So lists and carried payments alone exceed that share. No fault costs a *phone* two slots as a rule. A payment loses its second slot in these ways; the shares are those of single payments.

| cause | share | why it stays |
|---|---|---|
| The next packet holds something else: a carried code, the next part of a list, or new payments. `lost_slots` calls that `late_handoff`. | 0.37% | A packet must not depend on the previous reply, so a lost item takes precedence only two packets later. |
| It has already waited behind a list, a code or a halt's backlog | 0.36% | One packet holds 38 unsorted rows, so a list of 120 that the balance does not cover takes four without any fault. |
| The second slot's block is late | 0.21% | It needed round 2, and was committed at 5.0 s. |
| A second mix fails | 0.10% | A link that is down for 6 s in every 17 s counts as flapping only from its second outage. |

I traced the first cause in a copy with 72 validators and 3,000 phones, whose ledger shows what each packet held. That copy had 29.6 s, and 28.0 s after [a change for halts](halt-is-no-outage.md#busy-senders); its single payments had 23.4 and 23.5 s (one run each).

A phone knows from the suspicion certificate that its last path had a dead mix, and could resend that packet first. That would remove the first cause for about 0.4%, which does not suffice.
But only a phone that gets the certificate in time would send the duplicate, and its entry decides that, so an exit could tell slow or chosen phones. It was not built. No other idea is left.

## The second wave

Not built. With a quarter of the middles or exits dead, only a failure between about 3 s before the boundary and the replies still costs a slot. In `TestQuarterOfALayerFailsWithAtMostOneLostSlot` with `-instant-step 1s`, on lossless links,
the p99 was 11.7 to 11.8 s for failures at 1 to 6 s, and 16.9 to 21.4 s at the other four instants. Saving that slot needs a second packet from every phone, about 4 s after the boundary.

| objection | why |
|---|---|
| The rate is no longer constant | It doubles in that slot, whenever a few faulty mixes fall silent. Skipping a later packet would restore the mean, but cost that slot's payments the 10 s that the wave saves. |
| Not every phone alike | The certificate reaches the entries at 2.3 s or later. A 2G phone then needs about 2 s to receive it and send, and a later cohort has less time. So a phone's link decides whether it is in the wave, which is the leak for which the [late batches](entry-failover.md#late-batches-removed) were removed. An entry can also choose who gets the certificate. |
| The block must wait | It is committed by 2.3 s at the design point. Holding it delays the three quarters that were not lost, and needs the failure to be known before the hand-off, at 0.9 s. A second block in the slot breaks the rule that slots ascend. |

The first two are breaches of promise 3 and of the privacy figures by construction, so no audit was run.

## What stands in the way

- An entry that fails after its frames have left costs its phones the next slot. They exchange nothing with it until that packet, and a ping in every slot would cost a tenth of their data.
- With 16 cohorts, about half of a dead entry's 2G phones lose a second slot. A ping, a handshake and the lead take them 4 s, and the first cohort has 2.7 s.
- The whole of `national.toml`, on separate machines at 216720bb, had 29.4 s around the failure. Most of the tail was `slow_reply`, and 0.6% of the payments lost a second slot to `failover`. That is the share of the dead entries' 2G phones,
  whose frames are due at about 5 s there. A handshake beside the ping would save them, but would follow every late frame, which is how [stalls became storms](phone-stalls.md). Not built.
- In that run some backups had 8,425 phones for three slots, where an equal share is 6,500. A phone that has no time for its assigned backup stays with the first one, and tries again only a whole slot later, just after a packet. I did not confirm that cause.
- The load generator needs a core for every 2,000 to 2,500 phones in the slot of a failure. At 3,750 it falls over a second behind.
