package wallet

import "github.com/bilvana/mixledger/client"

// ImportRosters verifies and stores published roster changes. The next session uses them.
func (w *Wallet) ImportRosters(code string) error {
	return client.ImportRosters(w.network, w.store, code)
}
