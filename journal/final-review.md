# Review of the wallet's split, the FMA kernels and the forwarded proofs

A language model that had written none of them reviewed the commits after 86e0bb39 for wrong results, leaks, stalls and weakened promises.
The tests have [their own entry](changed-tests-speed.md).

## Finds

**Erased mix keys stayed in memory.** An entry's beacon pointed into the `ChainState` of its block, and the three recent proofs did too. Each of those holds copies of the private mix keys,
so a key stayed reachable for three blocks after the ring had erased it, or throughout a halt. The beacon is now a copy (909b5d3d). `TestMixerRetainsNoEarlierChainState` failed before.

**A stall had lost its known issue.** The [fix of the retransmission loop](bugs/retransmission-loop.md) removed the issue about slow validators, and noted one untraced case.
At 10 ms a datagram, six validators saved a block in each of 20 slots without phones, and none with 120, in three runs of three. It is not fixed.
It has an expected-failure test and a known issue again, and the changelog no longer says that no shortage halts the chain (b56cd6c3).

## Examined without a find

| change | method |
|---|---|
| The wallet's components | Each function was compared with its old text without the selectors, and each field with its new owner. The differences were read for locks, commit order, load order and failures. |
| The file store | The moved lines were compared. Only names and one helper for random bytes differ. |
| FMA kernels | Both halves of a product stay in their binades, also at the ends. No double is subnormal, and FMA is detected. |
| | With AVX2, 235,000 random X25519 cases and 12,600 signature batches agreed with the libraries. Timing was not measured. |
| Forwarded proofs | An exit causes at most one verification for each height, and releases no reply without a quorum's certificate. |
| Early shards | The buffer is bounded for each sender, and is released at most once for the failed relays. |
| Retransmissions | A peer's late acknowledgement delays only its own link, by at most a second. |
| Deferrals | No rule reads a payment. |
| Payments in a halt's first slots | The rule ignores the header that came with the previous reply. |
| A seller's queries | The twin tests passed 3,000 further cases each, with new seeds. |

Most of the new tests with random timing were repeated 30 to 1,500 times on a loaded machine, without a failure. The default suite passed twice, and the end-to-end tests once on four cores.
