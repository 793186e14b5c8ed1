# Memory could kill a validator in four ways

**Found by** a language model's design review, with unit tests. The second row is from a reading of the documents.

| how it showed | cause | fix |
|---|---|---|
| One peer's false snapshot with 13 MB of open proposals took 187 MB of heap. The decoder allowed 64 times as many | The directory was decoded whole before any hash check, and outside the ledger's memory bound | `ReadCertifiedDirectory` checks the hashes before it decodes a proposal's contents, and stops at the first that does not match. The encoding is unchanged. `export last-balances` uses it too |
| The bound on a single peer's snapshot ignored a container's limit | It read only `/proc/meminfo` and `GOMEMLIMIT` | It also reads the limits of the process's cgroup and its ancestors, for cgroup v2 |
| At 2.3 GB of live heap, 64 MiB of garbage caused 2,596 collections | The runtime's heap goal is 97% of the limit, which consumed the 64 MiB of headroom | The limit is divided by 0.97. The review's test then counts one collection at 1.0, 1.8 and 2.3 GB |
| With locked memory, a fragmented heap of 574 MB reached `vm.max_map_count`, and the process ended | `MADV_DONTNEED` fails on locked pages, so the runtime maps each released range anew. That splits the ranges with huge-page advice | The service raises the limit to 1,048,576, which covers a mapping for each 8 KiB of 8 GiB. The unit file was not run under systemd |

**Considered.** Without the huge-page advice a locked heap should have few mappings, but [block execution](../block-pipeline.md) relies on cheap page faults.

**Cost.** A heap beyond its reserve may grow by 3% more.

**What remains.** Two known issues: a locked validator without the service can still exceed the mapping limit, and a snapshot that a third offers is decoded beside the old state without a bound.

**Tests.** `TestProposalsOfAFalseDirectoryAreNotDecoded`, `TestCgroupLimitsBoundTheAvailableMemory` and `TestHeapGoalLeavesHeadroomAtEverySize`. The second reads a simulated file system.
