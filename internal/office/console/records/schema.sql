-- Schema version 1. Times are Unix seconds, and amounts minor units.

CREATE TABLE office (
  chain_id TEXT NOT NULL,
  account INTEGER,
  balance INTEGER NOT NULL DEFAULT 0,
  checked_at INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE users (
  id INTEGER PRIMARY KEY,
  name TEXT NOT NULL UNIQUE COLLATE NOCASE,
  roles INTEGER NOT NULL,
  approver_key TEXT UNIQUE,
  password BLOB, -- salt, then Argon2id
  attempt_count INTEGER NOT NULL DEFAULT 0,
  attempted_at INTEGER NOT NULL DEFAULT 0
) STRICT;

-- Sessions, invitations and API keys, by the SHA-256 of their secret.
CREATE TABLE tokens (
  hash BLOB PRIMARY KEY,
  purpose TEXT NOT NULL,
  user_id INTEGER NOT NULL REFERENCES users,
  expires_at INTEGER NOT NULL
) STRICT;

CREATE TABLE events (
  id INTEGER PRIMARY KEY,
  time INTEGER NOT NULL DEFAULT (unixepoch()),
  user_name TEXT NOT NULL,
  action TEXT NOT NULL,
  subject TEXT NOT NULL
) STRICT;

CREATE TABLE jobs (
  id INTEGER PRIMARY KEY,
  subject TEXT NOT NULL,
  kind TEXT NOT NULL,
  target_id INTEGER NOT NULL,
  state TEXT NOT NULL DEFAULT 'pending',
  message TEXT NOT NULL DEFAULT ''
) STRICT;
CREATE INDEX jobs_by_subject ON jobs (subject);
CREATE INDEX pending_jobs ON jobs (subject) WHERE state = 'pending';

CREATE TABLE households (
  id INTEGER PRIMARY KEY,
  reference TEXT NOT NULL,
  normalized_reference TEXT NOT NULL UNIQUE,
  name TEXT NOT NULL,
  search_text TEXT NOT NULL,
  account INTEGER UNIQUE,
  frozen_by INTEGER NOT NULL DEFAULT 0,
  checked_at INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE imports (
  id INTEGER PRIMARY KEY,
  time INTEGER NOT NULL DEFAULT (unixepoch()),
  file_name TEXT NOT NULL,
  row_count INTEGER NOT NULL
) STRICT;

-- The latest request code of each household's phone. It is pending while code and problem are empty.
CREATE TABLE grants (
  household_id INTEGER PRIMARY KEY REFERENCES households,
  import_id INTEGER REFERENCES imports,
  account_key BLOB NOT NULL,
  blinded BLOB NOT NULL,
  code TEXT NOT NULL DEFAULT '',
  problem TEXT NOT NULL DEFAULT ''
) STRICT;
CREATE INDEX grants_by_import ON grants (import_id, problem, code = '');

CREATE TABLE payouts (
  id INTEGER PRIMARY KEY,
  name TEXT NOT NULL,
  ledger_id BLOB NOT NULL UNIQUE,
  is_closed INTEGER NOT NULL DEFAULT 0,
  subtotals TEXT NOT NULL DEFAULT 'null', -- JSON
  checked_at INTEGER NOT NULL DEFAULT 0
) STRICT;

-- The rows that a payout has or had, as of payouts.checked_at.
CREATE TABLE payout_rows (
  payout_id INTEGER NOT NULL REFERENCES payouts,
  account INTEGER NOT NULL,
  amount INTEGER NOT NULL,
  number INTEGER NOT NULL,
  reference TEXT NOT NULL,
  status TEXT NOT NULL,
  reason TEXT NOT NULL,
  PRIMARY KEY (payout_id, account)
) STRICT, WITHOUT ROWID;

-- The rows that the API has collected for a payout's first approval.
CREATE TABLE staged_rows (
  payout_id INTEGER NOT NULL REFERENCES payouts,
  account INTEGER NOT NULL,
  amount INTEGER NOT NULL,
  reference TEXT NOT NULL,
  PRIMARY KEY (payout_id, account)
) STRICT, WITHOUT ROWID;

CREATE TABLE settlements (
  id INTEGER PRIMARY KEY,
  name TEXT NOT NULL,
  exported_by TEXT NOT NULL DEFAULT '',
  exported_at INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE claims (
  settlement_id INTEGER NOT NULL REFERENCES settlements,
  account INTEGER NOT NULL,
  amount INTEGER NOT NULL,
  reference TEXT NOT NULL,
  name TEXT NOT NULL,
  bank_account TEXT NOT NULL,
  warning TEXT NOT NULL,
  is_redeemed INTEGER NOT NULL DEFAULT 0,
  rejection TEXT NOT NULL DEFAULT '',
  PRIMARY KEY (settlement_id, account)
) STRICT, WITHOUT ROWID;
CREATE INDEX claims_by_account ON claims (account);

-- What two approvers are asked to sign. The large values are in request_documents, so that lists do not read them.
CREATE TABLE requests (
  id INTEGER PRIMARY KEY,
  time INTEGER NOT NULL DEFAULT (unixepoch()),
  subject TEXT NOT NULL,
  title TEXT NOT NULL,
  author TEXT NOT NULL,
  state TEXT NOT NULL,
  message TEXT NOT NULL DEFAULT '',
  payout_id INTEGER REFERENCES payouts,
  household_id INTEGER REFERENCES households,
  settlement_id INTEGER REFERENCES settlements,
  first_approver TEXT NOT NULL DEFAULT '',
  second_approver TEXT NOT NULL DEFAULT ''
) STRICT;
CREATE INDEX requests_by_subject ON requests (subject);
CREATE UNIQUE INDEX open_requests ON requests (subject) WHERE state IN ('draft', 'checking', 'waiting', 'approved');

CREATE TABLE request_documents (
  request_id INTEGER NOT NULL REFERENCES requests,
  kind TEXT NOT NULL,
  contents BLOB NOT NULL,
  PRIMARY KEY (request_id, kind)
) STRICT;

-- A form with a large file, and the response once a job has processed it.
CREATE TABLE uploads (
  id INTEGER PRIMARY KEY AUTOINCREMENT, -- A job's subject has it, so it is never reused.
  user_name TEXT NOT NULL,
  file_name TEXT NOT NULL,
  path TEXT NOT NULL,
  fields TEXT NOT NULL,
  status INTEGER NOT NULL DEFAULT 0,
  response TEXT NOT NULL DEFAULT ''
) STRICT;

CREATE TABLE upload_files (
  upload_id INTEGER PRIMARY KEY REFERENCES uploads,
  contents BLOB NOT NULL
) STRICT;

PRAGMA user_version = 1;
