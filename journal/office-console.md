# The office in a browser

## Problem

Played as a finance officer, the commands need an engineer. A payout is four commands by three people, who pass a file by hand. "I was not
paid" takes three files and an auditor's key, because nothing links a name to an account but a spreadsheet. A lost phone takes ten commands.

The commands keep no state, and that was their safety: the ledger executes each step once, so the remedy for any interruption is to repeat it.
A console must add state (users, names, an inbox) without adding a second opinion on what is paid, and must put many people behind one
server without putting two approvers' keys there.

## Shape

    staff's browsers ──TLS──> console (payer key, registrar key, period, records) ──> validators
                                 ^                                                       ^
    approver's browser ─> inbox (one approver's key), on the approver's own computer ────┘

| rule | why |
|---|---|
| A page reads only SQLite. A post stores a job and its log entry in one transaction. | A ledger call that proves an absence waits for a block, 10 s. No page can then be slow, and what a page has acknowledged is durable. |
| A job is a call of package `office`, repeated from its start after a crash. | The ledger already makes those calls idempotent, so the console has no checkpoint of its own that could be wrong. |
| Stored statuses are a copy of a current block, with its time. Before a run they become "being paid". | A stale "not paid" is what makes somebody pay in cash. |
| Jobs are ordered within a payout or household, and concurrent otherwise. | A freeze must not wait behind 60,000 enrolments. One queue was the first idea. |

One call is not idempotent: an unfreeze is signed with the latest height, so signed again it could lift a freeze that came in between.
It is therefore never repeated without a click.

## Security model

| asset | attacker | defence |
|---|---|---|
| Money | Whoever controls the console | It holds no approver's key, and refuses one, at its start and against the ledger's roles before every job. It can pay only approved rows. |
| | | The approver's computer derives its page from the fields that it signs, reads the validators itself, and signs the object that it has shown. It signs no role change. |
| | | For a payout the approver first types the row count and the total, and sees neither before they match. |
| | One approver | The ledger needs two keys. The console also refuses one user's second key. |
| Names | A validator | Names and references are in no call. A test records a validator's traffic. |
| | A thief of the disk or of a backup | Every page of the database is encrypted. Uploads stay in memory. No download has households' names. |
| | A curious colleague | One table gives each route its roles. Searches, household pages and downloads are logged before they are shown. |
| | The network | TLS 1.3 is required beyond loopback, by the console and by the approver's computer. |
| | Another site | `SameSite=Strict`, `http.CrossOriginProtection`, a content security policy without inline script, and `html/template`. |

What remains, as limits:

- The payer's key also holds the office's account. Whoever controls the console can spend what has been issued and not yet moved into a payout,
  exactly like whoever holds that key for the commands. So issue shortly before a payout.
- Whoever controls the console chooses which rows are proposed. The stated figures and the comparison with the previous payout show a changed
  total or a swapped account, but an approver cannot check 60,000 names.
- Nothing can tell that two people have copied their keys to one computer. The design only removes every reason to.
- An administrator can give any console role to anybody, under the log's eyes. None of those roles signs.
- A signature cannot be taken back. Withdrawing a request stops an honest console, and the proposal expires after a week.

## Options

**Where an approver signs.**

| option | verdict |
|---|---|
| Keys on the server, unlocked by each approver's password | One compromised computer signs for both. It fails the first requirement. |
| WebCrypto in the console's page | The key stays in the browser, but the server supplies the script that shows and signs, so it is the same trust. |
| WebAuthn | The device shows nothing of what it signs, and the ledger would need its envelope format. |
| Download the proposal, run `office approve`, upload it | Safe, but it is today's file passed by hand. |
| **A small process on the approver's computer, with its own pages** | Chosen. It reuses `Describe` and the commands' review, which moved to `office.Reviewer`. |

The inbox authenticates each call by a signature of the method, the path and the time, in its own domain. Client certificates, as in the
validators' API, would have forced TLS on loopback, and with it a browser warning in `localnet`. A bearer token would be one more secret to hand out.

**Who builds the proposal.** The first design had the console build it, so that the two signatures commute. But a reversal reads a payout and an
account, which no role but an approver or an auditor may both do. An auditor's key beside the names would let one server read every household's
purchases. So the console stores only an intent, and the first approver's computer completes it from the ledger, as the commands do. The price is
that of two approvers who open a fresh request at once, the slower must open it again. For payout files the console still asks the ledger
first, with the payer's key, so that a repeated file goes back to its author and not to the approvers.

**Database and encryption.** The binary must build without cgo for five targets.

| option | verdict |
|---|---|
| `mattn/go-sqlite3` with SQLCipher | Needs cgo. |
| `modernc.org/sqlite` with encrypted columns | Own cryptography; no search by name; indexes, amounts and the log stay readable. |
| An encrypted disk | Nothing can check it, and backups leave it. |
| **`ncruces/go-sqlite3` with its Adiantum VFS** | Chosen. It covers the write-ahead log too. 60,000 inserts took 0.19 s, and a scan of them 14 ms. |

The binary grew from 42 to 55 MB, mostly by SQLite; a test keeps it out of the phones' library.

The VFS can derive its key from a passphrase, but without a salt, and again for each connection (0.4 s). So the key derives from an ordinary
role key file, which has a salt, and whose passphrase `key encrypt` changes. Adiantum is deterministic and does not authenticate: two
snapshots show which pages changed, and a damaged page is noticed only if SQLite cannot parse it. A backup therefore carries that key's signature.

**Sessions.** `gorilla/csrf` and a session library were not needed: the standard library checks origins, and a session is one row. Sessions are in
the database, so a restart signs nobody out. Administrators never learn a password; they hand out a link that works once.

**Progress.** A page that reloads itself each second, instead of a script. It is separate from the household's page, so that reloads neither
fill the log nor erase a half-typed form.

**Settlement.** The ledger takes one account in each redemption, because its rule against repeats compares whole transactions. A new kind with
many rows would have needed a new rule and a new format. Instead one proposal signs a transaction for each row, as a payout's does for each 4,096.
Rows then fail alone, which is what an office wants when one shop has spent its money. The danger is not a double redemption, which costs the shop, but
a double bank transfer. So the bank's file holds only proven redemptions, a shop's reference is accepted once, and an approved settlement cannot be withdrawn.
References and bank accounts are not on the ledger, so the approvers [sign them separately](signed-payees.md).

**API.** Idempotency keys would be one more table and one more thing for a caller to get wrong. Each call names its object instead: a payout by its name,
and a row by its household. A submission is compared with the latest request, so a replay after a refusal by an approver does not ask again.

**Audit reports** run on the auditor's computer, for the reason above, and because a report that the audited server makes proves nothing.

**Imports.** A register file with one bad row is refused whole. `registrar enrol` answers line by line, but it keeps nothing; here a half-imported
file would leave the registrar to work out which half. What only the ledger can refuse is listed afterwards.

## Checks, and wrong guesses

The browser test plays the week with 60,000 households against three validators. It kills the console with `SIGKILL` while the progress bar shows a
partly paid run, and later kills it again and serves a restored backup. The auditor's verified balances then show each of 60,001 accounts paid once. With
the default block size the whole run fits one block, so there was no middle to kill in; the test uses 64 KiB blocks. [The guide](../docs/console.md#speed) has the times.

- Every page was expected to answer within a second. The staff's pages do, by a factor of four or more, and a payout's upload usually does. An approver's review of a correction does not, because it waits for a
  current block before it says what is paid; showing an older block would be faster and could be false. A register upload does not either: it verifies 59,500 signatures
  before it accepts the file.
- The first approver's page showed the file's notes, which the console supplies, beside the notes that it derives itself. A faulty console could have
  added "0 rows changed". They are now signed with the prefix "according to the console".
- A page shows only its latest job, so a later check hid a failed submission, and with it the only button that retried it. An approved request now has its own.
- The commands' refusal of a repeated payout names four flags, and it is the error that a finance officer meets most. It has a type now, and the console words it.
  Rarer refusals still name flags.
- A restored backup showed "not paid yet" for rows that were paid since. The console now reads every incomplete payout at its start.

## Not built

- The pages are in English only.
- A payout that the commands have run is not listed, and the console names no field workers as payers.
- There is no second factor for signing in, and the log has no protection against whoever holds the records' passphrase.

[A later check](office-console-check.md) found further faults, and validated the OpenAPI description.
