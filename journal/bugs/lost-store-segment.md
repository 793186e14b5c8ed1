# A lost store segment rolled the wallet back without an error

**Found by** a language-model tester, who removed `wallet.data.1` of a real wallet (wallet 10).

**Symptom.** The wallet opened, and an acknowledged payment was gone.

**Cause.** A missing file was the normal end of the stack of segments.

**Fix.** The stack ends at a terminator file, which exists before the segment below it is written. That segment says so, by a member that earlier
releases ignore. A count in `wallet.data` was rejected, because each new segment would rewrite the largest file.

**Cost.** One more small write when the number of segments changes, and none for a wallet under 256 KiB. Losing the terminator is an error too. A store
of an earlier release is protected from its first commit.

**Test.** `client.TestLostSegmentIsCorruption`.
