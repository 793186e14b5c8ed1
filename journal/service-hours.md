# Service hours

## Problem

A connected phone sends in every slot, so its radio never idles. From published figures that takes 10 to 36% of a battery a day on good LTE and 48 to 150% on 3G,
and only fewer hours online reduce it much. A user who switches off at night stands out, since each payment rules out the phones that were off. If all phones are
off together, nobody is ruled out. So the hours must be the network's, and certified.

## Opening

| option | verdict |
|---|---|
| All phones connect at the opening | 12,500 handshakes at once at each entry of a million phones. Not built. |
| Each connects in its turn, and pays from then on | A payment in the first of 60 slots hides among a sixtieth of the phones. Not built. |
| Turns before the opening, with requests from the opening slot on | Nobody stands out, but the whole night's payments share one block. |
| **The same, and the wallet treats the closure as an outage** | Chosen. Its existing rule spreads them over up to an hour. |

The connection simply does not ask the wallet for requests in closed slots, so the client has no new state. One line was missing at first reading: a payment
made while the phone already sends cover counted as made online. Without that line, 10 of 10 such payments left with the opening slot.

A phone's turn is a hash of its device key and the closure. A fixed turn would identify the device at each new address. Over 60,000 devices, no slot has more
than 1.2 times its share, so an entry of a million phones gets about 21 handshakes a second.

## Whose clock

| source | why it is not enough |
|---|---|
| The wall clock | It can be years off. |
| The entry's clock | The entry could put a phone to sleep at noon. |
| A certified header | It shows that a closure has begun, and not that it still lasts. An entry can replay last night's to a phone that was off. |
| The monotonic clock | It stops in a suspension. |

A sleep needs the header and the entry's clock, and its length is the lesser of their two remainders. Against a replay, the phone first treats its entry's headers as old for six
slots. That reuses the existing search: a random other entry is asked for its height in each slot, and one that is ahead proves it. With a third of the entries faulty, all six
are faulty in 0.14% of cases (derived), which costs one closure's length. A phone never sleeps through one closure twice, which also holds if it can reach no other entry.

The monotonic clock ends the sleep. The wall clock can end it earlier, after a suspension or a step forward. The phone then connects, learns the time, and sleeps again after a
minute, like any phone that is switched on at night. A constant error has no effect at all. A suspension together with a step back can delay the waking by up to one closure of running time.

Removing the search, the rule of one sleep, or the line above each fails a test of its own.

With three validator processes, 2 s slots and a mix key epoch of 40 s, a proposal closed the network for six minutes and a second one removed the hours. The page showed the opening time in all
three languages, a payment of the closure was delayed after the opening, and a new one was confirmed. That was one run; the tests use simulated time.

## What sleeping resets

The sessions, the search and the schedule return to their state after `New`, since a start is the best-tested way to connect. The light client and the sockets stay. A WebSocket ends by its idle timeout.

## What else noticed

An entry advises `cohort_count` from its quietest hour, which would have been one without phones. It now skips closed slots.

The Android app keeps its wake lock while the wallet sleeps. Releasing it needs an exact alarm, and a missed alarm would make a phone return late; no device was there to try it.
The saving is therefore the radio's and the data's, in proportion to the closed hours. No battery was measured.
