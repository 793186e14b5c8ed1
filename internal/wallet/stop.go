package wallet

import (
	"slices"

	"github.com/bilvana/mixledger/client"
)

// actionsAfterFork report the fork with the state that they return, or save the evidence. Any other could state an
// outcome that no longer holds.
var actionsAfterFork = []Action{ActionGetOverview, ActionGetSnapshot, ActionFormatStatus, ActionExportReceipts}

// getStopError returns why the client sends and learns nothing more, or nil.
func getStopError(health client.Health) error {
	switch {
	case health.IsForked:
		return client.ErrFork
	case health.IsReplaced:
		return client.ErrReplaced
	case health.HasStorageFailure:
		return client.ErrStorage
	}
	return nil
}

// DescribeStop says why the wallet has stopped and what to do, or nothing.
func (s Snapshot) DescribeStop() string {
	if err := getStopError(s.Health); err != nil {
		return s.translate("hint." + string(GetErrorKind(err)))
	}
	return ""
}

// SignTakeoverCode is that of the client, but returns an error in place of no code.
func (s *Session) SignTakeoverCode() (string, error) {
	code, err := s.Client.SignTakeoverCode()
	if err == nil && code == "" {
		err = NewError(KindInvalidArgument, "error.no_takeover")
	}
	return code, err
}

// checkFork returns client.ErrFork if the wallet has met a fork and must refuse action.
func (s *Session) checkFork(action Action) error {
	if !slices.Contains(actionsAfterFork, action) && s.Client.GetHealth().IsForked {
		return client.ErrFork
	}
	return nil
}
