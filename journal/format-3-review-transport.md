# Review of the transport

## Method

A language model read every non-test file of `internal/transport`, and listed each shared queue, budget and limiter with the sender that can use
it. A finding is a failing in-process test with a passing control. Times are simulated. The four earlier passes are in
[format-3-review-mix.md](format-3-review-mix.md); this one settles the transport's items that they left untested.

## Findings

| finding | class | test | fix |
|---|---|---|---|
| A ping of 55 B with an old counter caused an acknowledgement of 300 B, on every tick and ahead of votes. With 40 peers at 110 kbit/s each, no vote left while that lasted. By arithmetic, 79 of 240 validators could do it to over a third of the others. | blocking | `TestFaultyPeersCannotFillTheUplinkWithAcknowledgements` | A byte budget for each peer |
| A peer that repeated its handshake and reported each size probe as lost got 425 kbit/s of probes, ahead of shards. By arithmetic, 45 such peers fill an uplink. | blocking | `TestFaultyPeerCannotFillTheUplinkWithSizeProbes` | 32 at once and one a second |
| A fragment of 13 B allocated its whole message, 262 kB, under the mesh's mutex. So 1 Mbit/s from one peer caused 2.4 GB/s of allocation. | blocking | `TestFragmentsCostMemoryInProportionToTheirSize` | A message is assembled when it is complete. |
| One peer's initiations, any catch-up, or one host's status requests took the lowest class: 0 of 20 responses left, and an API stream got 28 kB/s. | minor | `TestOneSenderCannotTakeTheLowestClass` | Equal shares, and `fairqueue` |
| One host took the tunnel's accept rate. At 250 connections a second it also evicted every handshake that took over 4 s. Phones without UDP could not connect while that lasted. | blocking | `TestConnectionsOfOneHostDoNotExcludeOtherHosts` | `fairqueue` |
| One host's new connections evicted 2,155 of 3,751 phones in one slot. | minor | `TestNewConnectionsOfOneHostEvictNoSession` | `fairqueue` |
| Four hosts filled the request queue: 0 of 20 status requests were answered. | minor | `TestFloodOfAFewHostsDoesNotRefuseOtherRequests` | `fairqueue` |
| WebSocket pongs bypassed the egress scheduler. | minor | `TestWebSocketPingsAreNotAnswered` | No pongs, and one HTTP response for each connection |
| One peer hid a closed port for the whole hour of the test. | minor | `TestLessThanAThirdDoesNotDecideWhetherAPortIsClosed` | Both results need a third of the stake. |

The third pass had dismissed acknowledgements, as "at most one for each peer and tick", and the second size probes. Both asked what *one* peer can
do. The question that found them was what a third of the peers can do, for each bit that they send.

Most earlier fixes gave excess traffic the lowest priority, which only moved the contention there. And a limit for each host leaves a total that a few
hosts fill. `fairqueue` has no such limit: hosts take turns, and a full queue evicts from the host that holds the most. Its first version searched for that host
on every push, which a flood from 1,000 forged addresses would have paid for; a host that is about the largest now evicts its own value.

A fixed rate of acknowledgements would slow honest transfers, which need 125 a second. Credit for received bytes allows those, and keeps the total
under an eighth of the downlink. Assembling a message late costs one more copy of each fragment; that was not measured.

## Shared resources

| resource | who can use it | bound on one sender |
|---|---|---|
| Request queue, lowest egress class, the tunnel's three sets of connections | Any host | `fairqueue` |
| Handshake responses, acknowledgements to phones, frames | A token | Its own rates |
| Pending handshakes, sessions | A token | 2,000 a second for 30 s; one session |
| The mesh's handshakes, acknowledgements, size probes and port probes | A peer | Its own rates |
| Budgets of initiations, reconnections and timeouts | A peer | Its own backoff, random retries, and a reserved share of timeouts |
| Streams, reassembly, heartbeat answers, condition changes | A peer | Its own limits |
| Onions that await their departure | A peer or a token | The mixer's quotas |

## Running copies of a wallet

Copies share a token, and an entry keeps one session for each. After three short sessions a copy waited 4 to 8 slots at random. But a copy
whose sessions lasted over two slots never began to count, so it took the session straight back from each of the others, which waited.

| option | result |
|---|---|
| Several sessions for a token, on paper | Any limit can be exceeded, and each session costs the entry a frame in every slot. |
| A longer backoff, on paper | Still random, and an entry that ends sessions keeps a phone offline for longer. |
| Fixed turns of 8 slots, and sessions of up to 12 slots count | Bounded, but an entry that ended a session every 3 slots kept its phone beyond the 84 slots of `TestEntryCannotKeepAPhoneByEndingItsSessions` in one of two runs. |
| **The same, but the phone first avoids that entry** | Chosen. Copies end at different entries, and turns remain for networks with too few. |

| time to confirm a payment, with one entry | runs | p50 | p90 | longest |
|---|---|---|---|---|
| 3 copies, before | 120 | 13 s | 149 s | 423 s; 30 minutes in an earlier series |
| 3 copies, after | 414 | 35 s | 189 s | 189 s |
| 6 copies, before | 120 | 83 s | 458 s | 1,263 s |
| 6 copies, after | 412 | 193 s | 423 s | 433 s |

The median rose, probably because the test's payer is the newest copy, which the old rule favoured. A session counts only if the next handshake is answered
within two rounds, so a phone with poor coverage is not taken for a copy. A copy that moves leaves its entry's group, like a phone whose probes are lost.

With one entry, `TestEveryRunningCopyGetsReplies` failed 31 of 493 runs, always in its first 48 slots. The likely cause is that a copy
that has not yet counted three replacements takes the session in the middle of another copy's turn.

| change | failed runs |
|---|---|
| A turn counts as had after 7/8 of it, not half | 15 of 149 |
| The same, after all of it | 11 of 145, some in later periods |
| 7/8, and two replacements show a copy | 0 of 151, but a phone would also leave an honest entry sooner |
| **Two replacements show a copy if there is only one entry** | 0 of 162 |

## Suspicions that did not hold, by reading

- No frame or shard can index outside its message, and a restart or a new session repeats no nonce.
- A faulty peer's height, block age or clock cannot move a median outside the honest range.
- A phone that reports a tiny round trip gets at most 16 copies of a frame, at growing intervals.

## Open, not tested

- While 1,024 hosts, real or forged, have requests waiting, status requests and lookups are refused. Initiations pass with a cookie.
- The tunnel's TLS handshakes bypass the egress scheduler, at up to about 2 Mbit/s.
- Within a class the mesh sends the oldest message first, so one peer's 4 MB of catch-up delays another's by up to 1.7 s.
- A faulty peer that fills the filter of recent initiations, and also replays an honest peer's, can displace the answers to that peer.
- If all three sampled peers are faulty, a closed port is found one minute later.

## Sixth pass, partial

A language model read the transport, its wiring and the phone's failover, but tested only one suspicion. The items above remain open.

| finding | class | test | fix |
|---|---|---|---|
| The tunnel's redirects and errors quoted the request, outside the egress scheduler: 7.5 kB got up to 75 kB. By arithmetic, one host with 2 Mbit/s and no token fills an uplink of 20. | blocking | `TestResponseToAnInvalidRequestHasABoundedSize` | No redirects, and no body in the handler's responses |

Suspected by reading, not tested:

- Catch-up is served at 75% of the uplink, but a peer that reports losses gets each byte five times. The oldest message leaves first, so a few such peers may
  starve an honest one. `blocksync` assumes that the mesh divides the class by member. Turns by peer in the two lowest classes should fix it.
- Each connection of the office API writes one grant after `maxGrantWait`, unpaced, so the total is bounded only by their number.
- One peer's rates of acknowledgements, handshakes, probes and heartbeat answers add up to about 95 kbit/s. 79 peers would exceed a `slow` uplink of 5 Mbit/s.
- The tunnel does not limit the rate of one connection's messages, or of its answers to TLS key updates.
- A phone that is suspended four times in a row, for 35 to 120 s each, looks like a copy of a wallet and avoids its entry.

## Seventh pass, partial

A language model read most of the transport and tested three suspicions. The race detector and `TestRealNetworksEndToEnd` passed before the fixes.

| finding | class | test | fix |
|---|---|---|---|
| Nine of ten peers report losses during 5 s of catch-up. The honest one had 44 of 50 chunks 0.5 s later. A permanent stall was not shown. | minor | `TestReportedLossesDoNotDelayTheCatchUpOfAnotherPeer` | Round robin by peer in class 7 |
| 64 paced connections wrote 72% of an already full uplink, against 1% for one. | minor | `TestUnpacedWritesOfAllStreamsAreBounded` | The timeout grows with the number of waiting streams. |
| One host's 12,000 status requests a second keep `QueuedRequestCount` at 16,364. By arithmetic, handshake responses then carry the largest lead spread, 3 s, which holds until the next beacon. | minor | A temporary probe | Open. Counting hosts would undercount phones that share an address, and that cost was not measured. |

The first version of the catch-up test passed without the fix. Its peers acknowledged nothing, which probably blocked their own windows.

Not tested: the sum of the peers' budgets, the tunnel's message rate and key updates, and the suspended phone. Repairs in class 6 still leave oldest first.

## Eighth pass

A language model read every non-test file of the transport, and its wiring. All three untested suspicions held. It found no fault in the two fixes of the
seventh pass, by reading. The fixes below are not yet reviewed.

| finding | class | test | fix |
|---|---|---|---|
| 79 peers request heartbeats, report the answers as lost and ping with old counters. Each repetition carried an uncharged acknowledgement of 264 B. They filled 4.75 Mbit/s, and no vote left in 10 s. | blocking | `TestOverheadOfAThirdOfThePeersFitsASlowUplink` | Long acknowledgements are always charged, and a peer gets ten answers a slot: 1.92 Mbit/s together. |
| 79 peers get 35% of a 20 Mbit/s uplink in class 0, and report losses or restarts. No vote left in 6 s. That the mix's quotas allow this load under `poisson` is arithmetic. | blocking | `TestRetransmittedOnionsOfAThirdOfThePeersDoNotDelayVotes` | Repetitions get half of a peer's new bytes. |
| Each TLS key update was answered outside the egress scheduler, 54 kB for 2,000. By arithmetic, a host without a token fills an uplink by sending at its rate. | blocking | `TestAnswersToKeyUpdatesAreBounded` | A write credit below TLS |
| One connection delivered 400,000 empty frames at once, in about 1 s of real time. | minor | `TestFramesOfAConnectionAreReadAtABoundedRate` | Read rates below TLS |
| One peer's repeated handshakes caused 17.5 kbit/s. | minor | `TestHandshakesOfAThirdOfThePeersFitASlowUplink` | One session a second and one probe in 4 s: 5.2 kbit/s |
| A phone left its entry after four suspensions of a minute. | minor | `TestRepeatedlySuspendedPhoneKeepsItsEntry` | A session that reached the idle timeout does not count. |

The sixth pass's sum of 95 kbit/s for a peer was too low, because the budgets multiply: one peer caused 172 kbit/s, and now 43. Likewise, a limit of
four repetitions for each message bounds a factor and not a share of the uplink.

Rejected on paper:

- The lowest class for excess repetitions: a full uplink would then block the whole stream to an honest lossy peer.
- A read rate for each host: one phone could stall all others behind its address.
- TLS 1.2, which has no key updates: it costs a round trip and shows the certificate.

Open, by arithmetic and not tested:

- 4,096 tunnel connections together are read at about 2 MB/s, and new ones add 1.5 MB/s. In empty frames that is about one core.
- The constant rates for each peer do not shrink with the roster, so a third of 960 peers exceeds 5 Mbit/s. So do 79 that also fill the downlink.
- Classes 1 to 6 still send a faulty peer's bytes five times. That slows blocks and replies.
- Requests without a token still raise the lead spread of handshake responses.

## Ninth pass

A language model read every non-test file of the transport, and its wiring. It found no blocking fault.
`TestRealNetworksEndToEnd` passed before the fix below, which is not yet reviewed.

### The eighth pass's limits and honest traffic

One entry on a `home` link sent 8 slots of onions to 80 middles, with a roster of 240. Each cell is one simulated run of the mesh alone: lost
onions, and the p99 of their delay.

| onions a slot | fault | without the limits | with them |
|---|---|---|---|
| 750 | None | 0 of 6,000, 0.13 s | 0, 0.13 s |
| 750 | 30% loss of what it sends | 0, 0.71 s | 0, 0.75 s |
| 750 | 30% loss both ways | 0, 1.06 s | 3, 1.15 s |
| 750 | An outage of 0.9 s at every boundary | 0, 1.42 s | 0, 1.54 s |
| 750 | The MTU shrinks once | 0, 1.70 s | **73**, 1.62 s |
| 3,750 | None | 0 of 30,000, 0.79 s | 0, 0.79 s |
| 3,750 | 30% loss of what it sends | 0, 1.48 s | 0, 1.49 s |
| 3,750 | 30% loss both ways | 4, 1.62 s | 20, 1.62 s |
| 3,750 | An outage of 0.9 s at every boundary | 0, 1.91 s | **1,204**, 3.86 s |
| 3,750 | The MTU shrinks once | 3,637, 0.82 s | 3,714, 0.82 s |

With 4 middles and 3,750 onions, the repeated outage lost 7,815 against 0, and 50% loss on one link 1,596 against 93. A cold start of 100 validators
did not change: after 4 s, 100%, 99.7% and 94% of the links were up at 0%, 16% and 30% loss. `TestRepetitionLimitCoversHeavyLossAtFiveTimesTheLoad`
and `TestOwnReadRateCoversAPhoneWithThreePaths` now guard the honest side.

A burst of repetitions that also refills in 10 s removed the losses of the repeated outage. It was rejected, because the vote in
`TestRetransmittedOnionsOfAThirdOfThePeersDoNotDelayVotes` was then late, and the link test excludes a validator with such outages anyway.

An entry that advances its clock by 40 s with each session avoids the count of replaced sessions. It kept a phone for up to 35 slots against 5,
which is within the 40 or so of an entry that delivers nothing.

### Finding

| finding | class | test | fix |
|---|---|---|---|
| The tunnel's read rates counted only bytes. One host with 4,000 connections and 17 Mbit/s of empty frames used 0.9 to 1.5 cores. | minor | `TestSmallFramesUseUpTheReadRate` | A message, ping or pong counts 32 B more: 0.15 to 0.3 cores. |

Those figures include the senders, and come from one run each on a shared machine. The first version slept after each frame, and its wake-ups left 0.5 to 0.7 cores.

### Open

- Empty continuation frames have no hook in the WebSocket library, and still use 0.4 cores at 16 Mbit/s. New connections add to that. The delay for other phones was not measured.
- A mesh peer's smallest fragments cost about 0.1 µs a byte, or a quarter of a core at 20 Mbit/s.
- A shrinking MTU costs a busy entry up to one slot's onions, once.
- With slots under about 2 s, a phone needs the tunnel's shared read rate, which one host can use up. This is arithmetic.
- The last three open items of the eighth pass remain.
