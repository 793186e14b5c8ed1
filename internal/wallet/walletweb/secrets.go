package walletweb

import (
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
)

// The browser's history can name a draft again, so neither a secret nor the effect of a right PIN is ever part of one.

// authorizationTimeout bounds the life of a secretSlot's value.
const authorizationTimeout = 10 * time.Minute

// authorization is one Yes with the right PIN. It allows one attempt to pay the reviewed draft. It outlasts its request
// only while that attempt waits on the waiting page, and no review accepts it in place of the PIN.
type authorization struct {
	form url.Values // the review's form, without its PIN
}

// secretSlots holds what the page must keep between two requests, and Back must not reach.
type secretSlots struct {
	pending secretSlot[authorization]
	// typedPhrase is a refused recovery phrase, until the form has shown it once for correction.
	typedPhrase secretSlot[string]
	// restored holds the credentials of a recovery phrase until the wallet is created.
	restored secretSlot[client.Credentials]
	// phraseView allows one view of the wallet's recovery phrase.
	phraseView secretSlot[struct{}]
}

// clearOnNavigation empties each slot unless request belongs to its pages, or is a live update of some tab. Declining a
// payment, and every change of the PIN or wrong attempt at it, thus end an authorization.
func (s *secretSlots) clearOnNavigation(request *http.Request) {
	if request.Method == http.MethodGet && request.Header.Get(liveUpdateHeader) != "" {
		return
	}
	s.pending.clearUnlessMatched(request, "GET /waiting", "POST /continue")
	s.typedPhrase.clearUnlessMatched(request, "GET /restore", "GET /pin")
	s.restored.clearUnlessMatched(request, "GET /choose", "GET /create", "POST /create")
	s.phraseView.clearUnlessMatched(request, "GET /phrase")
}

// secretSlot holds at most one value, under a random ID. The zero value is empty.
type secretSlot[T any] struct {
	mutex    sync.Mutex
	id       string
	value    T
	storedAt time.Time
}

func (s *secretSlot[T]) store(id string, value T) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.id, s.value, s.storedAt = id, value, time.Now()
}

func (s *secretSlot[T]) getLocked(id string) (value T, ok bool) {
	if id == "" || id != s.id || time.Since(s.storedAt) >= authorizationTimeout {
		return value, false
	}
	return s.value, true
}

func (s *secretSlot[T]) get(id string) (value T, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getLocked(id)
}

func (s *secretSlot[T]) isValid(id string) bool {
	_, ok := s.get(id)
	return ok
}

// take is get, and removes the value.
func (s *secretSlot[T]) take(id string) (value T, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if value, ok = s.getLocked(id); ok {
		s.id, s.value = "", *new(T)
	}
	return value, ok
}

func (s *secretSlot[T]) clearUnlessMatched(request *http.Request, patterns ...string) {
	if !slices.Contains(patterns, request.Pattern) {
		s.store("", *new(T))
	}
}
