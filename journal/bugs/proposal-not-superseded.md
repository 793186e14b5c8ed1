# A proposal undid a revocation, or a corrected address

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** The office revoked an approver's key while a proposal of `--roles` was open. The last approval gave the key its role back, and it issued money. Likewise, a proposal with a wrong address stayed open after another had set the right one, and then cut the member off.

**Cause.** A proposal was compared only with changes of the roster, and never by address.

**Fix.** From format 6 on, a block whose transactions change a role closes every proposal of role keys, and a new address closes every proposal that sets it. The upgrade closes both kinds, since format 5 did not record those changes.
`roster proposals` also names each key that would get back a lost role. [`--ignore-role-changes`](../checks-at-application.md#decisions-within-it) keeps the rescue from stolen keys possible.

**Cost.** A proposer does not know its block's execution. If it includes both a role change and the proposal, the block is invalid and costs a round.

**Tests.** `TestRoleChangeOfTheOfficeSupersedesAProposalOfRoles`, `TestNewAddressSupersedesOnlyAProposalThatSetsIt`, `TestFormat5KeepsItsRulesUntilTheUpgradeSupersedesItsProposals`.
