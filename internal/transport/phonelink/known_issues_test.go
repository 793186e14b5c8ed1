package phonelink

import (
	"fmt"
	"math"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// A transition is verified only after its last chunk, although the first chunk of zeros holds no valid block proof.
func TestKnownIssueFalseTransitionIsDownloadedCompletely(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.server.config.ReadTransition = func(uint32) []byte { return make([]byte, math.MaxUint16) }
		lookup, transferredBytes := NewLookup(0), 0
		var transition []byte
		for isFinished := false; !isFinished; {
			query := lookup.BuildRequest()
			responses := f.exchange(phoneAddress, query)
			if len(responses) != 1 || !lookup.MatchesResponse(responses[0]) {
				f.t.Fatalf("the request has %d responses, expected one that matches", len(responses))
			}
			transferredBytes += len(query) + len(responses[0])
			if transition, isFinished = lookup.AddResponse(responses[0]); len(transition) > math.MaxUint16 {
				f.t.Fatalf("the download has %d bytes, expected at most %d", len(transition), math.MaxUint16)
			}
		}
		var violation error
		if len(transition) == math.MaxUint16 {
			violation = fmt.Errorf("a transition of zeros is downloaded completely, which transfers %d bytes", transferredBytes)
		}
		knownissue.ExpectFailure(f.t, violation)
	})
}
