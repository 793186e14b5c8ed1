package web

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// maxClaimCount bounds a settlement, each row of which is a transaction and a line on the approvers' screens.
const maxClaimCount = 5000

func (c *call) showSettlements() error { return c.renderSettlements(page.Data{}) }

func (c *call) renderSettlements(data page.Data) error {
	return c.view(func(tx *records.Tx) (err error) {
		if data["Settlements"], err = tx.ListSettlements(maxListedRows); err != nil {
			return err
		}
		if data["Redemptions"], err = tx.ListUnknownRedemptions(maxListedRows); err != nil {
			return err
		}
		data["Title"] = "Settlements"
		return c.render("settlements", data)
	})
}

// claimSource describes the cell of a claim's reference.
type claimSource struct {
	rowNumber int
	// storedNumber is set if the cell shows another text. Release 0.5.0 took it for the reference.
	storedNumber string
}

// readClaims returns the rows of a settlement file by account, and the source of each account's row.
func readClaims(contents []byte, options payout.Options) (claims []records.Claim, sources map[uint32]claimSource, _ error) {
	storedNumbers := make(map[int]string)
	options.OnFormattedReference = func(rowNumber int, number string) { storedNumbers[rowNumber] = number }
	// The payout reader returns one text column at a time.
	var columns [3][]payout.Row
	for index, name := range []string{cmp.Or(options.ReferenceColumn, "reference"), "name", "bank account"} {
		options.ReferenceColumn, options.IsTextReference = name, name == "bank account"
		list, err := payout.ReadList(contents, options)
		if options.OnFormattedReference = nil; err != nil {
			return nil, nil, err
		}
		if column := list.Source.Reference; column.Hidden {
			return nil, nil, fmt.Errorf("the file has a %s; show it, or delete it", column)
		}
		for _, row := range list.Rows {
			if row.Reference == "" {
				list.Problems = append(list.Problems, payout.Problem{Row: row.Number, Message: "the " + name + " is empty"})
			} else if err := office.CheckBankAccount(row.Reference); options.IsTextReference && err != nil {
				list.Problems = append(list.Problems, payout.Problem{Row: row.Number, Message: err.Error()})
			}
		}
		if columns[index] = list.Rows; len(list.Problems) > 0 {
			return nil, nil, list.ValidateRows()
		}
	}
	if len(columns[0]) > maxClaimCount {
		return nil, nil, fmt.Errorf("the file has %d rows, expected at most %d; split it", len(columns[0]), maxClaimCount)
	}
	sources = make(map[uint32]claimSource)
	for index, row := range columns[0] {
		sources[row.Recipient] = claimSource{row.Number, storedNumbers[row.Number]}
		payee := office.Payee{Reference: row.Reference, Name: columns[1][index].Reference, BankAccount: columns[2][index].Reference}
		claims = append(claims, records.Claim{Output: row.Output, Payee: payee})
	}
	slices.SortFunc(claims, func(a, b records.Claim) int { return cmp.Compare(a.Recipient, b.Recipient) })
	return claims, sources, nil
}

// compareClaims refuses a shop's reference that an earlier settlement has, and sets the Warning of a new bank account,
// or of an account that may not be a shop's.
func compareClaims(tx *records.Tx, claims []records.Claim, sources map[uint32]claimSource) error {
	var repeats payout.List
	funds, err := tx.GetOffice()
	if err != nil {
		return err
	}
	for index := range claims {
		claim := &claims[index]
		earlier, err := tx.ListEarlierClaims(claim.Recipient)
		if err != nil {
			return err
		}
		// A claim that is not redeemed can be withdrawn before any approver has seen its bank account.
		if paidIndex := slices.IndexFunc(earlier, func(other records.EarlierClaim) bool { return other.IsRedeemed }); paidIndex < 0 {
			claim.Warning = "first settlement, to bank account " + claim.BankAccount
		} else if earlier[paidIndex].BankAccount != claim.BankAccount {
			claim.Warning = fmt.Sprintf("the bank account changes from %s to %s", earlier[paidIndex].BankAccount, claim.BankAccount)
		}
		household, err := tx.FindHousehold(claim.Recipient)
		if err != nil && !errors.Is(err, records.ErrNotFound) {
			return err
		}
		switch {
		case funds.Account != nil && *funds.Account == claim.Recipient:
			claim.Warning = strings.TrimSuffix("this is the office's own account; "+claim.Warning, "; ")
		case household.FrozenBy != 0:
			claim.Warning = strings.TrimSuffix(fmt.Sprintf("the account is frozen by the %v; %s", household.FrozenBy, claim.Warning), "; ")
		case household.ID != 0 && claim.Warning != "":
			claim.Warning += "; the account is enrolled as " + formatHousehold(household)
		}
		reference, source := office.NormalizeClaimReference(claim.Reference), sources[claim.Recipient]
		for _, other := range earlier {
			if office.NormalizeClaimReference(other.Reference) == reference || other.Reference == source.storedNumber {
				repeats.Problems = append(repeats.Problems, payout.Problem{
					Row: source.rowNumber, Message: fmt.Sprintf("the settlement %q has this shop's reference %s already", other.SettlementName, claim.Reference),
				})
			}
		}
	}
	return repeats.ValidateRows()
}

func (c *call) uploadSettlement() error {
	list, contents, err := c.readStatedList()
	var claims []records.Claim
	var sources map[uint32]claimSource
	var subject records.Subject
	if err == nil {
		claims, sources, err = readClaims(contents, c.getListOptions())
	}
	if name := c.getField("name"); err == nil {
		err = c.update(func(tx *records.Tx) error {
			if err := cmp.Or(payout.CheckName(name), compareClaims(tx, claims, sources)); err != nil {
				return err
			}
			id, err := tx.AddSettlement(name, claims)
			subject = records.FormatSettlementSubject(id)
			request := records.Request{Subject: subject, Title: settlementTitlePrefix + name, SettlementID: id}
			return cmp.Or(err, c.addRequest(tx, request, map[records.DocumentKind]any{records.DocumentAction: buildRedemption(claims)}))
		})
	}
	if err != nil {
		return c.renderSettlements(page.Data{"Error": err, "Ambiguities": list.Ambiguities})
	}
	return c.redirect(string(subject))
}

// showSettlement returns the handler of the template name.html. It logs the access, since the rows have names, and
// shows no row as redeemed unless the approvers have signed all rows.
func showSettlement(name string) func(*call) error {
	return func(c *call) error {
		data := make(page.Data)
		err := c.update(func(tx *records.Tx) error {
			settlement, settlementError := tx.GetSettlement(c.getID())
			claims, claimsError := tx.ListClaims(settlement.ID)
			err := errors.Join(settlementError, claimsError, c.logEvent(tx, "opened", "settlement "+settlement.Name))
			if err == nil && settlement.Redeemed.RowCount > 0 && (settlement.RequestState != records.RequestWaiting || name == "statements") {
				err = c.verifyClaims(tx, settlement.ID, claims)
			}
			if err != nil {
				return err
			}
			data["Title"], data["Settlement"], data["Claims"] = "Settlement "+settlement.Name, settlement, claims
			data["Activity"], err = c.getActivity(tx, records.FormatSettlementSubject(settlement.ID))
			return err
		})
		if err != nil {
			return err
		}
		return c.render(name, data)
	}
}

// verifyClaims returns an error unless two approvers have signed claims, the rows of the settlement with id.
func (c *call) verifyClaims(tx *records.Tx, id int64, claims []records.Claim) error {
	requests, err := tx.ListRequests(records.FormatSettlementSubject(id))
	if err != nil || len(requests) == 0 {
		return cmp.Or(err, records.ErrNotFound)
	}
	if requests[0].State == records.RequestWaiting {
		return errLostSignature
	}
	proposal := new(office.Proposal)
	if err := tx.ReadDocument(requests[0].ID, records.DocumentProposal, proposal); err != nil {
		return err
	}
	if err = proposal.VerifyPayeeApprovals(c.runner.Genesis); err == nil && !proposal.Equal(buildRedemption(claims)) {
		err = errors.New("the settlement's rows are not those that the approvers signed")
	}
	if err != nil {
		return fmt.Errorf("the records were modified, so pay nothing and tell the auditor: %w", err)
	}
	return nil
}

// buildRedemption returns the action that redeems claims, which are in ascending order of account.
func buildRedemption(claims []records.Claim) office.Action {
	action := office.Action{Kind: ledger.KindRedeem}
	for _, claim := range claims {
		action.Outputs, action.Payees = append(action.Outputs, claim.Output), append(action.Payees, claim.Payee)
	}
	return action
}
