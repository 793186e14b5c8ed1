//go:build e2e

package office_test

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// listStatementFlags returns --rows and --total for the arguments of a payout's approval that lack them, as from a
// budget that equals the file or the proposal.
func (m *machine) listStatementFlags(arguments []string) []string {
	if len(arguments) < 3 || arguments[1] != "approve" || slices.Contains(arguments, "--rows") {
		return nil
	}
	genesis, err := chain.LoadGenesis(m.cluster.GenesisPath)
	requireNoError(m.t, err)
	currency, path := amount.GetCurrency(genesis), arguments[2]
	if !filepath.IsAbs(path) {
		path = filepath.Join(m.directory, path)
	}
	var outputs []ledger.Output
	if arguments[0] == "payout" {
		list, err := payout.ReadFile(path, payout.Options{Currency: currency})
		requireNoError(m.t, err)
		outputs = list.ListOutputs()
	} else if proposal, err := office.ReadProposal(genesis, path); err == nil && proposal.IsPayoutApproval() {
		outputs = proposal.Outputs
	} else {
		return nil
	}
	var total uint64
	for _, output := range outputs {
		total += output.Amount
	}
	return []string{"--rows", fmt.Sprint(len(outputs)), "--total", currency.FormatWithCode(total)}
}
