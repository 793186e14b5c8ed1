# Reading the code against its specifications

## The problem

The code was written quickly and in parallel by language models, and its tests were written by its authors. Such tests
share the author's reading of a specification, and mostly cover crashes and loss. So a separate model session, which had
written none of it, compared it with the specifications, and then read `chain`, `mix`, `mixkey`, `peerwatch`, `node`,
`operator` and `ledger` line by line with one question: what can one faulty validator, one phone or one power loss do here?

**No person has reviewed the code or this reading.** It covers version 0.1, whose `sphinx` package has since been replaced.
[format-2-review.md](format-2-review.md) covers the newer constructions.

A suspicion counted only once a test failed on the old behaviour. The exceptions are the directory fsyncs on the
real file system, which the in-memory one does not model; `strace` shows them for key files and node directories.

## What was compared

| subject | source | code | result |
|---|---|---|---|
| KEM Sphinx | Katzenpost's specification; the Sphinx header and filler from memory | `sphinx` | one difference, kept |
| Noise KK and IK | the key reuse rule of revision 34; the source of `flynn/noise` v1.1.0; patterns and nonces from memory | `mesh`, `phonelink` | findings 4, 12; three differences, kept |
| BLS with proofs of possession | the CFRG draft: `PopVerify`, `FastAggregateVerify`, ciphersuites, security considerations | `bls`, `chain`, `replica` | finding 1; two differences, kept |
| blind RSA | a late draft of RFC 9474; the source of circl's client | `token` | conforms |
| X25519, ZIP-215 | RFC 7748 and ZIP-215 from memory; the package's vectors and differential tests | `curve` | conforms; its callers had findings 3 and 8 |
| Reed-Solomon | the library's limits from memory: 256 shards in GF(2^8), multiples of 64 B for Leopard | `broadcast` | conforms; tests cover 255, 256, 257 and 1,024 shards |
| fsync | POSIX and Linux behaviour from memory | `vfs`, `store`, key files, wallet | findings 7, 13, 14 |
| Argon2id | RFC 9106 from memory | wallet | conforms to the second recommended option |
| TLS 1.3 | `crypto/tls` from memory | `api` | conforms |
| Tendermint | arXiv 1807.04938: lines 23, 29 and 38 to 41 from quotations, the rest from memory | `consensus`, `replica` | the lock rules conform; three differences, kept |

"From memory" means that the model did not have the text and relied on its training. The assembly kernels were not read; they rest on
their differential tests.

## Findings

None could fork the chain, create money or pay twice. The ledger's execution, selection, proofs and payouts gave no
finding. The worst ones stop blocks or strand phones.

| # | who causes it | what happened | fix | test |
|---|---|---|---|---|
| 1 | two members | Their BLS keys are opposite, and both have valid proofs of possession. The draft rejects an aggregate whose keys sum to the identity. Bisection found each liveness report valid, the recombined aggregate was never verified, and the proposer exited with "own proposal is invalid". | Drop a report whose aggregate does not verify. | `TestReportOfTwoCancellingKeysDoesNotStopTheProposer` |
| 2 | one entry | It sent beacons and withheld the mix key table. A phone that lacks the table did not count lost replies, so it never moved: no confirmation in 5 minutes. | The phone leaves an entry that keeps it from routing. | `TestPhoneLeavesAnEntryThatWithholdsTheDirectory` |
| 3 | one entry | It announced a mix key of low order. Its phones can build no packet, so they send nothing and count no loss. | The chain refuses such keys, in announcements and descriptors. | `TestApplyRefusesInvalidActions` |
| 4 | one phone | 10,000 datagrams drew 20,000 acknowledgements, which leave ahead of the entry's votes. | A rate limit per session. | `TestAcknowledgementsToOnePhoneAreRateLimited` |
| 5 | one validator | Onions leave ahead of votes, and nothing bounded their sum: a mix queued 123% of its uplink. | At most 70% of the uplink per slot. | `TestForwardedOnionsLeaveUplinkCapacityForConsensus` |
| 6 | one validator | It filled the shared half of the block's budget with junk before the first hand-off. A transaction from any validator that is not an exit, such as an office's freeze, was left out. | A sender draws on the shared half only while it has used at most three times what is left, and every member has a small share of its own. | `TestFaultySendersCannotExcludeAnOffice` |
| 7 | a sender and a power loss | After a torn write the keyed log searches for the next frame, and the candidate log's values are transactions. A frame inside one replaced a durable entry, or, with an unknown version, kept the validator from starting. | After damage, a frame neither replaces an entry nor raises a version error. | `TestFramesInsideATornValueAreHarmless` |
| 8 | a placeholder | Genesis accepted a role key of zeros. ZIP-215 accepts keys of low order, so anybody could sign for it. Enrolment had this check; genesis did not. | Assembling, verifying and installing genesis refuse it. | `TestGenesisWithALowOrderRoleKeyIsRefused` |
| 9 | under a third of stake | The clock took the median of just over half of the stake. 4 of 13 validators moved a peer's network time by an hour, and the replay filter relies on that time. | The offset goes only as far as a third of all stake supports. | `TestFaultyMinorityCannotSetNetworkTimeWhileOthersAreSilent` |
| 10 | an operator | A validator that is added again from its descriptor has erased the descriptor's mix key. It was not ready without the key, and announced a new one only when ready. | It announces once it has caught up, and mixes two key epochs later. | `TestValidatorWithoutItsPublishedMixKeyAnnouncesANewOne` |
| 11 | one entry | The light client skipped the certificate of a header that it knew, and the wallet copies that certificate into receipts. | The cache holds whole proofs. | `TestKnownHeaderWithAnInvalidCertificateIsRefused` |
| 12 | an observer on the path | `flynn/noise` rolls its state back after a failed decryption, but not after a failed Diffie-Hellman. One response with a low-order key spoiled the phone's attempt. | The phone refuses the key first. | `TestResponseWithALowOrderKeyLeavesTheAttemptUsable` |
| 13 | a kill, then a power loss | The wallet opened records that were renamed but not yet durable, and could send them. | Opening syncs the directory. | `TestRecordsThatOpenReturnsSurviveAPowerLoss` |
| 14 | a power loss | Role key files, and new node and wallet directories, had no fsync of their directory entry. | They do now. | |
| 15 | members with host names | Lookups ran one after another before the mesh got the roster. Nine timeouts delayed every peer, and any removal, by 18 s. | The roster applies first; lookups run in parallel. | `TestLookupTimeoutsDoNotDelayOtherPeers` |
| 16 | a payer | The download limit assumed results of under four times the body. A body of 1.3 MB gave 11.5 MB, which no validator could fetch at that `max_block_bytes`. The default was safe. | A higher limit. | `TestDownloadLimitAdmitsTheLargestResults` |

Three causes account for most of them:

- **Strict priority needs a bound on everything in the top class** (4, 5). Each queue was bounded in memory, but not in rate.
- **An exemption for honest trouble is a way for a faulty party to stay unnoticed** (2, 3). Losses were excused while a phone
  could not route, and the entry decides whether it can.
- **Valid parts do not make a valid whole** (1, 9, 11).

### An option that does not work for finding 5

The first idea was a smaller quota per peer. It fails because a sender chooses the next hop: one validator gives a few
onions to each honest mix, all addressed to one target, and stays within every quota. Only a bound on the target's total
helps. At the design point a mix sends about 1,500 onions per slot, and the bound is 16,000.

### Wrong guesses

- The test for finding 2 passed at first. With key epochs of four blocks the phone counted six losses and moved before it
  needed a new table. With epochs of two blocks it failed every time.
- A faulty proposer's `Header.Slot` looked like a way to postpone the next height. The replica caps it.
- The shortened reply block looked like a leak, since the exit derives 44 bytes of the reply header. The entry sees those
  bytes only under the middle's keystream, so exit and entry together learn nothing. The last forward hop's routing is
  all instruction and filler, so it has no padding of zeros to reveal a path length.

## Differences that stay

| difference | why it stays |
|---|---|
| KEM Sphinx hashes the secret with both public keys. We hash it with the ephemeral key only. | The ephemeral key is what stops a re-encoded packet from passing the replay filter. The mix's key would separate two mixes with equivalent keys, but a faulty mix can copy a key exactly. It would cost a new format version. |
| Noise says not to use a static key outside Noise. The mesh derives its handshake MAC key from the static-static secret. | The secret is an HMAC key under its own label, and Noise only uses it as HMAC input. The MAC merely filters forged handshakes before public-key work. Sharing the key between KK and IK is allowed, since both use SHA-256. |
| Mesh nonces continue across sessions, and travel in the datagram. | Each is used once per key. A restart makes new keys. |
| Handshakes have no timestamp, so an initiation can be replayed. | It replaces no session until its keys are used, and the response is no larger than it. |
| `Aggregate` skips subgroup checks, and the vote key is not derived by the draft's `KeyGen`. | `Verify` checks the sum. The key is 512 hashed bits of a random seed, reduced. |
| Tokens use the deterministic variant of blind RSA. | The RFC allows it for a message of high entropy. The issuer never sees the device key. |
| Thresholds for any value count a validator's furthest step, and proposals are not signed. | These thresholds only start timeouts and rounds. Links authenticate the proposer. |
| The proposer offers the highest prevote quorum that it knows, not its own `validValue`. | Line 28 makes each receiver check that quorum. |

## Known and not fixed

These come from reading; none was measured.

- A validator that floods onions can still use up a mix's 70%, so honest packets are dropped there. Blocks go on. Nothing
  attributes an onion to its origin, by design.
- Each faulty sender can take three quarters of what is left of the shared budget, so a handful can still crowd out a
  large office transaction. A fair queue at the proposer would end that.
- The phone link has no cookie and no address validation. Initiations without a token can use up an entry's 2,000
  handshakes a second, and a token holder can point its own downlink at another address.
- The API's 256 connections are counted before TLS authenticates them.
- A receipt's time is the proposer's claim. Its height is certified.
- A proposer may choose more than 256 shards, which makes every validator build Leopard's tables.
- Mix keys form a hash chain, so a stolen seed gives all later keys until the validator is re-keyed.
- With `mix_key_epoch_blocks` of 3 or less the grace period never ends, and old mix keys are not erased.
- The wallet's passphrase is not Unicode-normalised.

## The mix lateness test

`TestDelayedMessagesLeaveOnTimeDuringBulkTransfer` bounded lateness at the socket by 5 ms. When the metric began to
include the modelled wait in the link, the bound became 12 ms. That is not as strict, since a late departure can hide in
a short link queue. With departures delayed by one 4 ms tick and the link's backlog halved, the 12 ms test passed 5 runs
of 5.

The test now also takes the time of each datagram at the socket and requires 0 to 5 ms, without the scheduler's own
metric. The same change fails it at 7.3 ms, and the real code passed 20 runs of 20. The 12 ms bound stays beside it.
