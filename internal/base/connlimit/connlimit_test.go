package connlimit

import (
	"net"
	"net/http"
	"slices"
	"testing"
)

type recordingConn struct {
	net.Conn
	name   string
	closed *[]string
}

func (c recordingConn) Close() error {
	*c.closed = append(*c.closed, c.name)
	return nil
}

func TestIdleConnectionsAreEvictedBeforeActiveOnes(t *testing.T) {
	var closed []string
	hook := NewHook(3)
	setStates := func(name string, states ...http.ConnState) {
		for _, state := range states {
			hook(recordingConn{name: name, closed: &closed}, state)
		}
	}
	setStates("active", http.StateNew, http.StateActive)
	setStates("finished", http.StateNew, http.StateActive, http.StateClosed)
	setStates("idle", http.StateNew, http.StateActive, http.StateIdle)
	setStates("silent", http.StateNew)
	setStates("second", http.StateNew, http.StateActive)
	setStates("idle", http.StateActive, http.StateClosed)
	setStates("third", http.StateNew, http.StateActive)
	setStates("fourth", http.StateNew)
	if expected := []string{"idle", "silent", "active"}; !slices.Equal(closed, expected) {
		t.Fatalf("closed %q, expected %q", closed, expected)
	}
}
