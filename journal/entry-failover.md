# When a phone leaves its entry

## Problem

When 20 of 80 entries die, a quarter of the phones must move, and the p99 of the payments around the fault must stay
under 45 s. A phone that moves alone leaves the group that hides it, so a false move is costly too. The certified
directory cannot trigger the move, because the dead entry was the phone's only source of headers.

## How soon to detect a dead entry

The worst moment is just after the entry has acknowledged a payload frame. That packet dies with it, and the phone has
nothing unanswered until it sends the next one, which is lost too.

| option | result |
|---|---|
| A. Ping when the beacon is later than usual | Not built. The commit comes later under load, so the number of pings would reveal the load. |
| B. Ping when the beacon misses its deadline, and probe two timeouts later | Saves the second packet on 3G and 4G. On 2G the deadline is too late. |
| C. B, and 2G pings in every slot | Saves it on every link. 2G pays 0.05 MB/h (1.190 against 1.143). |
| **D. No test of its own: probe once the payload frame has been unanswered for half a slot** | Loses the second packet. |

I built C first and believed that it was free on fast links. It was the trigger of the storm in
[phone-stalls.md](phone-stalls.md): a beacon is late exactly when the validators are overloaded, and then one second of
evidence made every phone start handshakes.

With 24 validators, 6,000 phones and 2 of 8 entries killed 0.2 s before a boundary, the worst moment (one run each):

| | p99 from 20 s before to 30 s after | maximum |
|---|---|---|
| C | 24.6 s | 36.0 s |
| D | 34.8 s | 46.7 s |

D is a slot slower and meets the target. It gives up nothing when the entry dies before the frame arrives. I chose it
because a stall is the commoner event, and under C a stall hurt all phones for a minute. Both runs had two moves for each
affected phone, out and back (3,007 and 2,887 for about 1,500 phones).

## One slot at the worst instant

The target then fell to 25 s, which allows one lost slot, and the slot's frame moved to about 3.5 s after the boundary. That leaves
5 s between "the frame is late" and the next payload packet, where B and C had almost none. So option A came back, with what made
C a storm taken out:

| step | why |
|---|---|
| Ping only if the slot's frame has not come, timed back from the next packet (4.5 to 6.5 s) | Nothing extra is sent in a normal slot. My old objection, that pings reveal the load, was empty: the frame's own time does. |
| Handshakes need a missing frame *and* an unanswered ping, and are spread over 1.5 s | A late block alone causes none. |
| The phone moves only just before its packet | An entry that recovers by then loses no phone, and the group decides at one moment. |
| A repeated initiation gets a copy of the response | 0.5 µs in place of 210 µs, so retries do not feed an overload. |
| The handshake queue holds 4,096, not 2,048 | 3,750 phones cost 0.8 s of a core (1.65 s without AVX-512), by `BenchmarkAnswerInitiation`. Not measured as a burst on real sockets. |

`go test ./client -run FailoverBudget -v -failover-phones 90` has 4G, 3G and 2G phones with loss on a simulated clock. Two
neighbouring entries of four die at five offsets from the boundary of a payment's first packet.

| death at | phones more than one slot late, without the ping | with it (two runs) |
|---|---|---|
| −2 s | 0 of 130 | 0 of 284 |
| −0.5 s | 89 of 141 | 0 of 261 |
| −0.05 s | 139 of 139 | 0 of 277 |
| +1 s | 132 of 133 | 0 of 271 |
| +3 s | 133 of 133 | 1 of 252 |

Each phone completed 1.6 handshakes. 9 of 1,345 were on another backup than their group when the next packet left. One slot is
still not guaranteed when the chain is slow as well: an entry that answers the ping and dies before its late frame costs two.

## A partitioned entry says so

By its frames, a partitioned entry looks like a slow chain. Asking other entries for their height in every slow slot would cost each
phone three exchanges (one backup is in the same partition a quarter of the time), at the moment of overload. Going silent when cut
off would reuse the dead-entry path, but the phone may have pinged just before, and cover would stop in a total outage. The entry
itself can tell within 2 s, for 7.5 pings a second: it hears less than a third of the stake, which is exactly when the chain can go on
without it. It sets a flag on its datagrams and pings each phone. `TestFailedEntryCostsItsPhonesOneSlot` sweeps both faults over the
slot with whole nodes. The slower rules below remain for an entry that lies.

With real processes (24 validators, 3,000 phones, 100 tx/s, 2 of 8 entries for 35 s, one run on a busy shared machine):

| fault, and its offset from the boundary | p99 from 20 s before to 30 s after | maximum |
|---|---|---|
| kill at −0.2 s / −1 s | 21.2 / 20.9 s | 33.0 s |
| pause at −0.2 s / +1.5 s | 21.0 / 21.2 s | 31.9 s |
| partition at −0.2 s / +1.8 s | 22.0 / 12.9 s | 31.0 s |

There were 9,047 moves for about 4,500 affected phones, out and back. I did not trace the few payments that lost two slots.

## Entries that answer and do not deliver

A partitioned entry keeps acknowledging and sends its old header, which looks the same as a halted chain. Counting
missing replies would scatter every phone during a halt, when a third of the mixes may be dead. So a phone whose headers have
stopped for 2.5 slots shakes hands with a random other entry, reads the header in the response, and moves only if that
is two blocks ahead. Missing replies count only while headers advance, and only those of the onion itself, never whether an
answer verified: only real packets get answers, so a forging exit could otherwise make a paying phone move.

The limit was first 6 missing replies in a row. The privacy audit showed that mixes can reach that for a chosen account
([reply-dropping.md](reply-dropping.md)), so it is 30, and an entry that discards a phone's frames now holds it for about five minutes.
I had also suspended the count while the phone lacked the directory, which let an entry keep its phones for ever by withholding
it. Reading the code found that; the wait for a directory object now has its own limit of 6 slots.

With 2 of 8 entries partitioned for 70 s, the p99 around the fault was 62 s and the maximum 92 s. The tail was probably
phones that had picked the other partitioned entry and waited 20 s to retry; the first retry now comes within 5 s. I did
not measure that again.

## Bugs that the tests found

Both made a phone avoid a healthy entry for ten minutes. A phone that had been offline saw its own old height behind a
new response. And once silence took half a slot to establish, a restarted entry became stale before it became silent. Old
headers now count only against an entry that was heard within the last slot.

A phone that moved left its old entry retransmitting beacons and dummies at it for 35 s, by my estimate 30 KB. The link
gained a close datagram.

## No slot lost between slots

The target fell again, to 17 s at six of ten instants. An entry that died after its frames had left was found only by the next payload packet, too late for it.

| option | covers deaths until | data per hour |
|---|---|---|
| A ping in every slot, as late as a handshake allows | about 8.2 s on 3G | 0.04 MB, past the budget |
| A standby session as well | about 8.7 s; a quarter of the standbys are dead too | 0.05 MB |
| **The payload packet is the test, and the backup accepts it late** | the packet's arrival, 9.3 s | three status requests after a timeout: about 0.005 MB |

The first two are estimates. Handshakes after one timeout would bring the storms back, so the phone first asks the next three entries, which ping their predecessors.
Exactly one of them is the first live successor, so the group stays whole and makes one handshake each.

A late packet alone could be followed from the phone's link to its exit. So late frames wait for a second boundary, and leave only if there are many. A malicious
exit still learns from the time that the phone is among them, if the account pays in the slot in which its own entry fails. The audit does not model that.

With whole validators on a simulated clock, entries that die or are cut off at 2 to 9 s cost at most 0.8% of the payments a slot, and at 0 or 1 s up to 6.7%. With 24 processes and
6,000 phones (one run, shared machine):

| two of eight entries | p99 | payments that lost a slot to the failover |
|---|---|---|
| killed at 9.0 s | 14.2 s | 0.6%; 2G has no time for the second boundary |
| cut off at 9.0 s | 14.4 s | 0.6% |
| paused at 0.2 s | 21.2 s | 5.1% |

An entry that fails between the packets and the frames takes the replies with it, and that slot is the floor. Middles could send those replies to the successor; not built.

When all 6,000 phones restart at once, the p99 is 23.0 s at 9.0 s, 22.8 s at 0.5 s and 13.2 s at 5 s. Nothing here was changed for that.

With 240 validators on separate machines, only one of ten instants met 17 s (docs/performance.md has all ten). At 3.5 to 5.5 s, 1.0 to 1.2% of the payments lost a slot, just over what a p99
allows, and at 6.5 to 8.5 s 1.8 to 2.4%. 2G phones account for about 0.5%, which is the floor of this design. The rest was not traced. A phone process lagged by 0.6 s in that run, and 15,000 phones
shake hands at once, where the small runs had 1,500.

## A rescuer for each group

With a quarter of the entries dead, 44% of the groups shared their first live successor, whose core has time for the handshakes of one. Commit 18b32f4 pairs each failed entry with a successor of its own.

`go test ./internal/lab/inprocess -run PhonesOfFailedEntries -instant-step 500ms -group-size 100 -failed-entries 2 -v` has 24 whole validators and 800 phones on lossy links, in simulated time. Two
neighbouring entries fail, and a group's handshakes cost what 750 would. Cells are the percentage of their 4G and 3G phones, about 180, that lost the next slot; one run each.

| dead / cut off at | 3.5 s | 4.5 s | 5.5 s | 6.5 s | 7.5 s | 8.5 s | 9.5 s |
|---|---|---|---|---|---|---|---|
| the first live successor | 2.6 / 0 | 1.6 / 0 | 11.6 / 8.2 | 2.2 / 13.9 | 4.5 / 12.6 | 4.0 / 85.4 | 100 / 52 |
| a rescuer for each group | 1.6 / 0 | 1.5 / 0.6 | 9.9 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 100 / 28 |
| and the rules against false rescues, below | 1.1 / 0 | 4.3 / 0.6 | 19.1 / 0 | 0 / 0 | 0 / 0.5 | 0 / 0 | |
| **and no ping for an early frame** | 0.5 / 0 | 0 / 0.6 | 0 / 0 | 0 / 0 | 0.5 / 0.6 | 1.2 / 0.5 | |

The loss at 5.5 s was a bug. A frame within 1.5 s of the boundary counted for the slot before, so on this fast network most phones pinged in every slot. Four fifths found the death by that ping and moved early,
and the rest were too few for a late batch. Frames come later at full size, so I expect no gain there from that fix. The same split remains for an entry that dies when under a quarter of its frames have left.

With 2G, which is a tenth of the phones, the last row is 4 to 15%. That would be 0.2 to 0.75% of the window's payments, where a p99 allows 1% for all causes. It is an extrapolation, not a run at full size.
A second boundary late enough for 2G would delay the block for everybody; not built.

## False rescues

A rescuer is an entry: it knows the phone, and can mark a packet by its time for a colluding exit. Mixes had two ways to get that role without a failure.

| way | before | rule | after |
|---|---|---|---|
| Be silent to an honest entry, so that it reports its isolation. Computed for 30% of the mixes, per slot | 0.17%, with 9 of 12 witnesses; 2.5% for an entry behind three malicious ones | All of nine random middles must be silent | 0.002% |
| Always claim the predecessor's phones, and wait for radio loss. Moves in 100,000 slots, 4G / 3G | 3 / 6; with bursts 25 / 16 | A ping to the entry beside each step | 0 / 1; with bursts 0 / 11 |

The second row is `go test ./client/connection -run FalseRescuer -false-rescue-slots 10000 -v`. Without the claim, 3G with bursts had no move. I did not trace the remaining 11. A second witness,
which the phone would ask, might remove most of them; not built. The first rule has a cost, not measured: an entry that is cut off together with some middles mostly needs the slower test of 2 s.

`mixledger audit --only "false rescues" --accounts 400`, one seed, first guess right after 1,000 payments:

| packets diverted | 0 | 0.001% | 0.01% | 0.1% |
|---|---|---|---|---|
| 10% of the mixes | 0.3% | 0.5% | 2.3% | 24% |
| 30% of the mixes | 0.3% | 1.5% | 10% | 65% |

So the old witness rule was a real leak. True outages are in docs/privacy.md. Late batches help against the ledger reader (51,188 phones left after ten large outages, not 7,642), and cost against 30% of the mixes
(638, not 729), since they divide a group that used to miss the slot as one. For that reason, whoever can fail an account's entry at each of its payments identifies the phone after 200, and without late batches not within 1,000.

## Late batches removed

No privacy figure may get materially worse, and three had. Commit 87d035c has the last design of late batches, rescuers and their audit.

| option | false rescues: first guess right, 30% of the mixes | own entry fails at each payment | ten large outages |
|---|---|---|---|
| Keep them | 10% | identified after 200 | 638 |
| The phone asks a second witness (not built) | about 4%, interpolated: the witness is malicious 30% of the time | the same | the same |
| More witnesses, or a certificate (not built) | probably under 3.2%; needs more pings and answers within 1.2 s | the same | the same |
| Only the entry's own report (not built) | no false claims, but no help for a dead entry | the same | the same |
| **Remove them** | 0.3%, the audit's control | 737 left | 729 |

Better evidence repairs only the first column. The others follow from the deadline: each phone's own link decides whether it reaches the second boundary. The second attack is weaker than the link blocker
(200 payments against 3), but needs only the power to disable one validator. The entry's fast test of isolation went too, since it served the rescue and faulty middles could trigger it.

The price is the 17 s target: a dead entry costs its phones one slot at every instant. The ledger reader is also back at 7,642 phones after ten large outages. Phone data should not change, since rescue cost less
than runs differ ([replaced-tests.md](replaced-tests.md)).

In `TestPhonesOfFailedEntriesLoseAtMostOneSlot` (one run), all of the failed entries' phones lost the slot at three of four instants, and none of 604 lost a second. A partition at 5.5 s still divides the group:
107 of 164 kept the slot, among them half of the 3G phones. So the ordinary failover has a deadline too, which the audit does not model. Whether its outcome varies for one phone was not measured.

## Initiations to a dead entry

Without rescuers, `TestHaltOfWholeValidatorsAddsAtMostATenthToPhoneData/a_third_stops` rose from 1.05–1.07 (4 runs) to
1.09–1.16 (5 runs); its limit is 1.1. The 35 phones of the dead entry now stay until the next packet. In one trace they
sent 172 initiations instead of 35, and about 800 more pings and retransmissions. A status request now precedes most
initiations to a silent entry, which gives 1.058–1.097 (10 runs) and costs one round trip after that entry's restart.
That still failed in 2 of 6 later runs, because the number of phones at the dead entry is random. A count by datagram type
showed that each of them spent 3.2 KB on copies of its payload frame, 1.4 KB on 25 pings, and 1 KB on the handshake.

| change, cumulative | ratio | cost |
|---|---|---|
| Pings start two timeouts before the handshakes, and height queries at a slot's interval, not half of one | 1.036 to 1.090 (24 runs) | A lost height query is repeated 3.75 s later than before. |
| The last-moment copy replaces the next retransmission, which followed it by 62 ms | 1.014 to 1.079 (24 runs) | With bursts, 0.0090% of 4G frames are late, not 0.0085% (4 million frames each). 3G and 2G are unchanged. |

I had kept the early pings in the belief that they stop radio loss from moving a phone. They do not: nothing is decided before the
handshakes. `TestRadioLossRarelyMovesAPhone` had 6 moves in 90,000 packets with them and 2 without. The suspicion certificate is a
tenth of a phone's data in such a halt. It applies to only one packet, so an unchanged one cannot be omitted.
