package wallet

import (
	"cmp"

	"github.com/bilvana/mixledger/client"
)

// Versions up to 0.4.0 stored each retry and correction as a payment of its own. The client merges them at the next
// attempt. Until then, an unpaid row of an earlier one may have been paid or replaced by a later one.

func (s *Session) loadLaterKeys() {
	laterKeys, keysByList := make(map[string][]string), make(map[string][]string)
	for _, payment := range s.Client.ListRetainedPayments() {
		listKey := cmp.Or(payment.AmendedKey, payment.Key)
		for _, earlierKey := range keysByList[listKey] {
			laterKeys[earlierKey] = append(laterKeys[earlierKey], payment.Key)
		}
		keysByList[listKey] = append(keysByList[listKey], payment.Key)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.laterKeys = laterKeys
}

func (s *Session) getLaterKeys() map[string][]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.laterKeys
}

// findSaleRetry returns the payment that retried the sale of order, if it may have paid.
func (s *Session) findSaleRetry(order Order) (_ client.Payment, found bool) {
	for _, key := range s.getLaterKeys()[order.GetKey()] {
		if retry, err := s.Client.GetPayment(key); err == nil && order.SaleID != "" && MayHavePaid(retry) && order.HasRows(retry) {
			return retry, true
		}
	}
	return client.Payment{}, false
}
