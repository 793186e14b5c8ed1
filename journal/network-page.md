# One page for the network

## Problem

An operator saw its own validator, and of the others only whether they answered. Nobody could see which release the members ran or whose disk
was filling, and the office saw nothing. Approving a proposal from a page also needed a credential, and the admin port had none.

## How summaries travel

Only the last option was built. The others were compared on paper, for 240 members and one summary a minute.

| option | cost | why not |
|---|---|---|
| In the blocks | 40 signatures a block, which every validator verifies and stores | It stops in a halt, when the page is needed |
| The reader asks every member | 239 requests for each view | The office cannot reach most members, and readers would set the load |
| Gossip through relays | A pairing for each summary on every validator | The mesh is complete. A relay only adds members that the reader's validator cannot reach |
| **Each member sends to each peer** | 133 B for each peer and minute | |

The 133 B are measured on the in-process network, as the growth of the lowest egress class in a minute (399 B for three peers).
With 239 peers that is 32 kB a minute: 4.2 kbit/s, or 0.02% of the uplink. A member sends in one slot of six, chosen by its ID, at 70% of the slot and below all other traffic.
No instant of a slot is idle under every load, so the class is what protects the mix, and the offset only avoids the usual peak.

A validator signs once a minute and verifies nothing, since the link has already authenticated the sender. The first plan was to verify lazily, when the page is read.
A scrape would then have put up to 240 pairings on the validator's one core, at a time of the scraper's choosing. The signature is for the office, which gets the summaries
through one validator and checks them against the certified roster.

A faulty member gets one table entry of about 130 B, which it can replace once in six slots, and a version of 40 characters from a fixed alphabet.
The rate matters because each new version is a new series in every Prometheus that reads the page.

## The phone count

A series of exact counts shows the minute in which one phone joins an entry, and validators and auditors can compare that with an account's payments.
The table gives the chance that an observer who knows every other phone guesses whether one phone is online. It is derived, as Φ(√n / 2σ) for n independent draws.

| option | one hour | one day | 30 days |
|---|---|---|---|
| Exact | 100% | 100% | 100% |
| Rounded to 100, at a boundary, to which the observer's own phones can move the count | 100% | 100% | 100% |
| Noise of σ = 50 in each summary | 53% | 65% | 98% |
| **The hour's mean, with one draw of σ = 50, rounded to 100** | 50.4% | 52% | 61% |

No count that is of any use discloses strictly nothing. With this one, a session of five minutes moves the mean by 0.08, and the 750 phones of an entry at the design point are still known
to about a tenth. Small networks see only "under 200". The first window after a start is five minutes, so each restart of an entry is one more draw.
The page takes nothing from the serving validator's own counters, so it can be published while `/status` cannot.

## The margin

A margin from the summaries alone lags by up to three minutes, and is wrong for a minute after the observer restarts. A margin from the observer alone is unsigned.
The page shows both: the observer's, under its name, and the stake whose current summaries say that it is ready.

## Authentication

| option | why not |
|---|---|
| A signature of the vote key, as `restart approve` had | A browser cannot make one, and a captured request could be replayed |
| A Unix socket | Browsers and Prometheus cannot use it |
| A cookie | Browsers send it to every port of the host, so any local user's server gets it, and it needs a defence against CSRF |
| A permanent token | Whoever binds the port while the validator is down collects it from the next command |
| **A token for each process, in a header** | The operator logs in again after a restart |

The page keeps its token in `sessionStorage`, which is bound to the port too. A rebound name is another origin and has no token, but could still read the exact counters of `/status`,
so reads need a known `Host`. That breaks a scraper which uses a host name until it is listed in `admin_hosts`.

The browser first got the token itself. Once staging could upload a binary, that token could run code beside the keys, so the link now holds a derived token that only approves.

One test changed with this: a restart request without a credential is now refused for its missing token, where it was refused for its missing signature.
