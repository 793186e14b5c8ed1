# A validator on a stock Debian or Raspberry Pi OS

## Socket buffers

The validator asked for 4 MiB and never read the result. The test machines grant that; the usual limit is 212,992 B. At that size, with
one core and blocks of 600,000 rows, the kernel dropped none of 14,517 datagrams, and then 88 of 4,537 more with stalls of 80 ms (one run). Nothing showed it.

| option | result |
|---|---|
| `CAP_NET_ADMIN` in the unit, for `SO_RCVBUFFORCE` | A process that parses strangers' packets could rewrite the firewall. Used only if it has the capability anyway. |
| Twenty sockets with `SO_REUSEPORT` | It needs no privilege, but one peer's burst still lands in one socket. Not built. |
| A file for `sysctl.d` | One more step, and it can lower a higher limit. |
| **The unit raises the limit before the start** | Chosen. The status reads the size and the drops back with `SO_MEMINFO`. |

The limit is global, so the unit's command was tried on two ordinary files, and the unit only with `systemd-analyze verify`.

## Swap and core dumps

`MemorySwapMax=0` does nothing without the memory controller, and `LimitCORE=0` nothing when dumps go to a program. Locking single
keys is useless in Go, which copies them to stacks and cipher states. So the process is not dumpable and locks each page on its first use.

Under a finite limit, `MCL_FUTURE` makes a later mapping fail, which kills the runtime. The validator sets a finite limit to 0 first,
so the call succeeds only where no limit applies. Otherwise it runs and warns: a refusal would keep every validator that is started by hand from running.

I feared that locked memory would never be returned, since `MADV_DONTNEED` fails on it. The runtime then maps the range again.

| three alternating runs | touching 256 MB, ms | resident after freeing it |
|---|---|---|
| not locked | 181, 140, 147 | 4 to 5 MB |
| locked | 149, 158, 160 | 4 to 5 MB |

## Alerts

`for: 2m` needs one series without a gap. A member that is off for 40 s of each minute alternates between `unreachable` (36 samples)
and `degraded` (29), which were two series. Removing the label alone would miss a member that is healthy in between, and `keep_firing_for`
only extends an alert that has fired. The rules now add up the time in 15 minutes. In the same case the alert fired for the last 43 samples of 5 s.
The price is that an alert outlasts its fault by up to 13 minutes.
