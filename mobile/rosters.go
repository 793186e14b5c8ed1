package mobile

// ImportRosters stores the office's published roster changes, which a wallet needs if no validator that it knows
// remains. A started wallet uses them after Stop and Start.
func (w *Wallet) ImportRosters(code string) error {
	return exportError(w.callLocked(func() error { return w.unlocked.ImportRosters(code) }))
}
