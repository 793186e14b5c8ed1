// Package ledger defines the formats of accounts, transactions and blocks, and
// the proofs that a phone verifies against a certified header. Package state
// holds what only a validator or an auditor needs: the state and its execution.
//
// A wallet uses [UnsignedTransaction.SignHedged], [Submission], [DecodeConfirmation],
// [SentEntry.Match], [Query] and [OpenAnswer].
//
// The package does no I/O. The formats are specified in docs/protocol/ledger.md and proofs.md.
package ledger
