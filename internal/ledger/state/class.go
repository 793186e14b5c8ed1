package state

import "github.com/bilvana/mixledger/internal/crypto/curve"

// transactionClass holds the rules of one ledger.Class. Checking, selection and
// execution reach a transaction only through it.
type transactionClass interface {
	// isAdmissible reports whether the state has what verification needs.
	isAdmissible(s *State, item *candidate) bool
	// isStale reports whether item can never execute any more.
	isStale(s *State, item *candidate) bool
	// appendSignatures appends the signatures of item over message, with their
	// keys. It appends none and reports false if a signer is not authorized.
	appendSignatures(items []curve.SignedMessage, keys signerKeys, item *candidate, message []byte) ([]curve.SignedMessage, bool)
	// resolveConflicts returns, in execution order, the items that one block can
	// hold. The result depends only on the set of items, which it may overwrite.
	resolveConflicts(s *State, items []*candidate) []*candidate
	// limitSize keeps what fits maxBytes of a result of resolveConflicts.
	limitSize(items []*candidate, height uint64, maxBytes int) []*candidate
	// executeTransactions runs items and returns those that it did not drop.
	executeTransactions(run *executor, items []*candidate) []*candidate
}

// classes lists the classes in block order, at index ledger.Class - 1.
var classes = [...]transactionClass{officeClass{}, accountClass{}}

// selection holds the transactions of a block, at the index of their class.
type selection [len(classes)][]*candidate

func (c *candidate) getClassIndex() int { return int(c.kind.GetClass()) - 1 }

func (c *candidate) getClass() transactionClass { return classes[c.getClassIndex()] }

// signerKeys holds the keys that can verify a transaction.
type signerKeys struct {
	roles map[[32]byte]*roleKey // of one height; immutable
	// account is the key of the transaction's account. listSignatures sets it.
	account *curve.VerifyKey
}
