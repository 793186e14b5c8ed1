package wallet

import (
	"slices"

	"github.com/bilvana/mixledger/client"
)

// actionsAfterFork report the fork with the state that they return, or save the evidence. Any other could state an
// outcome that no longer holds.
var actionsAfterFork = []Action{ActionGetOverview, ActionGetSnapshot, ActionFormatStatus, ActionExportReceipts}

// checkFork returns client.ErrFork if the wallet has met a fork and must refuse action.
func (s *Session) checkFork(action Action) error {
	if !slices.Contains(actionsAfterFork, action) && s.Client.GetHealth().IsForked {
		return client.ErrFork
	}
	return nil
}
