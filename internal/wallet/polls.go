package wallet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/wallet/locale"
)

const (
	// meanPollInterval is that of the queries of ModeBackground. Each tick draws anew, so their times show neither when
	// the wallet started nor when it last polled.
	meanPollInterval = 5 * time.Minute
	pollTickInterval = 10 * time.Second
)

// StartPoll asks for the balance and the incoming payments without the user's request. It does nothing while a payment
// or a query waits to be sent: the client may delay that to hide a reconnection, and a query names the account too.
func (s *Session) StartPoll() error {
	if s.IsOffline || (Snapshot{Health: s.Client.GetHealth()}).DescribeStop() != "" || s.Client.GetBalance().QueryDelayed ||
		slices.ContainsFunc(s.Client.ListPayments(), isInProgress) {
		return nil
	}
	return s.Client.RequestIncoming()
}

// countCredits returns a number that grows with each incoming payment that the wallet reads, and whether the last
// one is known to have followed the enrolment of this phone.
func (s *Session) countCredits() (count uint64, followsEnrolment bool) {
	for _, incoming := range s.Client.ListIncoming() {
		if !incoming.IsDebit() {
			return incoming.Index + 1, s.enrolledAt != 0 && incoming.Time.Unix() >= s.enrolledAt
		}
	}
	return 0, false
}

// runBackgroundPolls does the work of ModeBackground, whenever that is the mode, until ctx is done. notify may be nil.
func (s *Session) runBackgroundPolls(ctx context.Context, notify func(message string)) {
	ticker := time.NewTicker(pollTickInterval)
	defer ticker.Stop()
	// The first reading can find the payments to an earlier phone.
	hasReading := !s.Client.GetBalance().IncomingTime.IsZero()
	creditCount, _ := s.countCredits()
	for !s.IsOffline {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isEnabled, previousCount := s.Settings.GetMode() == ModeBackground, creditCount
		isRead := !s.Client.GetBalance().IncomingTime.IsZero()
		var followsEnrolment bool
		creditCount, followsEnrolment = s.countCredits()
		if isEnabled && (hasReading || followsEnrolment) && creditCount > previousCount && notify != nil {
			notify(locale.Select(s.Settings.GetLanguage()).Format("notification.money_arrived"))
		}
		hasReading = isRead
		if isEnabled && s.Client.GetHealth().Ready && rand.N(meanPollInterval) < pollTickInterval {
			_ = s.StartPoll() // An error stops the wallet, which its page then says.
		}
	}
}
