# The wallet's work showed in the times of a phone's datagrams

**Found by** a language-model tester (privacy 1 and 12).

**How it showed.** On one CPU, a slot's acknowledgement over WebSocket took 15 ms while a list was paid and 2.4 ms otherwise (AUC 1.0). Camera frames did the same over UDP, and on a
slow CPU 27 of a list's 40 packets left over 10 ms late.

**Cause.** The link's timer, reader and writer are goroutines, which wait for the preemption of whatever else runs. The late times also entered the RTT and clock estimates, and so later packets' times.

**Fix.** The connection computes with event times: a timer's deadline, or the kernel's receive timestamp. Package `timedio` sends each datagram 200 ms after its event. For the last 120 ms
it sleeps and writes in raw system calls inside one `nosplit` function, so that no goroutine and no pause of the collector can come between. 4 ms of jitter cover cache and sleep states.
For TCP that happens below TLS.

| rejected on paper | why |
|---|---|
| Write the acknowledgement before delivering the answer | It fixes one of the three cases. |
| Raise GOMAXPROCS | On one CPU the kernel's time slice and the collector's pauses remain. |
| Jitter alone | An observer averages it out over a list's slots. |
| Give the wallet's work time windows | It cannot cover the embedding application's work. |

| on the wire, one run each | before, as reported | after |
|---|---|---|
| `websocket-ack-timing.sh`: AUC of 25 + 25 slots; of 100 + 100 | 1.000 | 0.678; 0.527 |
| the same over UDP, 100 + 100: acknowledgements; payload packets | | 0.477; 0.557 |
| `camera-ack-timing.sh`: AUC | 0.85 and 0.98 | 0.527 |
| `slow-cpu-send-timing.sh`: late packets of 40, paying and idle | 27 and 2 | 0 and 0 |

**Cost.** The link's round trip grows by 200 ms, so a payment must be ready 0.1 to 0.5 s earlier (by calculation), and links with an RTT from 0.5 s on send shards. A one-CPU wallet pauses
for 120 ms twice a slot. The benchmark's phones have their own sockets and no delay.

**A second tester's lead** was that retransmissions still depended on that work. They did: the timer could run before the reader, so an acknowledgement that arrived in time but was read late
caused a retransmission. In a simulation with every tenth one 70 ms late, a busy phone sent 96 datagrams and an idle one 86. A timer now waits until earlier UDP datagrams are processed, for two or three more system calls per event.

**Left.** docs/protocol/phone-link.md lists what the delay does not cover, such as a stall beyond it (`connection.TestKnownIssueStallBeyondTheSendDelayShiftsDatagrams`): a process that does not run cannot send on time, and a longer delay only moves that bound. Only Linux was measured.

**Tests.** `connection.TestLateHandlersShiftNoDatagram`, `TestLateReadCausesNoRetransmission`, `timedio.TestWaitForArrivalsFollowsTheDeliveryOfEarlierDatagrams` and `timedio.TestBusyGoroutineDoesNotRunBeforeADeparture`.
