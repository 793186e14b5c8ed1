# Root ran a program that the validator's user had chosen

**Found by** a language model's design review, with a unit test.

**How it showed.** The validator's user made `releases/format-N-HASH` a symbolic link to a program of root. `sudo mixledger node` then executed that program.

**Cause.** The owner check followed the link. It also resolved the path once for the check and again for `execve`, so that user could swap the file in between.

**Fix.** `release.Exec` opens the directory once. The directory and the file must belong to the effective user and be writable by nobody else, and the file must be a regular one. On Linux the check and `execve` both go through that descriptor, so no rename above the directory changes the result. Other systems use the path.

**Considered.** Executing the file's own descriptor names the process after the descriptor's number, and does not stop a hard link to a program of root. The owner of the directory decides both.

**Cost.** A `releases` directory or a binary that a group can write is refused. The validator creates neither. A new language-model tester showed that the first version refused them only at the switch, which halted the chain, so staging and the check before the switch now apply the same rule (`TestBinaryThatExecWouldRefuseDoesNotCountAsStaged`).

**Test.** `TestExecRefusesWhatAnotherUserCanHaveChosen`. The review's test passes too.
