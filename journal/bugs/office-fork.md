# The office did not notice a fork

**Found by** a language-model tester for validators and phones (recovery 1 and 4), and for the office by reading.

**Symptom.** With validators on two chains, commands followed the higher one. `export chain` failed with "block does not follow the previous one", or exited 0 if the other chain was shorter.

**Cause.** The client compared heights, never block IDs.

**Fix.** It records each verified block, and compares the listed validators, the chain file and a proposal's role proof with the highest chain. A conflict fails every later call.

**Cost.** One more header for each of those. The office stores nothing else, so a command without a file, whose validators agree, cannot see a fork. A validator that withholds the
old header also hides it. A header of another roster with the same epoch was at first only refused; the client now
fetches that validator's transitions, once.

**Tests.** `TestValidatorsOnTwoChainsAreAFork`, `TestExportFromAnotherChainIsAForkAndKeepsTheFile`, `TestProposalFromAnotherChainIsNotSubmitted`.
