# Real networks

## Problem

Every earlier run used one address family, one address per host, an MTU of 1,500 B and open UDP. Tests in network namespaces
(`test/network`) broke each assumption in turn, and each time a validator or wallet was stranded while everything looked healthy.

## Path MTU

| option | why not |
|---|---|
| Always 1,200 B | Headers take 5.4% of a full datagram, not 4.5%, and a 1,412 B shard needs two. Everybody pays for one tunnel. |
| The kernel's discovery | The failing path sends no ICMP. |
| Probes that fail by timeout, as in RFC 8899 | Validators stall for a second around blocks. Each stall would shrink every link and restart its transfers. |
| **Probes that fail only when a later datagram is acknowledged** | Chosen. One 1,452 B probe per link and handshake. |

Shards are unreliable, so a path that shrinks later shows no loss at all. One large datagram per 30 s is therefore followed by a ping.

## Finding the network after the entries have moved

My first plan let any validator accept a phone session for directory requests. That needs the validator's current link key, which is
exactly what a phone with an old roster may lack, so a grant would have had to carry keys too. Transitions verify from genesis and
need no channel, so a lookup is one padded, unencrypted datagram pair, and a grant carries only addresses. The price is that an observer
sees the phone's roster epoch.

Unverified directory bytes used to live in one buffer that any entry could write, and one false chunk blocked it until a restart. Now
only the current entry writes that buffer, it is cleared at each move, and each lookup has its own.

## An entry without a port forward

Its own traffic opens its firewall to every peer, so the mesh cannot notice. "No phone has connected" is also true of a new network.
So a peer sends one datagram from a fresh port. Peers whose own firewall drops such datagrams would make a healthy entry fail the test,
so an entry withdraws from the directory only if it also has no phone. A NAT that filters by address and not by port passes the
test wrongly; that is open.

## WebSocket fallback

The link's datagrams go unchanged into WebSocket messages (coder/websocket), so there is one protocol and one schedule.
`internal/lab/tunnelload` runs the kernel's TCP over emulated links through a TUN device, with phones on UDP as the control.

I guessed that the link's own retransmission would be harmless on TCP. But a copy waits behind the lost segment, so the lead bought
nothing, and on 2G each of six shards paid TCP, TLS and WebSocket headers. With 150 phones a row and the earlier, larger packets:

| WebSocket, one run each | 4G | 3G | 2G |
|---|---|---|---|
| link unchanged: MB per hour | 1.02 | 1.13 | 1.78 |
| no shards, no early copies, lead of one TCP timeout | 0.95 | 0.98 | 1.07 |
| the UDP control, in the two runs | 0.80, 0.78 | 0.84, 0.80 | 1.22, 1.22 |

The p99 on 3G and 2G was 21 and 23 s in the first run and 13 and 16 s in the second. That is not evidence: the first ran at low
priority on a busy machine, and its UDP control had 19 s too. The final figures are in docs/protocol/phone-link.md. On 2G the lead is
2.5 s against 0.9 s, which is the fallback's real cost, and 4G and 3G use 0.7 MB an hour, above the budget of 0.6. The AUC was
0.488, 0.460 and 0.508 in the three runs, with standard errors of at least 0.015, 0.014 and 0.009.

A phone that was on UDP waits a whole slot without any answer before it opens TCP. Falling back sooner would answer each stall of an entry
with thousands of TLS handshakes, the storm of [phone-stalls.md](phone-stalls.md) again. The price is several slots (the test allows four) when UDP is
cut in mid-session.
