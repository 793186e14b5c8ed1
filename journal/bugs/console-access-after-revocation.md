# Access to the console outlived its revocation

**Found by** language-model testers, and by a model's reading of the code.

**How it showed.** A key that the ledger had revoked still read the inbox and declined requests. Giving a role back revived old sessions and API keys. Taking all roles from a person who also approved did not lock them out.
A restore brought back removed staff and replaced passwords.

**Cause.** Each check hid a credential while some condition held, and nothing ended it. The inbox checked only the console's own table.

**Fix.** A revocation deletes the credentials, and what the console cannot know it does not assume.

- A user who has, or had, no role loses password and tokens when saved. That also covers the users whom 0.5.0 locked out. Taking the last role removes the approver's key.
- Each call of an inbox reads the roles from the ledger. A cache of one block would have let a key in just after `office role revoke` had returned.
- A restore removes all passwords, and refuses each approver's key until an administrator saves that user. `--administrator` admits the first one.

**Considered.** Keeping the administrators' passwords through a restore would save a step, but theirs is the password whose return does most harm.

**Cost.** The inbox needs the console to reach a validator, and each of its calls opens a connection. After a restore every user needs a new link. Scripts that sign in with the old password after a restore must use the printed link.

**What remains.** A new passphrase does not replace the records' key, which is a known issue.

**Tests.** `revocation_test.go`.
