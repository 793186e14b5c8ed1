package suspicion

import "github.com/bilvana/mixledger/internal/chain"

// Collector aggregates the statements of one slot at an entry. It is not safe for concurrent use.
// The zero value of its private fields is ready.
type Collector struct {
	ChainID chain.Hash
	Scheme  chain.Scheme

	slot        uint64
	isCertified bool
	heard       chain.Bitmap
	groups      map[chain.Bitmap]*group // by suspects
}

// group holds equal statements. Signatures are checked one by one only after their aggregate has failed.
type group struct {
	signatures map[chain.ValidatorID]chain.Signature
	signers    chain.Bitmap
	verified   chain.Bitmap
}

// Add records the first statement of member from for slot, which is the current one. It returns the slot's
// first certificate, once.
func (c *Collector) Add(roster *chain.Roster, slot uint64, from chain.ValidatorID, statement Certificate) (Certificate, bool) {
	if c.groups == nil || c.slot != slot {
		c.slot, c.isCertified, c.heard, c.groups = slot, false, chain.Bitmap{}, make(map[chain.Bitmap]*group)
	}
	if statement.Slot != slot || c.isCertified || !roster.Has(from) || c.heard.Has(from) {
		return Certificate{}, false
	}
	c.heard.Set(from)
	equal := c.groups[statement.Suspects]
	if equal == nil {
		equal = &group{signatures: make(map[chain.ValidatorID]chain.Signature)}
		c.groups[statement.Suspects] = equal
	}
	equal.signers.Set(from)
	equal.signatures[from] = statement.Signature
	message := statement.buildSignBytes(c.ChainID, roster)
	for attempt := 0; attempt < 2 && !c.isCertified && roster.IncludesHonest(roster.SumStake(equal.signers)); attempt++ {
		statement.Signers = equal.signers
		if statement.Signature, c.isCertified = equal.aggregate(c.Scheme, roster, message); !c.isCertified {
			equal.removeInvalid(c.Scheme, roster, message)
		}
	}
	return statement, c.isCertified
}

func (g *group) aggregate(scheme chain.Scheme, roster *chain.Roster, message []byte) (chain.Signature, bool) {
	var signatures []chain.Signature
	for id := range g.signers.All() {
		signatures = append(signatures, g.signatures[id])
	}
	aggregate, err := scheme.Aggregate(signatures)
	return aggregate, err == nil && roster.VerifyAggregate(scheme, g.signers, message, aggregate)
}

func (g *group) removeInvalid(scheme chain.Scheme, roster *chain.Roster, message []byte) {
	for id := range g.signers.Subtract(g.verified).All() {
		if roster.VerifySignature(scheme, id, message, g.signatures[id]) {
			g.verified.Set(id)
		} else {
			g.signers.Clear(id)
		}
	}
}
