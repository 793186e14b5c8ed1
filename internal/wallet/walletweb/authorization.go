package walletweb

import (
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	authorizationTimeout = 10 * time.Minute

	waitingPattern  = "GET /waiting"
	continuePattern = "POST /continue"
)

// authorization is one Yes with the right PIN. It allows one attempt to pay the reviewed draft. It outlasts its request
// only while that attempt waits on the waiting page, and no review accepts it in place of the PIN.
type authorization struct {
	form      url.Values // the review's form, without its PIN
	grantedAt time.Time
}

// pendingAuthorization holds the authorization of the waiting page. It is not part of a draft, because the browser's
// history can name a draft again.
type pendingAuthorization struct {
	mutex   sync.Mutex
	draftID string
	granted authorization
}

func (p *pendingAuthorization) store(draftID string, granted authorization) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.draftID, p.granted = draftID, granted
}

func (p *pendingAuthorization) isValidLocked(draftID string) bool {
	return draftID != "" && draftID == p.draftID && time.Since(p.granted.grantedAt) < authorizationTimeout
}

func (p *pendingAuthorization) isValid(draftID string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isValidLocked(draftID)
}

// take removes and returns the authorization of draftID.
func (p *pendingAuthorization) take(draftID string) (granted authorization, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isValidLocked(draftID) {
		return authorization{}, false
	}
	p.draftID = ""
	return p.granted, true
}

// revokeOnNavigation ends the authorization if request opens another page or posts another form. That includes
// declining the payment, and every change of the PIN or wrong attempt at it.
func (p *pendingAuthorization) revokeOnNavigation(request *http.Request) {
	isLiveUpdate := request.Method == http.MethodGet && request.Header.Get(liveUpdateHeader) != ""
	if !isLiveUpdate && request.Pattern != waitingPattern && request.Pattern != continuePattern {
		p.store("", authorization{})
	}
}
