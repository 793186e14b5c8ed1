package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/payout"
)

type payoutCommand struct {
	Check   payoutCheckCommand   `cmd:"" help:"For the author of a CSV or XLSX file: list every bad row, and print the row count and total. Works offline."`
	Approve payoutApproveCommand `cmd:"" help:"Sign a file's exact rows, if they match the row count and total that you state. Two approvers each run this. Works offline."`
	Diff    payoutDiffCommand    `cmd:"" help:"Write every row that a proposal adds, removes or changes as CSV. Works offline."`
	Run     payoutRunCommand     `cmd:"" help:"Pay an approved file. Exits 0 only if the payout is complete. Safe to repeat, from any machine."`
	Report  payoutReportCommand  `cmd:"" help:"Write each row's current state as CSV."`
}

func printJSON(value any) error {
	encoder := json.NewEncoder(standardOutput)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

type payoutCheckCommand struct {
	listFlags
	Genesis  string `env:"MIXLEDGER_GENESIS" placeholder:"FILE" help:"The network's genesis.json, which defines the currency."`
	Decimals int    `default:"2" enum:"0,1,2,3,4,5,6" help:"Decimals of the currency, if there is no genesis file."`
	JSON     bool   `help:"Print the result as JSON."`
}

func (c *payoutCheckCommand) Run() error {
	currency := amount.Currency{Decimals: c.Decimals}
	if c.Genesis != "" {
		genesis, err := chain.LoadGenesis(c.Genesis)
		if err != nil {
			return err
		}
		currency = amount.GetCurrency(genesis)
	}
	list, err := c.readList(currency)
	check := payout.NewCheck(currency, list, err)
	if !check.Valid && err == nil {
		err = fmt.Errorf("%s is refused; problems: %d, ambiguities: %d", c.File, len(check.Problems), len(check.Ambiguities))
	}
	if c.JSON {
		return errors.Join(err, printJSON(check))
	}
	if list != nil {
		fmt.Fprint(standardOutput, check)
	}
	return err
}

type payoutApproveCommand struct {
	listFlags
	Name     string            `required:"" help:"Payout name, such as 2027-w02. The ledger pays each account once per name."`
	Payer    []accountArgument `required:"" placeholder:"ACCOUNT" help:"Account that may release the rows: the office's or a field worker's. Repeatable."`
	From     *accountArgument  `placeholder:"ACCOUNT" help:"Account that funds the payout; default: the first --payer, or in a correction the same as before."`
	Proposal string            `required:"" placeholder:"FILE" help:"Proposal file. The first approver creates it and the second completes it."`
	Repeats  []string          `sep:"none" placeholder:"NAME" help:"A payout whose rows are paid again, such as last week's; this also acknowledges the payouts that it repeated. A name, or id:ID. Offline it needs --known-block. Repeatable."`
	Correct  bool              `help:"Correct the payout of this name, although it has paid some of these rows. They are not paid again."`
	Replaces string            `placeholder:"FILE" help:"For a correction without --api: the proposal of the payout's current approval."`
	statementFlags
	previousFlag
	approvalFlags
	expiryFlag
}

func (c *payoutApproveCommand) Run(ctx context.Context) error {
	if err := payout.CheckName(c.Name); err != nil {
		return err
	}
	return c.useLedger(ctx, false, func() error {
		list, statement, err := c.readStatedList(ctx)
		if err != nil {
			return err
		}
		var payers []uint32
		for _, payer := range c.Payer {
			payers = append(payers, uint32(payer))
		}
		earlier, err := c.readReplaced()
		if err != nil {
			return err
		}
		proposal, err := office.ReadProposal(c.genesis, c.Proposal)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if proposal != nil && proposal.IsObsolete() {
			return fmt.Errorf("%s: %w", c.Proposal, office.ErrObsoleteProposal)
		}
		if proposal != nil && proposal.IsPayoutApproval() { // A later refusal describes the proposal.
			if err := proposal.CheckStatement(statement); err != nil {
				return fmt.Errorf("your file differs from the one that the first approver signed in %s, where %w", c.Proposal, err)
			}
		}
		name, err := c.session.ResolveName(ctx, c.Name, earlier, proposal)
		if err != nil {
			return err
		}
		action := office.NewPayoutAction(name, payers, list)
		if earlier != nil {
			if !earlier.IsPayoutApproval() || identifier.DerivePayoutID(earlier.PayoutName) != identifier.DerivePayoutID(name) {
				return fmt.Errorf("%s is not an approval of the payout %q", c.Replaces, c.Name)
			}
			action.SetReplaced(earlier)
		}
		if proposal == nil {
			proposal, err = c.createProposal(ctx, action)
		} else {
			err = c.compareProposal(ctx, proposal, action)
		}
		if err != nil {
			return err
		}
		comparison, err := c.comparePrevious(c.genesis, action)
		if err != nil {
			return err
		}
		if comparison == nil && c.session == nil && proposal.Replaces == nil && len(proposal.Approvals) == 0 {
			printNotes([]string{"offline, the rows are compared with the previous payout only if you pass its proposal with --previous"})
		}
		return c.approveProposal(ctx, proposal, c.Proposal, comparison.ListNotes(c.currency)...)
	})
}

// readStatedList returns the file's rows if they match the approver's statement, and shows no count or total before that.
func (c *payoutApproveCommand) readStatedList(ctx context.Context) (list *payout.List, statement payout.Statement, err error) {
	if list, err = c.readValidList(c.currency); err == nil {
		err = list.Validate()
	}
	if err == nil {
		statement, err = c.readStatement(ctx, c.currency, c.Yes)
	}
	if err == nil {
		err = statement.Check(list.ListOutputs())
	}
	if err == nil {
		printUninterpreted(list)
	}
	return list, statement, err
}

func (c *payoutApproveCommand) applyFlags(action office.Action) office.Action {
	action.Account = *cmp.Or((*uint32)(c.From), &action.Account)
	action.SetRepeats(c.Repeats)
	return action
}

func (c *payoutApproveCommand) createProposal(ctx context.Context, action office.Action) (*office.Proposal, error) {
	if c.session != nil {
		if err := c.session.PrepareCorrection(ctx, &action, c.Correct); err != nil {
			return nil, err
		}
	} else if c.Correct && action.Replaces == nil {
		return nil, errors.New("--correct needs a validator or --replaces")
	}
	if err := payout.CheckNewName(action.PayoutName); err != nil && action.Replaces == nil {
		return nil, err
	}
	return c.newProposal(&c.optionalAPIFlags, c.applyFlags(action))
}

// compareProposal refuses proposal unless the second approver's command would have proposed the same.
func (c *payoutApproveCommand) compareProposal(ctx context.Context, proposal *office.Proposal, action office.Action) error {
	// An online first approver signs the ledger's rows, which include the paid rows that the file of --replaces lacks.
	switch own, signed := action.Replaces, proposal.Replaces; {
	case own == nil || signed == nil || own.Equal(signed):
	case c.session != nil:
		if err := c.session.PrepareCorrection(ctx, &action, true); err != nil {
			return err
		}
	case own.Salt == signed.Salt && own.Salt != [8]byte{}: // Both approvers passed the same proposal.
		action.Replaces = &office.ReplacedApproval{Payers: own.Payers, Outputs: signed.Outputs, Source: own.Source}
	}
	isCorrection := c.Correct || action.Replaces != nil
	if !isCorrection && c.session != nil && proposal.Replaces != nil { // Online, a correction of unpaid rows needs no flag.
		prepared := action
		if err := c.session.PrepareCorrection(ctx, &prepared, false); err != nil {
			return err
		}
		isCorrection = prepared.Replaces != nil
	}
	if replaced := proposal.Replaces; replaced != nil && action.Replaces == nil {
		action.Account = *cmp.Or(replaced.Source, &action.Account)
	}
	hasOtherBase := action.Replaces != nil && !action.Replaces.Equal(proposal.Replaces) || isCorrection != (proposal.Replaces != nil)
	if hasOtherBase || !proposal.Equal(c.applyFlags(action)) {
		return fmt.Errorf("your name, payers or rows, funding account (--from, or the first --payer), --repeats, --correct or --replaces "+
			"differ from those in %s, which holds:\n%s", c.Proposal, proposal.Describe(c.genesis))
	}
	return c.checkLimits(&c.optionalAPIFlags, proposal)
}

// readReplaced returns the proposal of --replaces, or nil without that flag.
func (c *payoutApproveCommand) readReplaced() (*office.Proposal, error) {
	if c.Replaces == "" {
		return nil, nil
	}
	return office.ReadProposal(c.genesis, c.Replaces)
}

type payoutDiffCommand struct {
	Proposal string `arg:"" help:"Proposal file from payout approve."`
	Previous string `placeholder:"FILE" help:"The proposal of another payout to compare with; default: the approval that a correction replaces."`
	outputFlag
	genesisFlag
}

func (c *payoutDiffCommand) Run() error {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	proposal, err := readPayoutProposal(c.genesis, c.Proposal)
	if err != nil {
		return err
	}
	if c.Previous != "" {
		previous, err := readPayoutProposal(c.genesis, c.Previous)
		if err != nil {
			return err
		}
		proposal.SetReplaced(previous)
	}
	return c.writeOutput(func(output io.Writer) error { return proposal.WriteRowChanges(output, c.currency) })
}

type outputFlag struct {
	Out string `placeholder:"FILE" help:"CSV or XLSX file to write; default: standard output."`
}

// AfterApply refuses an unusable file before the command does any work.
func (f *outputFlag) AfterApply() error {
	if f.Out == "" {
		return nil
	}
	return office.CheckReportPath(f.Out)
}

func (f *outputFlag) writeOutput(write func(io.Writer) error) error {
	if f.Out == "" {
		return write(standardOutput)
	}
	return office.WriteReport(f.Out, write)
}

// writeReport writes report's rows, and its subtotals to standard error.
func (f *outputFlag) writeReport(report payout.Report) error {
	fmt.Fprint(os.Stderr, report.FormatSubtotals())
	return f.writeOutput(report.WriteCSV)
}

type payoutRunCommand struct {
	listFlags
	Name         string `required:"" help:"Payout name, as approved."`
	Proposal     string `placeholder:"FILE" help:"Approved proposal, which is submitted first unless it is on the ledger already."`
	PayerKey     string `placeholder:"FILE" help:"Key of the paying account, if it is not --key."`
	RowsPerBlock int    `default:"250000" help:"Most rows to submit for one block, which also gets at most 1 MiB."`
	Report       string `placeholder:"FILE" help:"Write each row's proven outcome as CSV or XLSX."`
	JSON         bool   `help:"Print the subtotals as JSON."`
	roleFlags
	apiFlags
}

func (c *payoutRunCommand) Run(ctx context.Context) error {
	if err := (&outputFlag{c.Report}).AfterApply(); err != nil {
		return err
	}
	var report payout.Report
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) (err error) {
		run := office.PayoutRun{PayerKey: c.key, RowsPerBlock: c.RowsPerBlock}
		if c.PayerKey != "" {
			if run.PayerKey, err = readRoleKey(ctx, c.PayerKey); err != nil {
				return err
			}
		}
		if run.List, err = c.readValidList(c.currency); err != nil {
			return err
		}
		if c.Proposal != "" {
			if run.Proposal, err = office.ReadProposal(c.genesis, c.Proposal); err != nil {
				return err
			}
		}
		if run.Name, err = session.ResolveName(ctx, c.Name, run.Proposal); err != nil {
			return err
		}
		report = payout.Report{Currency: c.currency, Rows: run.List.Rows}
		report.Outcomes, err = session.RunPayout(ctx, run)
		if err != nil {
			return err
		}
		totals, err := session.CheckComplete(ctx, run.Name)
		fmt.Fprintln(os.Stderr, totals)
		printKnownBlock(session)
		return err
	})
	if report.Outcomes == nil {
		return err
	}
	if c.JSON {
		err = errors.Join(err, printJSON(report.ListSubtotals()))
	} else {
		fmt.Fprint(standardOutput, report.FormatSubtotals())
	}
	if c.Report != "" {
		err = errors.Join(err, office.WriteReport(c.Report, report.WriteCSV))
	}
	return errors.Join(report.CheckRejections(), err)
}

type payoutReportCommand struct {
	listFlags
	Name string `required:"" help:"Payout name, as approved."`
	outputFlag
	roleFlags
	apiFlags
}

func (c *payoutReportCommand) Run(ctx context.Context) error {
	return c.useOffice(ctx, &c.roleFlags, func(session *office.Office) error {
		list, err := c.readValidList(c.currency)
		if err != nil {
			return err
		}
		name, err := session.ResolveName(ctx, c.Name)
		if err != nil {
			return err
		}
		outcomes, record, err := session.ReportPayout(ctx, name, list)
		if outcomes == nil {
			return err
		}
		fmt.Fprintln(os.Stderr, session.DescribePayout(record))
		return errors.Join(err, c.writeReport(payout.Report{Currency: c.currency, Rows: list.Rows, Outcomes: outcomes}))
	})
}
