# The `roster` commands answered from another release or an old state

**Found** by language-model testers, on real processes of 0.5.0.

**How it showed.** `roster show` and `roster proposals` read a validator of another release by the wrong rules. A validator that was cut off said that no such proposal was open. One that learnt of its removal during a request said after two minutes that the request stayed pending.

**Cause.** Only the commands that change something checked the release, none checked the age of the state, and membership was checked once.

**Fix.** Every command checks the release. The reading ones name the block of their answer if the validator is not ready, and a waiting request ends with the removal.
The commands also ignore `HTTP_PROXY`, which by reading would have received the admin token.

**Tests.** `TestRestartCommandsRefuseAValidatorOfAnEarlierRelease`, `TestValidatorThatIsRemovedDuringARequestDoesNotCallItPending`.
