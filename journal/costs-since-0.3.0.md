# What the fixes since 0.3.0 cost

The [bug files](bugs/README.md) have the reasons. docs/performance.md has the alternating runs of the design point.

## Consensus

- Availability: after over two-thirds of the stake stops at once, blocks and mixing need every member, and 6 s from the starts, or a restart that a quorum of operators approves. One dead or silent member forces that restart.
- Launch: a network whose quorum starts after its first slot needs every founder, or a restart. Evidence of a fork halts the chain until a restart. A removed validator joins again only with new keys. One that was offline at its removal needs its operator to erase its key.
- After `--abandon-other-chain`, a validator no longer stops at a block that names a roster which its chain lacks; it still stops at a conflicting later transition.
- A validator that keeps crashing returns to the routes after each start. A layer without a healthy member keeps its degraded ones. Renaming a validator needs new keys.
- Validators with a round trip of 0.8 to 1 s to a third of the stake no longer mix, and are not ready. `Safe to stop` is `no` for 40 s after a start. A faulty mix that lengthens its round trip delays replies by up to 1 s a slot, in place of 0.42 s.
- While no exit is live, blocks wait for the degraded ones. A quorum of a past roster's keys, if they were not erased, can halt the chain until one restart.
- A removed validator is safe to stop one block later. Each snapshot is hashed once more, and a `Status` has 32 B more. A directory of 0.3.0 counts as a copy after `cp`, `chown`, `chmod` or an overwrite of its key file, until its operator approves the upgrade. If a third of the stake is affected and all validators stop together, the upgrade needs `--disk-is-current`.
- Disk: two more fsyncs a block off the replica's goroutine, and on it one in 0.75 s while a height stays open after a vote (not measured).
- An unreadable page that blocks a write to the block log is overwritten, also if its read error would have passed. Its blocks are fetched again.
- Latency: a block's fsync now precedes the prevote, and no longer overlaps the collection of prevotes (not measured).
- Data between validators: at most 64 kbit/s of lookups while a member is unreachable or the validator abstains. None for phones.

## Ledger

- Disk: 6.4 kB for each account with 32 or more payments (380 MB at 60,000), in `data/scratch-N.tmp`, which a stop leaves, and up to two more snapshots while peers download them. One write per 16 payments, one read per about 15 (calculated).
- The upgrade to format 4 halts the chain until the operators approve it, and needs new wallets.
- If most validators' clocks jump past a proposal's expiry, even briefly, it is signed again. Until real time catches up, offline proposals need `--known-block`.
- A year of blocks takes 589 GB in place of 519 GB, and 30.8 GB per validator in place of 27.2 GB.
- A single payment takes about 47 B of a block in place of 40 B, and 16 B of order records in place of 8 B. A row of a list outside a payout takes 9 B of records in place of 1 B.
- A page holds about 27 incoming payments in place of 45 (calculated).
- Office transactions, freezes included, wait one block when the stake replaces the roles. An expiring proposal is rejected one block later.

## Office

- `payout report`, `office account`, `role list`, `export chain`, a `payout run` that pays nothing, and proposals about an existing payout wait for the next block or two. In a halt they wait five block intervals, at least 15 s.
- `registrar renew` and a repeated `enrol` also wait for a block, and fail in a halt.
- Validators keep 16 B per different paid row of the deleted payouts (at most 34 MB), 16 B per row that a correction adds or changes, and 8 B per row paid before a change of funding account.
- One equal row needs `--repeats`, so programmes that share a row name each other's latest payout. An approval is signed again if a correction meanwhile gives a named payout one of its rows. The first file after the upgrade also names an earlier payout that it repeats and that shares no row with the series that it names.
- Offline approvers need `--known-block` with every `--repeats`. That value must be from after the named payout's approval, so two weeks cannot be signed together. An open one that 0.3.0 signed offline is signed again.
- Open issues and redemptions of 0.2.0 or earlier are signed again after the upgrade, and on a network of that age offline ones need `--known-block`.
- On a network that began with 0.1.0 and has no payout of 0.3.0, the first weekly file names every earlier week that still has its rows.
- With an office clock over five minutes fast, those reads end as unknown. A run that pays a row needs no clock.
- A reversal in a payout that 0.3.0 approved needs `--to`, also if its funding account never changed.
- An offline second approver of a correction passes `--correct` or `--replaces`. One whose clock is behind the first's by over a day, or a seventh of `--valid-for`, passes a longer one.
- An offline removal of 0.3.0 that inherited `--repeats` is signed again. A correction needs the payout's name; its ID does not suffice.
- On a network that began with 0.1.0, a registrar cannot submit a payout with an Arabic comma in its name.

## Files

- More files are refused, each with its row and remedy, among them lists with highlighted rows, or with a word for currency or "Unit: 10 USD" in a title. Checking or approving a list prints excerpts of its other columns, which can be names. The program has 100 kB of currency names. No change to latency or to data on the wire.
- Some clean titles and footers are refused by mistake; the README lists them.
- `payout check` of 600,000 CSV rows takes 2.3 to 2.4 s, up from 1.1 to 1.6 s (three alternating runs on two threads, load average 32).

## Paying

- A restored wallet reads about 7 payments, or 80 rows of a list, per two slots. An ID, also of a payout, waits for that (within 24 slots for 61 transactions; 4 before), and is held at once beyond 256 unread transactions. `resolve pay` of such a payout then waits for all of them. So does a payout's list, retry or correction without an ID, unless it has `--repeat`. On every wallet, each first waits two slots for a check of the account, and again after `resolve pay`, which also pauses to read each new transaction of another copy. Each needs `pay-all` if a transaction of another copy is not disclosed, or if another copy paid a list to one of its accounts from own money; `--repeat` avoids the latter, except with an ID after a key replacement. A payment without an ID waits only for those of the last hour.
- A packet holds 25 merged single payments in place of 41. A list waits about four slots if its own wallet pays one of its accounts meanwhile, and later payments to its accounts then wait for it. A released list takes two more slots, and so does a library's list of several parts without `IsKeyNew`.
- `resolve pay` of a list first waits for the whole unread history, at the rate above, and holds each row whose account another copy has ever paid. A new week after a restore needs `pay-all`, and an interrupted later week without its ID needs a file of the remaining rows. Both dismiss each row whose account another copy has paid since the ID's first use, unless the ID and the amount are proven, so also one that a later week paid. `pay-all` of a retry or correction waits for the whole history too, and leaves a row held if another copy has paid its account since the list began, or ever if that start is unknown; a due one needs a file of its own. Another copy's wholly rejected transaction counts as the start of every later list with one of its accounts.
- A purchase that shared a transaction with a library's list holds a restored wallet's payouts to that shop.
- After any restore, the first purchase with the shop and amount of one that 0.3.0 made can be held.
- After a key replacement every ID for an old recipient is held, for good. With transactions of format 1, every ID on a restored wallet is.
- The wallet stores the rows of all other copies' transactions, one hour of payments, 50 lists and the accounts of all older ones; a seized unlocked wallet discloses them.

## Selling

- A watched sale lists a direct payment two slots later. A sale that spans a restart turns green one query later.
- An unpaid sale keeps up to 200 incoming payments that name it, and 200 that name none, beyond the history. A packet with an overdue code costs one commit.
- A carrier sees one more opaque entry, and can count the buyer's transactions for 16 of that account's blocks after a key replacement.
- A payment that executed just before a link failed for over two minutes learns its outcome up to an hour later, unless it is sent directly.
- A wallet store above 256 KiB makes one more small write whenever its number of segments changes.
- Whoever has both a sale's request and the ledger can find its payment by the tag, and not only by recipient, amount and time.

## Phones and the mix

- Send delay: 200 ms more on the phone link's round trip, so 0.1 to 0.5 s more latency (calculated; the benchmark's phones do not have it). Links with an RTT of 0.5 to 0.7 s now send shards. A one-CPU wallet pauses for 120 ms twice a slot.
- No alternative mixes: with 2 of 8 middles or exits cut off, the simulated p99 is 19.2 to 19.5 s, not 12 s. Droppers are not bypassed; with 4 + 4 and 5 + 5 of 12 + 12, 1 and 3 of 12 phones left an honest entry within an hour (before: none).
- Pinned exits: after three unanswered packets, half of those without a probe carry no request. No more data. An entry with the keys of a third of the middles held the last of 12 phones for 76 to 140 slots (three runs), not 36.
- Fork check: about 1 kB more in each commit of an answer. The first balance after a carried sale also reads the incoming payments. A forked wallet must be restored into a new store.
- Fork search: a wallet that has read its incoming payments reads all later ones at each balance check, in spare packets: about 35 entries or 16 blocks in two slots. Exits see those queries.
- New WebSocket connections wait while blocks and replies fill the uplink. Beyond a third of loss between two mixes, lost replies are repaired only after timeouts.
- Repeated headers: one more after a lost one; under `poisson`, in about a third of the slots.
- Outages: a delay starts one slot later after a reconnection. A list waits up to an hour of online time after each outage, and so does a payment in an app that needed over 30 s to connect, unless it is sent directly. One more commit per session, and one per packet with a new transaction. If the link fails within two slots after a delay, an acknowledged payment is resent at the reconnection, which names the account to an exit. A clock that is corrected offline, or an upgrade with an open signed payment, can cause or lengthen the next delay. A balance that was requested in an outage waits up to an hour too, unless it is requested again.

## Time, storage and input

- After network time steps back, payments wait for as long, or for the next rotation of the mix keys.
- A removal waits until the members have read back their history.
- Beyond 32 MiB of API bodies, the role key that holds the most loses a connection.
