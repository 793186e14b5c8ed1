# Journal

Each file records one design decision: the problem, the options with their measurements, what failed, and what was chosen. An entry describes the code of its time, and later entries can replace it. The [documentation](../README.md) describes the present.

To see how the speed came about, read [baseline](baseline.md), [separate-machines](separate-machines.md) and [where-the-time-goes](where-the-time-goes.md). The faults that were found and fixed have [their own index](bugs/README.md).

A new entry needs a line here, which `go test ./test/docs` verifies.

## Privacy

- [schedule](schedule.md): Every phone sends once a slot, because Poisson sending lets a ledger reader name it.
- [audit-method](audit-method.md): The audit reports both entropy and the true phone's rank, and controls show that its attacks work.
- [entry-and-churn-defences](entry-and-churn-defences.md): Defences against a malicious entry and against going offline were simulated, and none was built.
- [carried-payments](carried-payments.md): A seller's phone carries the buyer's payment, and sequence numbers have a window of 64.
- [carried-privacy](carried-privacy.md): What carrying hides, and why payments are spread out after an outage.
- [halt-is-no-outage](halt-is-no-outage.md): A halt of the chain does not count as a phone's outage, so it spreads no payments.
- [remote-payments](remote-payments.md): Designs for hiding the payer of a remote payment; the reconnection is the largest leak.
- [unlinkable-payments](unlinkable-payments.md): Blind notes and a Groth16 pool were costed, and neither was built.
- [hidden-senders](hidden-senders.md): The ledger does not hide senders, since recurring recipients identify them anyway.
- [guard-exit](guard-exit.md): A wallet's queries go to one guard exit for each account.
- [query-routes](query-routes.md): A fresh exit relays queries and cover alike to the guard, so no route shows a balance check.
- [resend-paths](resend-paths.md): A phone pins its exit while packets go unanswered, so that resends do not reach a colluding exit in turn.
- [reply-dropping](reply-dropping.md): A phone judges its entry by probes that are always cover, so dropped replies cannot make it move.
- [censoring-entry](censoring-entry.md): Four designs against an entry that censors with mix keys, of which none met the constraints.
- [coupling](coupling.md): Measurements of whether consensus work shifts a validator's mix timing.
- [service-hours](service-hours.md): All phones sleep during the same certified hours.

## Packets and mixing

- [onion-format](onion-format.md): The onion is a KEM Sphinx with one HPKE key for each layer.
- [replay-filter](replay-filter.md): A slot number under each hop's MAC bounds the replay filter, so it needs no disk.
- [bounded-delays](bounded-delays.md): The sum of a packet's delays is bounded, which moves the hand-off to 0.9 s.
- [reply-path](reply-path.md): Replies retrace their packet's path in batches.
- [answer-deadline](answer-deadline.md): A later answer deadline was measured, and rejected at that time for its late frames.
- [early-replies](early-replies.md): A loaded entry sends replies ahead of a late commit, while its uplink idles.
- [provisional-replies](provisional-replies.md): A batch can be released twice, so a late mix delays only its own replies.
- [forwarded-proofs](forwarded-proofs.md): Exits forward each block's proof, so a slow entry sends its frames before its own commit.
- [mix-quotas](mix-quotas.md): A mix divides its capacity by peer, by pair and by phone.
- [cohorts](cohorts.md): Phones send in cohorts within a slot, so the layers' uplinks work at the same time.
- [admission](admission.md): An overloaded entry lets groups of phones take turns.
- [load-by-capacity](load-by-capacity.md): A dead entry's cohorts go to different backups, and slow members get a smaller share.
- [slow-uplinks](slow-uplinks.md): Lost slots are counted by cause, and validators with slow uplinks mix only in reserve.
- [entry-core](entry-core.md): Where an entry's CPU time goes, and how its handshakes and retransmissions became cheaper.
- [entry-datagrams](entry-datagrams.md): Removing the feedback loops that collapsed an entry whose datagrams cost CPU time.

## Failed and faulty mixes

- [directory](directory.md): The chain is the mix directory, and signed reports in blocks decide who is live.
- [suspicion-certificates](suspicion-certificates.md): A third of the stake certifies dead mixes within a slot, without a block.
- [liveness](liveness.md): A validator is live by what it delivers, and not by what its heartbeat says.
- [several-layers](several-layers.md): A failure in several layers at once is found by a sweep, and costs one slot.
- [cut-links](cut-links.md): The upstream end reports a link that drops packets, and phones avoid it.
- [distant-members](distant-members.md): Members announce their distance, and distant ones vote but do not mix.
- [network-time-over-slow-links](network-time-over-slow-links.md): A validator gets network time from slow samples too.
- [redundant-paths](redundant-paths.md): A second onion in each slot was built and measured. It has been removed.
- [alternative-mixes](alternative-mixes.md): An alternative mix took over a dead one's packets. It has been removed.
- [dropper-bypass](dropper-bypass.md): Droppers were bypassed through their alternatives. Cut links replaced that.
- [one-path](one-path.md): Both kinds of redundancy were deleted, because they weakened privacy and cost every network.

## The phone's link

- [phone-lead-time](phone-lead-time.md): A phone sends early enough for three attempts.
- [link-trims](link-trims.md): Shorter headers and onions, and a slot frame without an acknowledgement, save a phone's data.
- [phone-byte-budget](phone-byte-budget.md): A phone that reaches no entry keeps to one sliding byte budget.
- [phone-stalls](phone-stalls.md): Three feedback loops turned a short stall into a minute of handshakes, and were removed.
- [phone-faults](phone-faults.md): A phone keeps its own rate against a wrong clock, a narrow path and a halt.
- [entry-failover](entry-failover.md): When a phone leaves its entry, and why its whole group moves with it.
- [short-sessions](short-sessions.md): Why phones with short sessions got no outcome, and the fixes.
- [request-size](request-size.md): A request has 240 B, and is packed without changing the signed bytes.

## Links between validators

- [mesh-protocol](mesh-protocol.md): Validators use their own datagram protocol in place of QUIC.
- [egress-scheduler](egress-scheduler.md): One scheduler paces the uplink by a model of its queue.
- [transport-wakeups](transport-wakeups.md): Timers share one grid, which saves wake-ups.
- [real-networks](real-networks.md): Path MTU discovery, changing addresses, missing port forwards and the WebSocket fallback.
- [home-routers](home-routers.md): A validator follows a peer's source port, and keeps the roster's IP address.
- [many-validators](many-validators.md): The mechanisms that kept a slow network of 960 validators down now have bounded rates.
- [cpu-shortage](cpu-shortage.md): The loops that prolonged a shortage of CPU time, and the recovery without them.

## Consensus and blocks

- [vote-collectors](vote-collectors.md): Three collectors aggregate votes, with all-to-all as the fallback.
- [vote-thresholds](vote-thresholds.md): A later vote counts towards an earlier round's "any" quorum.
- [round-timeouts](round-timeouts.md): The propose timeout is split by what a validator has seen.
- [certified-time](certified-time.md): Prevoters vouch for a block's slot.
- [header-verification](header-verification.md): One rule verifies headers and roster changes for every reader.
- [replica-structure](replica-structure.md): The replica is split into parts with their own state, and a table of tasks.
- [block-dissemination](block-dissemination.md): Format 1 streamed a block while the mix drained. The pipeline replaced that.
- [block-pipeline](block-pipeline.md): There is one hand-off, and the block is pipelined by account range.
- [block-builders](block-builders.md): Several builders each spread one range of the block.
- [slow-exits](slow-exits.md): The proposer waits 0.35 s beyond the median exit.
- [erasure-coding](erasure-coding.md): Shards use Lagrange matrices over GF(2^8), and Leopard only above 256.
- [compact-shards](compact-shards.md): Shards carry a hash of their stripe in place of a Merkle path.
- [half-aggregation](half-aggregation.md): Half-aggregated signatures and columns halve a payment's bytes in a block.
- [section-bytes](section-bytes.md): Fixed-width columns and references to repeated recipients shorten a block further.
- [overload](overload.md): Measurements at twice the capacity in payments, and of the backlog after a halt.
- [validator-scaling](validator-scaling.md): How a validator's consensus cost grows with the number of validators.

## Disks, restarts and upgrades

- [storage](storage.md): Each write takes one fsync, and a torn tail is never confused with corruption.
- [history](history.md): Old blocks are erasure-coded across all validators.
- [snapshots-in-steps](snapshots-in-steps.md): A large snapshot is written in steps between blocks.
- [stale-disk-guard](stale-disk-guard.md): A validator abstains if a peer shows a later signature of its own key.
- [disk-identity](disk-identity.md): How a validator tells its original directory from a copy, and refuses volatile storage.
- [supermajority](supermajority.md): Four-fifths of the stake end a blackout without an operator.
- [restart](restart.md): The first design of a network restart, as a block that operators precommit. It was replaced.
- [restart-rounds](restart-rounds.md): Operators only permit a network restart, and validators run it as Tendermint rounds.
- [joining-restarts](joining-restarts.md): Validators join a partly approved network restart.
- [last-balances](last-balances.md): A state file from one survivor proves the last balances.
- [proposals](proposals.md): Roster changes are proposals and approvals in the chain.
- [checks-at-application](checks-at-application.md): Every validator checks a change again just before it votes for it.
- [staged-upgrades](staged-upgrades.md): Operators stage a binary, and all validators switch at one height.
- [fault-model-limits](fault-model-limits.md): The rule that sorts findings into bugs and limits, applied to the validators.

## Operating a validator

- [status](status.md): "Ready" is split from "serving", since mixing goes on during a halt.
- [network-page](network-page.md): Members send each other signed summaries, from which each serves one page.
- [stock-hosts](stock-hosts.md): The service raises the limits on socket buffers and locked memory.

## The ledger and its proofs

- [ledger-execution](ledger-execution.md): Making a block's execution fast, and running it as the block arrives.
- [state-at-scale](state-at-scale.md): The memory and the execution of two million accounts.
- [heap-reserve-at-a-restart](heap-reserve-at-a-restart.md): The memory for a block is reserved before the replay, which would otherwise count twice.
- [page-index](page-index.md): Answers use only memory, and pages are loaded beside them from an index of each block.
- [ledger-confirmation](ledger-confirmation.md): Format 1 confirmed all outstanding transactions in one reply, by hash chains.
- [salted-account-tree](salted-account-tree.md): A salted account tree gives a confirmation that a carrier can verify.
- [outcome-tree](outcome-tree.md): A tree of each block's outcomes gives a confirmation in 304 B.
- [format-4](format-4.md): The ledger rules that format 4 changed, and why.

## Signatures and key agreement

- [ifma-kernels](ifma-kernels.md): AVX-512 IFMA kernels verify signatures and do X25519 in eight lanes.
- [avx2-kernels](avx2-kernels.md): The same kernels have four-lane AVX2 bodies.
- [validator-cpu](validator-cpu.md): Limbs as doubles speed up the AVX2 kernels, and aligned pings save wake-ups.
- [portable-signatures](portable-signatures.md): Without kernels, a batch is verified by a bucket method on circl's field arithmetic.

## The wallet

- [wallet-state](wallet-state.md): The wallet's signing and storing are kept apart from the half that times packets.
- [wallet-copies](wallet-copies.md): The first mechanisms for copied and restored wallets. Order tags replaced them.
- [order-tags](order-tags.md): The ledger recognised repeated orders by tags. One active wallet replaced that.
- [list-starts](list-starts.md): The ledger refused a list whose signer had missed another. One active wallet replaced that.
- [repeated-rows](repeated-rows.md): The wallet refuses rows that it has paid under another key.
- [one-active-wallet](one-active-wallet.md): An account has one active wallet, and the ledger identifies each row of an order.
- [wallet-rewrite](wallet-rewrite.md): The decisions that the rules of one active wallet left open.
- [lists-by-name](lists-by-name.md): A list has a name, and repeating it pays only what is unpaid.
- [ask-by-recipient](ask-by-recipient.md): One plan decides each row, and compares it with what the account has paid that recipient.
- [debt-model](debt-model.md): A random user who owes money and makes slips drives the commands and the page.
- [payment-requests](payment-requests.md): A payment request ends in a checksum, so a broken line cannot change it.
- [wallet-page](wallet-page.md): The page's access control, double taps, code reading and languages.
- [wallet-setup](wallet-setup.md): One process serves every state of a wallet, so setting up needs no terminal.
- [client-structure](client-structure.md): The client is components with named dependencies, and its tests sign each block once.
- [android-package](android-package.md): The app is a static Linux executable and a WebView.
- [sale-screens](sale-screens.md): A status on a seller's screen belongs to the payment beside it.
- [seller-wait](seller-wait.md): How long a seller waits to see a direct payment, and the floor of that wait.
- [seller-backlog](seller-backlog.md): The rules that keep a busy seller from falling behind.
- [unanswered-queries](unanswered-queries.md): Why queries got no answer on a saturated machine, and the fixes.

## The office

- [office-api](office-api.md): The API is TLS 1.3, with both ends authenticated from genesis.
- [office-proofs](office-proofs.md): The system root has parts that open alone, so each result has a proof.
- [role-keys](role-keys.md): Role keys are ledger state that two approvers change, and proposals expire.
- [ledger-payouts](ledger-payouts.md): A payout's approved rows are on the ledger.
- [payout-run](payout-run.md): A run sends every row, and reads the outcomes from the payer's history.
- [payout-corrections](payout-corrections.md): A correction replaces a payout's approval as a whole.
- [payout-funding](payout-funding.md): A payout holds its own money.
- [kept-payout-rows](kept-payout-rows.md): Closed payouts keep their paid rows as a dictionary of amounts and gaps.
- [payout-files](payout-files.md): A payout file is parsed under both decimal conventions, and refused if it stays ambiguous.
- [stated-totals](stated-totals.md): An approver states the count and total, in place of word lists that interpreted the file.
- [signed-payees](signed-payees.md): Each approver also signs the bank details of a redemption.
- [office-console](office-console.md): The office runs in a browser, and approvers sign on their own computers.
- [console-speed](console-speed.md): Making the console fast with 60,000 and 1.5 million households.

## Measuring

- [benchmark](benchmark.md): One harness runs a scenario on one machine or on hundreds, and checks its record.
- [load-generator](load-generator.md): One host coordinates a run on many machines, and phones cost less CPU time.
- [baseline](baseline.md): Commit 5575716 is the baseline, with its figures.
- [separate-machines](separate-machines.md): The first runs on 240 machines, and the changes from a p99 of 19.8 s to 17.7 s.
- [where-the-time-goes](where-the-time-goes.md): Each step of a slot against its hardware limit, up to a million phones.
- [interface-timing](interface-timing.md): The times of every command, endpoint and library call on large inputs.
- [costs-since-0.3.0](costs-since-0.3.0.md): What the fixes between 0.3.0 and 0.4.0 cost.
- [costs-of-format-5](costs-of-format-5.md): Format 5's rules changed neither latency nor data, and cost some memory.
- [costs-of-format-6](costs-of-format-6.md): Format 6's fixes changed neither the latency nor the data of a healthy network.
- [code-size](code-size.md): The new rules removed 1,160 lines of product code, against an aim of 3,000.

## Testing

- [simulator](simulator.md): The simulator checks every vote, and not only forks.
- [fault-tests](fault-tests.md): A second checker that shares no rule with the benchmark's own.
- [fault-rows](fault-rows.md): Each known fault was reproduced before its fix and after it.
- [reproductions-in-format-5](reproductions-in-format-5.md): The 108 reproductions of earlier faults, run on format 5.
- [fault-check-format-5](fault-check-format-5.md): A check of format 5's promises with real wallets and failing validators.
- [fault-check-scale](fault-check-scale.md): The same for cohorts, the outcome tree and the shorter formats.
- [fault-check-failures](fault-check-failures.md): The same for cut links, overload and proposals.
- [final-check](final-check.md): The round's last check of the promises, with wallet processes and every fault scenario.
- [office-console-check](office-console-check.md): What a check of the console found, and the rules that resulted.
- [weakened-tests](weakened-tests.md): Every fault test that had been loosened, and its state.
- [replaced-tests](replaced-tests.md): Whether the tests that were replaced since 0.2.0 are as strict as before.
- [replaced-tests-format-5](replaced-tests-format-5.md): The same for the tests that format 5 replaced.
- [changed-tests-at-scale](changed-tests-at-scale.md): The same for the smaller packets and the larger ledger.
- [changed-tests-failures](changed-tests-failures.md): The same for proposals, cut links and overload.
- [changed-tests-speed](changed-tests-speed.md): The same for the faster suite, with what only the tag `long` runs.
- [test-time](test-time.md): The default suite takes about four minutes on four cores, and the searches run behind a build tag.

## Reviews

Language models made these reviews. No person took part.

- [specification-review](specification-review.md): The code against its specifications, and what one faulty party can do.
- [second-reading](second-reading.md): The guard against old disks, the network restart and the changed tests.
- [wallet-and-payout-review](wallet-and-payout-review.md): Restored wallets, short sessions, closed payouts and view key rotation.
- [format-2-review](format-2-review.md): The cryptographic constructions of format 2.
- [format-3-review-consensus](format-3-review-consensus.md): Consensus and the chain in format 3.
- [format-3-review-mix](format-3-review-mix.md): The mix and the phone's connection in format 3.
- [format-3-review-money](format-3-review-money.md): Orders, sales, lists and payouts in format 3.
- [format-3-review-proofs](format-3-review-proofs.md): The verifiers of proofs in format 3, and their callers.
- [format-3-review-storage](format-3-review-storage.md): The block log and old blocks in format 3.
- [format-3-review-transport](format-3-review-transport.md): The shared queues, budgets and limiters of the transport in format 3.
- [one-active-wallet-review](one-active-wallet-review.md): The rules of one active wallet, with exhaustive models.
- [outcome-tree-review](outcome-tree-review.md): The outcome tree, the packed request and the blinded onion.
- [failures-and-proposals-review](failures-and-proposals-review.md): Proposals, upgrades, cut links, overload and service hours.
- [final-review](final-review.md): The wallet's components, the FMA kernels, forwarded proofs and retransmissions.
