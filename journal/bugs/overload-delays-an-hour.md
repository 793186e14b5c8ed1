# An overloaded entry delayed a payment by up to an hour

**How it showed.** `overload-cpu.toml` left 5 of 3,822 payments without an outcome after a drain of 400 s. None had been signed. All were made in the first 25 s of the load, which began with 32 phones still waiting for their first session.

**Cause.** A wallet that needed over 30 s for its first session assumed that it had been opened without a link. It then counted the outage from its previous session, or as an hour, and spread its payments over that time.
An overloaded entry makes phones with a working link wait longer than that.

**Fix.** A deferral shows a link as a session does. The outage then counts from `Open`, so two minutes delay nothing, and a longer wait delays by at most its own length.

**Privacy.** A deferral is not authenticated. But whoever can send one has seen the phone's request, and could have let the handshake pass and then blocked the phone until the same time. The wallet treats both alike, so the rule gives nobody a new way to time a payment.

**Limit.** A phone whose requests are all lost for 30 s cannot know that it has a link, and keeps the long delay. It shows `LeavesAt`, and offers `SendDirectly`.

**Test.** `TestWaitForAnOverloadedEntryCountsFromOpen`.

## Overload runs afterwards

These runs also had the fix of [the mesh](retransmission-loop.md). Most ran two at a time on five cores of a busy machine, without `--pin`, and their phones lagged by up to 1.1 s.
*Served* is the admitted phones over the capacity that the entries measured, in the 80 s of the overload. The last column is the slowest payment of the remaining phones in the third and in the fourth slot after it; about 15.5 s is normal on the `home` links.
Every record passed its check, so no payment stayed open.

| scenario | served | longest block interval (s) | slowest payment (s) |
|---|---|---|---|
| `overload-cpu.toml` | 96% | 10.3 | 20.0; 16.2 |
| | 95% | 10.2 | 24.8; 16.3 |
| | 96% | 11.0 | 19.6; 15.6 |
| The same with 1,750 phones, of which 650 are switched off | 97% | 10.2 | 15.5; 15.6 |
| | 97% | 10.5 | 24.6; **23.4** |
| | 96% | 10.2 | 14.7; 18.1 |
| `overload-uplink.toml` | 97% | 10.7 | 19.6; 19.4 |

The measured CPU capacity was mostly 610 to 760 phones, where 1 ms a datagram alone would give 833. In the first run it was 263 in the first slot of the load, and in the fifth it fell to 226 for one slot and took several more to return. Against 833, the first three runs served 74 to 78%.
A fourth run of `overload-cpu.toml`, before a change of the search after a deferral, served 97% with intervals of at most 10.3 s. A run before both fixes had an interval of 13.3 s, while the machine's load average was about 400.

The phones that are switched off return together at 132 s. Their outage then exceeds two minutes for those that wait long for a session, so the slowest payments of the runs with twice the capacity took 3 to 6 minutes.
