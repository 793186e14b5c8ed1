package wallet

import (
	"slices"

	"github.com/bilvana/mixledger/client"
)

// convertSalesV1 removes the sales of release 0.2.0 whose code that release has pruned. They would look open.
func (s *Session) convertSalesV1() error {
	hasDigest := func(record saleRecord) bool { return record.CodeDigestV1 != "" }
	if !slices.ContainsFunc(s.getState().Sales, hasDigest) {
		return nil
	}
	carried := s.Client.ListCarried()
	return s.updateState(func(state *localState) {
		var kept []saleRecord
		for _, record := range state.Sales {
			hasCode := slices.ContainsFunc(carried, func(code client.Carried) bool { return code.SaleID == record.ID })
			if hasCode || !hasDigest(record) {
				record.CodeDigestV1 = ""
				kept = append(kept, record)
			}
		}
		state.Sales = kept
	})
}
