# After a fork, a process start loses the published mix keys

**Found by** a language-model tester, on real processes.

"After a fork" had completed, and payments were confirmed. Validators were then stopped and started one by one. Each could say `not mixing` at once or at a later rotation, and
payments stalled while that left a layer empty. It also happens after the chosen chain has outgrown the abandoned one.

**Cause.** A ring that is ahead stays ahead, since it announces the key after its last published one. A new ring derived keys only up to the pending table's epoch, so
`Ring.Update` did not find the later generations that it had published, and announced an old key again.

**Fix.** It also searches the three generations above the stored seed.

**Test.** `TestReloadedRingThatIsAheadOfTheChainHasItsPublishedKeys` fails without the fix.
