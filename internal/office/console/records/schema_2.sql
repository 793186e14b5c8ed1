-- The changes from schema version 1 to 2. The first reading of the ledger fills in what they leave empty.

-- The number of records of the ledger's office log that have been compared with the requests.
ALTER TABLE office ADD log_count INTEGER NOT NULL DEFAULT 0;

-- A freeze or an unfreeze signs salt and known_height. attempt_count counts the attempts since the last stored result.
ALTER TABLE jobs ADD salt BLOB;
ALTER TABLE jobs ADD known_height INTEGER NOT NULL DEFAULT 0;
ALTER TABLE jobs ADD attempt_count INTEGER NOT NULL DEFAULT 0;

-- The block that proved frozen_by.
ALTER TABLE households ADD checked_height INTEGER NOT NULL DEFAULT 0;
CREATE INDEX frozen_households ON households (account) WHERE frozen_by != 0;

-- The token period for which the phone has blinded its request.
ALTER TABLE grants ADD period BLOB;

-- digest is that of the ledger's payout from which the rows were copied.
ALTER TABLE payouts ADD digest BLOB;
ALTER TABLE payouts ADD created_at INTEGER NOT NULL DEFAULT 0;
UPDATE payouts SET created_at = coalesce((SELECT min(time) FROM requests WHERE subject = '/payouts/' || payouts.id), 0);

-- The salt of a settlement's proposal, once that has a signature.
ALTER TABLE settlements ADD salt BLOB;
-- The time of a restore before which the bank's file may have been downloaded.
ALTER TABLE settlements ADD restored_at INTEGER NOT NULL DEFAULT 0;
UPDATE settlements SET restored_at = exported_at WHERE exported_by = '';

CREATE TABLE downloads (
  settlement_id INTEGER NOT NULL REFERENCES settlements,
  user_name TEXT NOT NULL,
  time INTEGER NOT NULL DEFAULT (unixepoch())
) STRICT;
CREATE INDEX downloads_by_settlement ON downloads (settlement_id);
INSERT INTO downloads SELECT id, exported_by, exported_at FROM settlements WHERE exported_by != '';

-- The IDs of the transactions of signed requests.
CREATE TABLE request_transactions (
  id BLOB PRIMARY KEY,
  request_id INTEGER NOT NULL REFERENCES requests
) STRICT, WITHOUT ROWID;
CREATE INDEX transactions_by_request ON request_transactions (request_id);

-- The confirmed redemptions of the office log that belong to no request.
CREATE TABLE unknown_redemptions (
  id BLOB PRIMARY KEY,
  account INTEGER NOT NULL,
  amount INTEGER NOT NULL,
  time INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX unknown_redemptions_by_account ON unknown_redemptions (account);

-- A restore sets is_locked, which refuses the approver's key until an administrator saves the user.
ALTER TABLE users ADD is_locked INTEGER NOT NULL DEFAULT 0;

-- The account that an import names beside the code. The household gets it only if the phone holds it.
ALTER TABLE grants ADD claimed_account INTEGER;

-- The household whose phone holds this one's account, by a request that 0.5.0 refused. A registrar decides.
ALTER TABLE households ADD contested_by TEXT NOT NULL DEFAULT '';

PRAGMA user_version = 2;
