package wallet

import (
	"slices"

	"github.com/bilvana/mixledger/client"
)

// computeUnlisted returns the part of the balance that the snapshot's lists do not account for: entries that have left
// the history or are not read yet, and the payments of an earlier phone.
func (s Snapshot) computeUnlisted() int64 {
	unlisted := int64(s.Balance.Amount)
	for _, incoming := range s.Incoming {
		if incoming.IsDebit() {
			unlisted += int64(incoming.Amount)
		} else {
			unlisted -= int64(incoming.Amount)
		}
	}
	for _, payment := range s.Payments {
		if len(payment.PayoutID) == 0 {
			tally := tallyRows(payment.Rows)
			unlisted += int64(tally.paidTotal + tally.droppedTotal)
		}
	}
	return unlisted
}

// FormatUnlisted returns the signed amount that makes the lists of a full snapshot add up to its balance, or nothing
// if they do, or if it is unknown whether a listed payout has debited the account.
func (s Snapshot) FormatUnlisted() string {
	isPayout := func(payment client.Payment) bool { return len(payment.PayoutID) > 0 }
	hasPayout := slices.ContainsFunc(s.Payments, isPayout)
	switch unlisted := s.computeUnlisted(); {
	case !s.Balance.Known || unlisted == 0 || s.MayHaveUnfundedPayouts && hasPayout:
		return ""
	case unlisted < 0:
		return s.formatSignedAmount("-", uint64(-unlisted))
	default:
		return s.FormatCredit(uint64(unlisted))
	}
}

// DescribeIncoming names the origin of an entry of Incoming.
func (s Snapshot) DescribeIncoming(incoming client.IncomingPayment) string {
	return s.translate("incoming."+string(incoming.Kind), s.FormatSender(incoming.Sender))
}

// SignQueryCode returns the query that starts a balance query through another phone. A page of history that the wallet
// waits for comes first. ScanResult.NextQuery continues it.
func (s *Session) SignQueryCode() (string, error) {
	s.Client.RequestIncomingByCode()
	if code, err := s.Client.SignHistoryCode(); code != "" || err != nil {
		return code, err
	}
	return s.Client.SignBalanceCode()
}
