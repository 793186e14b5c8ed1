package reconcile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// TestReleasedPayoutsAndProposalsOpen reads what the released executables wrote; test/fixtures/README.md has the values.
func TestReleasedPayoutsAndProposalsOpen(t *testing.T) {
	for release, source := range map[string]string{"8338c1c": "#1", "f4269c2": "#1", "518807f": "payout", "406d9f0": "payout", "05a2f72c": "payout"} {
		fixture, directory := filepath.Join("../../../test/fixtures", release), t.TempDir()
		genesis, err := chain.LoadGenesis(filepath.Join(fixture, "validator/genesis.json"))
		requireNoError(t, errors.Join(err, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "office")))))
		proposals, err := filepath.Glob(filepath.Join(directory, "*.proposal"))
		if err != nil || len(proposals) == 0 {
			t.Fatalf("found the proposals %q, %v; expected some", proposals, err)
		}
		for _, path := range proposals {
			_, err := office.ReadProposal(genesis, path)
			requireNoError(t, err)
		}
		requireNoError(t, UseArchive(t.Context(), genesis, filepath.Join(directory, "chain.export"), func(a *Archive) error {
			var text bytes.Buffer
			period := Period{FirstHeight: 1, LastHeight: a.Last.Header.Height}
			_, supplyError := a.ComputeSupply(period)
			account, accountError := a.BuildAccountTable(1, period)
			report, reportError := a.BuildPayoutReport("open", new(payout.List), period.LastHeight)
			requireNoError(t, errors.Join(supplyError, accountError, reportError, account.Write(&text), report.WriteCSV(&text)))
			requireOnce(t, text.String(), ",payout,"+source+",#3,50.00,confirmed,", "\n,#3,50.00,,paid,", "\n,#2,20.00,,payable,")

			protocol, id := &chain.Protocol{Format: chain.Format3}, identifier.DerivePayoutID("open")
			editor, paid := a.Last.State.GetSystem().NewEditor(protocol, 1, 0), ledger.Output{Recipient: 3, Amount: 5000}
			outcomes := [...]ledger.Outcome{
				editor.CheckPayoutRow(id, 1, paid), editor.CheckPayoutRow(id, 1, ledger.Output{Recipient: 2, Amount: 2000}),
			}
			if expected := [...]ledger.Outcome{ledger.OutcomeAlreadyPaid, ledger.OutcomeConfirmed}; outcomes != expected {
				t.Errorf("%s: in format 3 the rows have the outcomes %q, expected %q", release, outcomes, expected)
			}
			// A payout of format 3 holds its own money, so its payer's plain payments are not compared with it.
			if outcome := editor.CheckPlainRow(1, paid, 1); (outcome == ledger.OutcomeNeedsPayout) != (genesis.Format < chain.Format3) {
				t.Errorf("%s: in format 3 the paid row has the outcome %q without its payout", release, outcome)
			}
			return nil
		}))
	}
}
