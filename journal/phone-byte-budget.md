# One byte budget for a phone that reaches no entry

## Problem

With all validators down, a 4G or 3G phone sent 25,500 B in one slot and 9,500 B in each later one, against 780 B. Each round of the search had four handshakes and three lookups,
and each onion was sent five times. A shutdown of a week would cost 570 MB, over half of a recipient's monthly data.

## Design

Everything since the last answer of an entry counts against a sliding window of six slots. The search then sends only status requests of 42 B, about three times as often as its rounds were,
and a large datagram follows a response.

| option | result |
|---|---|
| A token bucket | Its burst and six slots of its rate must fit in 6,300 B. A burst that allows the retransmissions of one packet leaves a rate below one onion per slot. |
| No onions while nobody answers | The simplest, but a phone is to keep its rate. |
| The budget also limits retransmissions before the search | A packet that misses its slot rules the phone out for every payment of that block. They are counted, and always sent. |
| **A sliding window, in which each kind of datagram leaves a reserve for later polls** | Built. |

## Results

12 validators were down for 180 s, with 600 phones on real sockets. The table has each phone's worst minute, relative to the mean minute of its link before the outage.

| | 4G: median, maximum | 3G | 2G | bytes per slot later on, 4G and 3G |
|---|---|---|---|---|
| 406d9f0 | 16.2, 18.8 | 15.2, 17.4 | 6.0, 6.8 | 9,500 |
| Now | 1.21, 1.62 | 1.18, 1.30 | 1.27, 1.37 | 835 |

Six of 168 phones on 4G exceeded 1.5 in the first minute. A probe beside the first lost packet causes that: the pair is sent ten times within one second, before the phone can know of the outage. In a second run it was four of 426 phones, at most 1.81 times.

Failover is unchanged. With two neighbouring entries dead (`-run FailoverBudget -failover-phones 100`), 0 of 732 phones lost a second slot, against 2 of 746 before.
The bound of 60 slots for each faulty entry held for 300 seeds of `RandomFaulty`.

## With the packets of format 5

The budget is now a minute's usual bytes [in both directions](link-trims.md#limits-that-followed-the-frames-size). In one capture of a blackout with 6,000 phones, these are the bytes sent in its first minute.

| link | median; maximum | times the usual uplink | times the usual bytes of both directions |
|---|---|---|---|
| 4G | 5,033; 6,637 B | 1.75; 2.31 | 0.76; 1.00 |
| 3G | 4,896; 5,945 B | 1.51; 1.83 | 0.70; 0.85 |
| 2G | 8,162; 8,640 B | 1.22; 1.29 | 0.77; 0.82 |

No phone used more data than usual, but most on 4G and 3G sent over 1.5 times their usual uplink, which has shrunk while handshakes and status requests have not. On 4G that limit is 4,300 B.
Six onions take 2,250 B, the first one's three retransmissions 1,125 B, the pings 570 B and one handshake 713 B, which exceeds it before the first poll. A failover within one slot needs all of those,
and the phone cannot yet tell one dead entry from a blackout. So the limit on the uplink alone is out of reach for the first minute.

## What failed

| attempt | what happened |
|---|---|
| A reserve of 35%, and seven polls in each of the first rounds | The polls used up the first minute, and a phone took up to 28 s to resume. |
| Counting early retransmissions only up to the onions' share | 6% of the phones exceeded the limit, up to 2.2 times. |
| Three polls per round for a phone without a session | With those over the fallback they took the whole budget, and a lookup waited for 138 s. |
| Emptying the budget at each chunk of a lookup | Handshakes and further lookups then competed with the download on 2G, and it did not finish in two minutes. |
| Emptying the budget once, at the first available entry | If those handshakes were lost, polls and lookups left no room for more. 55 of 60,000 phones did not connect, and 13 of 6,000 took 20 to 85 s after a blackout. Such handshakes are now outside the budget. |
