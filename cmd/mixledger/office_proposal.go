package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
)

// optionalConnectTimeout bounds the wait of a command that also works offline.
const optionalConnectTimeout = 15 * time.Second

// defaultValidity is the default of --valid-for.
const defaultValidity = 7 * 24 * time.Hour

// maxValidityTolerance is how far the approvers' clocks may differ, which covers a wrong time zone. It applies to a
// --valid-for of defaultValidity or more, and in proportion to a shorter one.
const maxValidityTolerance = 24 * time.Hour

// optionalAPIFlags belong to a command that also works offline.
type optionalAPIFlags struct {
	roleFlags
	API []string `name:"api" env:"MIXLEDGER_API" placeholder:"HOST:PORT" help:"Validators' API addresses, for the current time, role keys and payouts."`

	// session and roles are nil while offline.
	session *office.Office
	roles   *ledger.RoleProof
	// now is the time of the latest certified block, and only while offline that of this machine.
	now time.Time
	// height is that of the same block, or 0 while offline.
	height uint64
}

type approvalFlags struct {
	optionalAPIFlags
	Timeout time.Duration `hidden:"" help:"Has no effect, since approving submits nothing."`
	Yes     bool          `help:"Sign without asking."`
}

// useLedger runs operation with the key loaded and, if a validator is reachable, with session set.
func (f *optionalAPIFlags) useLedger(ctx context.Context, needsValidator bool, operation func() error) error {
	if err := f.loadRole(ctx); err != nil {
		return err
	}
	f.now = time.Now()
	if len(f.API) == 0 && needsValidator {
		return errors.New("this command reads the ledger; pass --api or set MIXLEDGER_API")
	} else if len(f.API) == 0 {
		return operation()
	}
	connectContext := ctx
	if !needsValidator {
		var cancel context.CancelFunc
		connectContext, cancel = context.WithTimeout(ctx, optionalConnectTimeout)
		defer cancel()
	}
	client, err := api.Connect(connectContext, f.genesis, f.key, f.API, nil)
	if err == nil {
		defer client.Close()
		f.roles, err = client.GetRoles(connectContext)
	}
	switch {
	case err == nil:
		f.session = &office.Office{Client: client, Key: f.key}
		if f.now, err = f.session.GetTime(ctx); err != nil {
			return err
		}
		f.height = client.GetVerifiedHeight()
		if time.Since(f.now).Abs() > office.MaxClockDifference {
			fmt.Fprintf(os.Stderr, "Note: the latest block is of %s. This clock is wrong, or the chain has halted.\n",
				f.now.Format(time.RFC3339))
		}
	case needsValidator || errors.Is(err, api.ErrNoRole) || errors.Is(err, api.ErrFork) || errors.Is(err, api.ErrOldFormat) || ctx.Err() != nil:
		return err
	default:
		fmt.Fprintln(os.Stderr, "Note: no validator answered, so this runs offline.")
	}
	return operation()
}

// approveProposal shows proposal and ownNotes, asks for confirmation, signs it and writes it to path.
func (f *approvalFlags) approveProposal(ctx context.Context, proposal *office.Proposal, path string, ownNotes ...string) error {
	reviewer := office.Reviewer{Genesis: f.genesis, Key: office.GetPublicKey(f.key), Session: f.session, Roles: f.roles, Now: f.now}
	notes, err := reviewer.ReviewProposal(ctx, proposal, ownNotes...)
	fmt.Fprint(standardOutput, proposal.Describe(f.genesis))
	if err != nil {
		return err
	}
	for _, note := range notes {
		fmt.Fprintln(os.Stderr, "Note:", note)
	}
	if err := console.Confirm(ctx, "Approve this?", f.Yes); err != nil {
		return err
	}
	if err := proposal.Approve(f.genesis, f.key); err != nil {
		return err
	}
	if err := proposal.Write(path); err != nil {
		return err
	}
	if proposal.IsApproved() {
		fmt.Fprintf(standardOutput, "%s has both approvals and can be submitted.\n", path)
	} else {
		fmt.Fprintf(standardOutput, "%s has 1 of 2 approvals. Pass it to a second approver.\n", path)
	}
	return nil
}

type expiryFlag struct {
	ValidFor   *time.Duration `placeholder:"168h" help:"Time after which the proposal can no longer execute; a week by default, and at most a year."`
	KnownBlock string         `placeholder:"HEIGHT-CHECKSUM" help:"Without --api: the latest block whose instructions you know, as office submit or payout run printed it."`
}

func (f *expiryFlag) newProposal(role *optionalAPIFlags, action office.Action) (*office.Proposal, error) {
	validity := *cmp.Or(f.ValidFor, new(defaultValidity))
	if validity <= 0 || validity > 366*24*time.Hour {
		return nil, fmt.Errorf("--valid-for is %v, expected more than 0 and at most a year", validity)
	}
	knownHeight, err := office.ParseKnownBlock(role.genesis, f.KnownBlock)
	if err != nil {
		return nil, err
	}
	if role.session != nil && knownHeight > max(role.height, action.KnownHeight) {
		return nil, fmt.Errorf("--known-block is %d, but the latest block is %d; omit it", knownHeight, role.height)
	}
	action.KnownHeight = cmp.Or(knownHeight, action.KnownHeight, role.height)
	return office.NewProposal(role.genesis, action, role.now.Add(validity)), nil
}

// printKnownBlock prints the value of --known-block for the latest block that session has verified.
func printKnownBlock(session *office.Office) {
	fmt.Fprintf(os.Stderr, "Offline approvers who know all instructions up to now pass --known-block %s\n",
		office.FormatKnownBlock(session.Client.Genesis, session.Client.GetVerifiedHeight()))
}

// checkLimits refuses an existing proposal that could execute where the flags say that it must not.
func (f *expiryFlag) checkLimits(role *optionalAPIFlags, proposal *office.Proposal) error {
	knownHeight, err := office.ParseKnownBlock(role.genesis, f.KnownBlock)
	if err != nil {
		return err
	}
	switch isOffline := role.session == nil && len(proposal.RoleProof) == 0; {
	case knownHeight == 0 && proposal.KnownHeight != 0 && isOffline:
		return fmt.Errorf("the first approver passed the --known-block of block %d; pass it too if you know all instructions up to that block, or pass --api", proposal.KnownHeight)
	case knownHeight != 0 && knownHeight != proposal.KnownHeight:
		return fmt.Errorf("--known-block is %d, but the first approver signed block %d; pass it only if and as they did, or make a new proposal", knownHeight, proposal.KnownHeight)
	}
	// The first approver counted from the latest block if online, and otherwise from a clock.
	validity := *cmp.Or(f.ValidFor, new(defaultValidity))
	limit := validity + min(validity, defaultValidity)/(defaultValidity/maxValidityTolerance)
	lastSlot := max(role.genesis.GetSlot(role.now.Add(limit)), role.genesis.GetSlot(time.Now().Add(limit)))
	if proposal.ExpirySlot == 0 || proposal.ExpirySlot > lastSlot+1 {
		return fmt.Errorf("--valid-for is %v, but the first approver signed a later expiry; check both clocks, and pass a longer --valid-for or make a new proposal. The proposal holds:\n%s",
			validity, proposal.Describe(role.genesis))
	}
	return nil
}

type proposalFlags struct {
	approvalFlags
	expiryFlag
	Proposal string `required:"" placeholder:"FILE" help:"The proposal file to create."`
}

// proposeAction creates a proposal of the action that prepare returns, with the first approval.
func (f *proposalFlags) proposeAction(ctx context.Context, needsValidator bool, prepare func() (office.Action, error)) error {
	if _, err := os.Lstat(f.Proposal); err == nil {
		return fmt.Errorf("%s exists; approve or submit it, or choose another file for a new proposal", f.Proposal)
	}
	return f.useLedger(ctx, needsValidator, func() error {
		action, err := prepare()
		if err != nil {
			return err
		}
		proposal, err := f.newProposal(&f.optionalAPIFlags, action)
		if err != nil {
			return err
		}
		return f.approveProposal(ctx, proposal, f.Proposal)
	})
}

type officeApproveCommand struct {
	Proposal string `arg:"" help:"Proposal file."`
	statementFlags
	previousFlag
	approvalFlags
}

func (c *officeApproveCommand) Run(ctx context.Context) error {
	return c.useLedger(ctx, false, func() error {
		proposal, err := office.ReadProposal(c.genesis, c.Proposal)
		if err != nil {
			return err
		}
		if proposal.IsObsolete() {
			fmt.Fprint(standardOutput, proposal.Describe(c.genesis))
			return office.ErrObsoleteProposal
		}
		if !proposal.IsPayoutApproval() {
			if c.Rows+c.Total+c.Previous != "" {
				return fmt.Errorf("--rows, --total and --previous are for a payout, but %s proposes %q", c.Proposal, proposal.Kind)
			}
			return c.approveProposal(ctx, proposal, c.Proposal)
		}
		statement, err := c.readStatement(ctx, c.currency, c.Yes)
		if err != nil {
			return err
		}
		comparison, err := c.comparePrevious(c.genesis, proposal.Action)
		if err = cmp.Or(proposal.CheckStatement(statement), err); err != nil {
			return err
		}
		return c.approveProposal(ctx, proposal, c.Proposal, comparison.ListNotes(c.currency)...)
	})
}
