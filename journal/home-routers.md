# Validators behind home routers

## Problem

Cases in network namespaces showed four faults of 0.4.0.

| case | cause |
|---|---|
| A port forward is installed after the peers' first datagrams | Their flow entries lack the forward, and their retries keep those alive. The validator's own datagrams collide with the entries, so the router gives them another source port. |
| Carrier-grade NAT | Every source port is random, and nothing else gets in. |
| A tunnel with an MTU of 1,420 B and working ICMP | The kernel fragments the 1,452 B probe, so it is acknowledged. |
| Two validators behind a router without hairpinning | Neither reaches the other's public address. |

The first two are one fault: the peer received an authentic initiation, and answered to the roster's port.

## Where to answer

| option | result |
|---|---|
| Only name the cause | The volunteer still cannot take part. |
| Pause the retries until the flow entries expire | Every peer must pause for over 30 s, and it does nothing for carrier-grade NAT. Not built. |
| Follow any authenticated source, as WireGuard does | A stolen link key would attract a member's onions to any host, and a member could aim all peers' traffic at a stranger. Not built. |
| **Follow the port, and keep the roster's IP address** | Chosen. The validator is ready after 1 s behind stale entries and at once behind the NAT (one run each); before, it never was. |

The port changes only in a handshake. When a NAT moves a mapping, the validator hears nothing for 3 s and starts one.
Three details would have undone it. The refresh of host names every 30 s reset any address that the roster lacks. One lost
initiation of a rekeying forgot the port, so it is now part of the cycle of addresses. And an entry's port probe must still go to
the published port, or a NAT that admits anybody at the mapped port would pass an entry that no phone reaches.

## What only the status can do

A validator cannot see its own translated port, so link reports carry a bitmap of such peers, and a third of the stake must agree.

I expected a forward on one side to link any pair. The first run of `home-routers.sh` showed otherwise: the retries of a validator
behind carrier-grade NAT keep its stale entry in the other's router alive, and that one cannot dial it. The advice therefore includes restarting the router.

For hairpinning I considered a broadcast on the local network, which fails across subnets and sends datagrams that nobody configured, and
publishing local addresses, which tells every member about a home network. `lan_addresses` is one line on each host, and the status asks for it.

## Fragments

`IP_PMTUDISC_PROBE` forbids fragments and ignores ICMP, which the search never needed. IPv4 has no such flag for a single datagram,
so it covers the socket; a phone's datagrams fit 1,280 B anyway. With a payout of 200,000 rows, none of 3,042 datagrams came in fragments.
The cost is that a path which shrinks loses large datagrams until the next probe, as a black hole always did.

The reproductions that approve a payout needed `--rows` and `--total` added to their fixture. Their verdicts were unchanged.
