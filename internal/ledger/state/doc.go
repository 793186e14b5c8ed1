// Package state holds the ledger's state, executes blocks and answers phones.
// Phones do not import it.
//
// A validator runs this pipeline:
//
//	State.Check        parse and verify signatures, as data arrives
//	State.Execute      merge batches into a block, without changing the state
//	State.Commit       apply the execution once the block is certified
//	State.AnswerBatch  seal one proof per request
//
// The package does no I/O except through [BlockSource] and [PageSource].
package state
