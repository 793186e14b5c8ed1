package suspicion

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// MaxAttempts bounds the calls of Collector.SelectSuspects, and so the requests of one entry, in a slot.
const MaxAttempts = 3

// Collector builds one slot's certificate at an entry. It is not safe for concurrent use.
//
// Only signatures of equal sets aggregate, and a few faulty members can give every validator another set by answering
// only some of them. So the entry selects a subset that a third of the stake shares, and requests the signatures that
// it lacks.
type Collector struct {
	chainID chain.Hash
	scheme  chain.Scheme
	roster  *chain.Roster
	slot    uint64

	// statements holds the first one of each member that has not since ignored a request.
	statements map[chain.ValidatorID]Certificate
	heard      chain.Bitmap

	attemptCount int
	suspects     chain.Bitmap
	// requested holds the members whose signature of suspects has not arrived.
	requested chain.Bitmap
	// Signatures are checked one by one only after their aggregate has failed.
	signatures        map[chain.ValidatorID]chain.Signature
	signers, verified chain.Bitmap
	isCertified       bool
}

// NewCollector returns an empty Collector for slot.
func NewCollector(chainID chain.Hash, scheme chain.Scheme, roster *chain.Roster, slot uint64) *Collector {
	return &Collector{chainID: chainID, scheme: scheme, roster: roster, slot: slot, statements: make(map[chain.ValidatorID]Certificate)}
}

// AppliesTo reports whether the Collector is that of slot and of roster's epoch, both of which a statement signs.
func (c *Collector) AppliesTo(roster *chain.Roster, slot uint64) bool {
	return c.slot == slot && c.roster.Epoch == roster.Epoch
}

// Add records a member's first statement, or its answer to a request. It reports whether this statement is the one that
// brings those received to a third of the stake.
func (c *Collector) Add(from chain.ValidatorID, statement Certificate) (isThresholdReached bool) {
	if statement.Slot != c.slot || !c.roster.Has(from) {
		return false
	}
	if c.attemptCount > 0 && statement.Suspects == c.suspects && (c.requested.Has(from) || !c.heard.Has(from)) {
		c.requested.Clear(from)
		c.signers.Set(from)
		c.signatures[from] = statement.Signature
	}
	if c.heard.Has(from) {
		return false
	}
	wasReached := c.includesHonest(c.heard)
	c.heard.Set(from)
	c.statements[from] = statement
	return !wasReached && c.includesHonest(c.heard)
}

func (c *Collector) includesHonest(members chain.Bitmap) bool {
	return c.roster.IncludesHonest(c.roster.SumStake(members))
}

// SelectSuspects starts the next attempt. It returns the request for the members that suspect all of its set but have
// not signed exactly that. ok is false once the slot has a certificate or no attempt is left.
func (c *Collector) SelectSuspects() (request Request, recipients chain.Bitmap, ok bool) {
	if c.isCertified || c.attemptCount == MaxAttempts {
		return request, recipients, false
	}
	for id := range c.requested.All() {
		delete(c.statements, id)
	}
	c.attemptCount++
	// Faulty members can support a set and then not sign it, so the second attempt prefers one with stake to spare.
	var suspects, supporters chain.Bitmap
	if c.attemptCount == 2 {
		suspects, supporters = c.findCommonSuspects(func(stake uint64) bool { return 2*stake > c.roster.TotalStake() })
	}
	if suspects == (chain.Bitmap{}) {
		suspects, supporters = c.findCommonSuspects(c.roster.IncludesHonest)
	}
	if suspects != c.suspects || c.signatures == nil {
		c.suspects, c.signers, c.verified = suspects, chain.Bitmap{}, chain.Bitmap{}
		c.signatures = make(map[chain.ValidatorID]chain.Signature)
	}
	for id := range supporters.Subtract(c.signers).All() {
		if statement := c.statements[id]; statement.Suspects == suspects {
			c.signers.Set(id)
			c.signatures[id] = statement.Signature
		}
	}
	c.requested = supporters.Subtract(c.signers)
	return Request{Slot: c.slot, Suspects: suspects}, c.requested, true
}

// findCommonSuspects adds suspects, the most suspected first, while the members that suspect all of them have enough
// stake.
func (c *Collector) findCommonSuspects(isEnough func(stake uint64) bool) (suspects, supporters chain.Bitmap) {
	accusers := make([]chain.Bitmap, len(c.roster.Members))
	stakes := make([]uint64, len(c.roster.Members))
	for from, statement := range c.statements {
		for id := range statement.Suspects.Intersect(c.roster.Occupied()).All() {
			accusers[id].Set(from)
			stakes[id] += c.roster.Members[from].Stake
		}
	}
	candidates := slices.DeleteFunc(slices.Collect(c.roster.Occupied().All()), func(id chain.ValidatorID) bool {
		return !isEnough(stakes[id])
	})
	if len(candidates) == 0 {
		return suspects, supporters
	}
	slices.SortStableFunc(candidates, func(a, b chain.ValidatorID) int { return cmp.Compare(stakes[b], stakes[a]) })
	supporters = c.heard
	for _, id := range candidates {
		if remaining := supporters.Intersect(accusers[id]); isEnough(c.roster.SumStake(remaining)) {
			supporters = remaining
			suspects.Set(id)
		}
	}
	return suspects, supporters
}

// TakeCertificate returns the slot's certificate, once, when a third of the stake has signed the selected set.
func (c *Collector) TakeCertificate() (certificate Certificate, ok bool) {
	if c.isCertified || c.suspects == (chain.Bitmap{}) {
		return certificate, false
	}
	certificate = Certificate{Slot: c.slot, LivenessReport: chain.LivenessReport{Suspects: c.suspects}}
	message := certificate.buildSignBytes(c.chainID, c.roster)
	for attempt := 0; attempt < 2 && !c.isCertified && c.includesHonest(c.signers); attempt++ {
		certificate.Signers = c.signers
		certificate.Signature, c.isCertified = c.aggregateSignatures(message)
		if !c.isCertified {
			c.removeInvalidSignatures(message)
		}
	}
	return certificate, c.isCertified
}

func (c *Collector) aggregateSignatures(message []byte) (chain.Signature, bool) {
	var signatures []chain.Signature
	for id := range c.signers.All() {
		signatures = append(signatures, c.signatures[id])
	}
	aggregate, err := c.scheme.Aggregate(signatures)
	return aggregate, err == nil && c.roster.VerifyAggregate(c.scheme, c.signers, message, aggregate)
}

func (c *Collector) removeInvalidSignatures(message []byte) {
	for id := range c.signers.Subtract(c.verified).All() {
		if c.roster.VerifySignature(c.scheme, id, message, c.signatures[id]) {
			c.verified.Set(id)
		} else {
			c.signers.Clear(id)
			delete(c.statements, id)
		}
	}
}
