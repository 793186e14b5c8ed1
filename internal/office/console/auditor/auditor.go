// Package auditor serves the audit reports on an auditor's own computer. They come from that computer's verified copy of
// the chain, so they do not depend on the console, which in turn needs no key that reads every payment.
package auditor

import (
	"context"
	"crypto/ed25519"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

const maxShownRows = 200

//go:embed templates
var templates embed.FS

// Config holds the arguments of NewServer.
type Config struct {
	Genesis      *chain.Genesis
	APIAddresses []string
	// Dial is nil except in tests.
	Dial api.DialFunc
	Key  ed25519.PrivateKey
	// ChainPath is the chain file to create or extend.
	ChainPath string
}

// NewServer returns the auditor's page.
func NewServer(config Config) page.Local {
	routes, renderer := http.NewServeMux(), page.NewRenderer(templates, amount.GetCurrency(config.Genesis), nil)
	local := page.NewLocal(routes)
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		data, status := page.Data{"Title": "Audit reports", "Root": local.Root, "Form": request.URL.Query()}, http.StatusOK
		isSent, err := config.handleForm(writer, request, data)
		if err != nil {
			data["Error"], status = err, http.StatusUnprocessableEntity
		} else if isSent {
			return
		}
		renderer.Render(writer, status, "reports", data)
	})
	return local
}

// handleForm extends the chain file, or adds the chosen report to data, or sends that report as a download.
func (c Config) handleForm(writer http.ResponseWriter, request *http.Request, data page.Data) (isSent bool, err error) {
	if request.Method == http.MethodPost {
		data["Message"], err = c.exportChain(request.Context())
		return false, err
	}
	name := request.FormValue("report")
	if name == "" {
		return false, nil
	}
	var table reconcile.Table
	err = reconcile.UseArchive(request.Context(), c.Genesis, c.ChainPath, func(archive *reconcile.Archive) error {
		period, err := findPeriod(archive, request.FormValue("from"), request.FormValue("to"))
		if err == nil {
			table, err = buildTable(archive, period, name, request.FormValue("account"))
		}
		data["Period"], data["EndTime"] = period, archive.Last.GetTime().Unix()
		return err
	})
	if err != nil {
		return false, err
	} else if request.FormValue("format") != "" {
		return true, page.SendTable(writer, request, name, table.Write)
	}
	var rows [][]string
	for row := range table.Rows {
		if data["IsTruncated"] = len(rows) == maxShownRows; len(rows) == maxShownRows {
			break
		}
		rows = append(rows, row)
	}
	data["Header"], data["Rows"] = table.Header, rows
	return false, nil
}

func (c Config) exportChain(ctx context.Context) (message string, _ error) {
	client, err := api.Connect(ctx, c.Genesis, c.Key, c.APIAddresses, c.Dial)
	if err != nil {
		return "", err
	}
	defer client.Close()
	waitError := client.WaitForCurrentBlock(ctx)
	last, err := reconcile.ExportChain(ctx, client, c.ChainPath, func(uint64, uint64) {})
	if err != nil {
		return "", err
	} else if waitError != nil {
		err = fmt.Errorf("later blocks may exist, since %w", waitError)
	}
	return fmt.Sprintf("This computer has verified %d blocks, up to %s.", last.Header.Height, last.GetTime().Format(time.RFC3339)), err
}

// findPeriod returns the blocks from the UTC day firstDay to lastDay. Either may be empty.
func findPeriod(archive *reconcile.Archive, firstDay, lastDay string) (reconcile.Period, error) {
	var bounds reconcile.Bounds
	var startError, endError error
	if firstDay != "" {
		bounds.Start, startError = time.Parse(time.DateOnly, firstDay)
	}
	if lastDay != "" {
		bounds.End, endError = time.Parse(time.DateOnly, lastDay)
		bounds.End = bounds.End.AddDate(0, 0, 1)
	}
	if err := errors.Join(startError, endError); err != nil {
		return reconcile.Period{}, err
	}
	return archive.FindPeriod(bounds)
}

func buildTable(archive *reconcile.Archive, period reconcile.Period, name, accountText string) (reconcile.Table, error) {
	switch name {
	case "supply":
		return archive.BuildSupplyTable(period)
	case "payouts":
		return archive.BuildPayoutTable(period)
	case "balances":
		return archive.BuildBalanceTable(period)
	case "account":
		account, err := identifier.ParseAccount(accountText)
		if err != nil {
			return reconcile.Table{}, err
		}
		return archive.BuildAccountTable(account, period)
	}
	return reconcile.Table{}, fmt.Errorf("the report is %q, expected supply, payouts, balances or account", name)
}
