package route

import (
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

// MaxFreshExits is the number of payload packets in a row that draw a fresh exit although none has been answered.
const MaxFreshExits = 3

// HaltSlots is the number of slots without a block after which the chain counts as halted.
const HaltSlots = 3

// ExitSelector selects the exits of a phone's payload packets, real and cover alike. The zero value is ready.
//
// An entry that withholds replies makes a payment be resent dozens of times, and fresh exits would soon include one that
// colludes with it. So after MaxFreshExits unanswered packets the exit is pinned. It is replaced only on evidence that it
// is at fault: a reply to cover through another exit. That cover is a probe, or an exit test, which takes the place of a
// random half of the other packets. The entry can recognise neither, so each reply that it releases ends the payment
// with probability 1/2 or more, and the number of exits that see it does not depend on how many replies are withheld.
type ExitSelector struct {
	// exit is that of the latest packet that was no exit test, if hasExit.
	exit            chain.ValidatorID
	hasExit         bool
	unansweredCount int
	hasCoverReply   bool
}

// IsPinned reports whether the next packet keeps the exit of the previous one, or is an exit test.
func (s *ExitSelector) IsPinned() bool { return s.unansweredCount >= MaxFreshExits && !s.hasCoverReply }

// BeginPacket precedes each payload packet, and reports whether it is an exit test, which is cover on a fresh route. That
// needs mayTestExit.
func (s *ExitSelector) BeginPacket(mayTestExit bool, random *rand.Rand) (isExitTest bool) {
	if !s.IsPinned() {
		s.hasExit, s.hasCoverReply = false, false
	} else if mayTestExit && random.IntN(2) == 0 {
		return true
	}
	s.unansweredCount++
	return false
}

// SelectExit returns the exit of a packet that is no exit test.
func (s *ExitSelector) SelectExit(view *chain.View, random *rand.Rand) chain.ValidatorID {
	if mixes := view.ListMixes(); !s.hasExit || !mixes.Has(s.exit) || !slices.Contains(view.Roster.Layer(chain.LayerExit), s.exit) {
		s.exit, s.hasExit = view.DrawMix(chain.LayerExit, random), true
	}
	return s.exit
}

// SelectPath returns the middle and the exit of a packet from entry. The pair is uniform among those without a cut link, or
// among all if those are under half, so no cuts make a path over twice as likely. The directory keeps half of the paths, but
// view can lack further mixes, and a kept exit could drop packets until only its accomplices have a link to it.
//
// An exit that is kept stays while any middle has a link to it, so faulty ones cannot replace it.
func (s *ExitSelector) SelectPath(view *chain.View, entry chain.ValidatorID, random *rand.Rand) (middle, exit chain.ValidatorID) {
	if view.CutLinks == "" {
		return view.DrawMix(chain.LayerMiddle, random), s.SelectExit(view, random)
	}
	mixes, middles := view.ListMixes(), view.ListLinkedMiddles(entry)
	exits := mixes.Intersect(view.Roster.GetLayerSet(chain.LayerExit))
	isKept := s.hasExit && new(view.ListLinkedExits(mixes.Intersect(view.Roster.GetLayerSet(chain.LayerMiddle)))).Has(s.exit)
	if isKept {
		exits = chain.Bitmap{}
		exits.Set(s.exit)
	}
	if !view.HasHalfOfPaths(middles, exits) {
		return view.DrawMix(chain.LayerMiddle, random), s.SelectExit(view, random)
	}
	// To keep a fresh exit and draw only the middle again would let an exit that cuts most of its links select the middle.
	for {
		s.hasExit = isKept
		middle, exit = view.DrawMix(chain.LayerMiddle, random), s.SelectExit(view, random)
		if cutPeers := view.CutLinks.ListCutPeers(middle); middles.Has(middle) && !cutPeers.Has(exit) {
			return middle, exit
		}
	}
}

// DiscardExit makes SelectExit draw again.
func (s *ExitSelector) DiscardExit() { s.hasExit = false }

// RecordReply notes a reply whose slot's header has arrived too. isAlwaysCover is set for a probe or a check.
func (s *ExitSelector) RecordReply(isAlwaysCover bool) {
	if isAlwaysCover {
		s.hasCoverReply = true
	} else {
		s.unansweredCount = 0
	}
}
