package route

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// MaxGuardFailures is the number of failed queries after which a guard is suspected.
const MaxGuardFailures = 3

// GuardSelector selects the exit of a wallet's own queries, which name its account (journal/guard-exit.md).
//
// The guard is the first usable exit in an order that follows from Key, so every device of the account has the same one.
// An entry must not move a query along that order. So a query fails only if its exit's reply says that it was relayed.
// For an answer in two parts that is not enough, since the entry can withhold one of them. A suspected guard is then
// skipped only after replies to cover, and the caller sends as much cover as queries, as for a pinned exit of ExitSelector.
// Queries have increasing numbers.
type GuardSelector struct {
	// Key is a secret of the account.
	Key [32]byte

	skipped []chain.Key
	// order holds the exits of orderRoster, by rank.
	order       []chain.ValidatorID
	orderRoster *chain.Roster
	// lastGuard is the link key of the latest result of SelectGuard.
	lastGuard chain.Key
	// failureCount queries have failed since the last progress or skip. Those up to lastNumber no longer count.
	failureCount int
	lastNumber   uint64
	// coverReplyCount counts the replies to cover since the guard is suspected.
	coverReplyCount int
	// hasPart is set from RecordPart until the query has progressed, and hasInvalidAnswer until the guard has changed too.
	hasPart, hasInvalidAnswer bool
}

// SelectGuard returns the guard for the query with number. It prefers a live exit that is not skipped, and starts the
// order again if there is none.
func (s *GuardSelector) SelectGuard(view *chain.View, number uint64) chain.ValidatorID {
	if s.IsSuspected() && s.coverReplyCount >= s.countCoverReplies() {
		s.Skip(s.lastGuard)
		s.resetFailures(number - 1)
	}
	guard := s.findGuard(view)
	if linkKey := view.Roster.Members[guard].LinkKey; linkKey != s.lastGuard {
		s.lastGuard = linkKey
		s.resetFailures(number - 1) // The failures were another exit's.
	}
	return guard
}

func (s *GuardSelector) findGuard(view *chain.View) chain.ValidatorID {
	order, mixes := s.listOrder(view.Roster), view.ListMixes()
	if view.CutLinks != "" { // One link suffices, or faulty middles could select the guard.
		mixes = cmp.Or(view.ListLinkedExits(mixes.Intersect(view.Roster.GetLayerSet(chain.LayerMiddle))), mixes)
	}
	hasMix := slices.ContainsFunc(order, mixes.Has)
	for _, id := range order {
		if (mixes.Has(id) || !hasMix) && !slices.Contains(s.skipped, view.Roster.Members[id].LinkKey) {
			return id
		}
	}
	s.skipped = nil
	return s.findGuard(view)
}

// GetFirstGuard returns the guard while all exits are live and none is skipped.
func (s *GuardSelector) GetFirstGuard(roster *chain.Roster) chain.ValidatorID {
	order, regular := s.listOrder(roster), roster.ListRegularMixes(chain.LayerExit)
	return order[slices.IndexFunc(order, func(id chain.ValidatorID) bool { return slices.Contains(regular, id) })]
}

func (s *GuardSelector) listOrder(roster *chain.Roster) []chain.ValidatorID {
	if roster != s.orderRoster {
		s.order, s.orderRoster = slices.Clone(roster.Layer(chain.LayerExit)), roster
		ranks := make(map[chain.ValidatorID][]byte, len(s.order))
		for _, id := range s.order {
			ranks[id] = s.computeRank(roster.Members[id].LinkKey)
		}
		slices.SortFunc(s.order, func(a, b chain.ValidatorID) int { return bytes.Compare(ranks[a], ranks[b]) })
	}
	return s.order
}

func (s *GuardSelector) computeRank(linkKey chain.Key) []byte {
	hash := hmac.New(sha256.New, s.Key[:])
	hash.Write(linkKey[:])
	return hash.Sum(nil)
}

// IsSuspected reports whether the guard will be skipped after enough replies to cover.
func (s *GuardSelector) IsSuspected() bool {
	return s.failureCount >= MaxGuardFailures+min(s.countCoverReplies(), 1)
}

// countCoverReplies returns the number of replies to cover after which a suspected guard is skipped.
func (s *GuardSelector) countCoverReplies() int {
	if s.hasPart && !s.hasInvalidAnswer {
		return 4
	}
	return 0
}

// RecordPart notes an unverified part of an answer that has two. Such an answer needs two replies, so the guard gets more time:
// one lost reply does not make it suspected, and an entry that withholds replies moves the query little further than for one reply.
// An answer that does not verify ends that.
func (s *GuardSelector) RecordPart(isValid bool) {
	s.hasPart, s.hasInvalidAnswer = s.hasPart || isValid, s.hasInvalidAnswer || !isValid
}

// RecordFailure notes that the query with number could have had its answer. RecordProgress revokes that.
func (s *GuardSelector) RecordFailure(number uint64) {
	if number > s.lastNumber {
		s.failureCount, s.lastNumber = s.failureCount+1, number
	}
}

// RecordProgress notes a verified answer to the request with number, after which the wallet has another query or none.
func (s *GuardSelector) RecordProgress(number uint64) {
	s.resetFailures(number)
	s.hasPart = false
}

func (s *GuardSelector) resetFailures(number uint64) {
	s.failureCount, s.lastNumber, s.coverReplyCount, s.hasInvalidAnswer = 0, max(s.lastNumber, number), 0, false
}

// RecordCoverReply notes a reply to cover whose slot's header has arrived too.
func (s *GuardSelector) RecordCoverReply() {
	if s.IsSuspected() {
		s.coverReplyCount++
	}
}

// Skip makes SelectGuard pass over the exit with linkKey until Reset.
func (s *GuardSelector) Skip(linkKey chain.Key) { s.skipped = append(s.skipped, linkKey) }

// Reset ends all skips. The wallet has no query at the request with number.
func (s *GuardSelector) Reset(number uint64) {
	s.skipped = nil
	s.RecordProgress(number)
}
