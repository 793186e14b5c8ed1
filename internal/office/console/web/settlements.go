package web

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// maxClaimCount bounds a settlement, each row of which is a transaction and a line on the approvers' screens.
const maxClaimCount = 5000

// bankAccountPattern excludes what the bank's CSV file would escape as a formula, a number that a spreadsheet has
// rounded to 1.2E+17, and characters that an approver cannot see.
var bankAccountPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9 ./-]*$`)

func (c *call) showSettlements() error { return c.renderSettlements(page.Data{}) }

func (c *call) renderSettlements(data page.Data) error {
	return c.view(func(tx *records.Tx) (err error) {
		if data["Settlements"], err = tx.ListSettlements(maxListedRows); err != nil {
			return err
		}
		data["Title"] = "Settlements"
		return c.render("settlements", data)
	})
}

// readClaims returns the rows of a settlement file by account, and the file's row number of each account.
func readClaims(contents []byte, options payout.Options) (claims []records.Claim, numbers map[uint32]int, _ error) {
	// The payout reader returns one text column at a time.
	var columns [3][]payout.Row
	for index, name := range []string{cmp.Or(options.ReferenceColumn, "reference"), "name", "bank account"} {
		options.ReferenceColumn, options.IsTextReference = name, name == "bank account"
		list, err := payout.ReadList(contents, options)
		if err != nil {
			return nil, nil, err
		}
		for _, row := range list.Rows {
			if row.Reference == "" {
				list.Problems = append(list.Problems, payout.Problem{Row: row.Number, Message: "the " + name + " is empty"})
			} else if options.IsTextReference && !bankAccountPattern.MatchString(row.Reference) {
				list.Problems = append(list.Problems, payout.Problem{Row: row.Number, Message: fmt.Sprintf(
					"the bank account is %q, expected Latin letters and digits, with only spaces or . / - between them", row.Reference)})
			}
		}
		if columns[index] = list.Rows; len(list.Problems) > 0 {
			return nil, nil, list.ValidateRows()
		}
	}
	if len(columns[0]) > maxClaimCount {
		return nil, nil, fmt.Errorf("the file has %d rows, expected at most %d; split it", len(columns[0]), maxClaimCount)
	}
	numbers = make(map[uint32]int)
	for index, row := range columns[0] {
		numbers[row.Recipient] = row.Number
		claims = append(claims, records.Claim{Output: row.Output, Reference: row.Reference, Name: columns[1][index].Reference, BankAccount: columns[2][index].Reference})
	}
	slices.SortFunc(claims, func(a, b records.Claim) int { return cmp.Compare(a.Recipient, b.Recipient) })
	return claims, numbers, nil
}

// compareClaims refuses a shop's reference that an earlier settlement has, and sets the Warning of a new bank account.
func compareClaims(tx *records.Tx, claims []records.Claim, numbers map[uint32]int) error {
	var repeats payout.List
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
		for _, other := range earlier {
			if payout.NormalizeReference(other.Reference) == payout.NormalizeReference(claim.Reference) {
				repeats.Problems = append(repeats.Problems, payout.Problem{
					Row: numbers[claim.Recipient], Message: fmt.Sprintf("the settlement %q has this shop's reference %s already", other.SettlementName, claim.Reference),
				})
			}
		}
	}
	return repeats.ValidateRows()
}

func (c *call) uploadSettlement() error {
	list, contents, err := c.readStatedList()
	var claims []records.Claim
	var numbers map[uint32]int
	var subject records.Subject
	if err == nil {
		claims, numbers, err = readClaims(contents, c.getListOptions())
	}
	if name := c.getField("name"); err == nil {
		err = c.update(func(tx *records.Tx) error {
			if err := cmp.Or(payout.CheckName(name), compareClaims(tx, claims, numbers)); err != nil {
				return err
			}
			id, err := tx.AddSettlement(name, claims)
			subject = records.FormatSettlementSubject(id)
			action := office.Action{Kind: ledger.KindRedeem, Outputs: ledger.SortOutputs(list.ListOutputs())}
			request := records.Request{Subject: subject, Title: "Settlement " + name, SettlementID: id}
			return cmp.Or(err, c.addRequest(tx, request, map[records.DocumentKind]any{records.DocumentAction: action}))
		})
	}
	if err != nil {
		return c.renderSettlements(page.Data{"Error": err, "Ambiguities": list.Ambiguities})
	}
	return c.redirect(string(subject))
}

// useSettlement logs action on the settlement in the path, whose rows have names, and then calls use.
func (c *call) useSettlement(action string, use func(*records.Tx, records.Settlement, []records.Claim) error) error {
	return c.update(func(tx *records.Tx) error {
		settlement, settlementError := tx.GetSettlement(c.getID())
		claims, claimsError := tx.ListClaims(settlement.ID)
		if err := errors.Join(settlementError, claimsError, c.logEvent(tx, action, "settlement "+settlement.Name)); err != nil {
			return err
		}
		return use(tx, settlement, claims)
	})
}

// showSettlement returns the handler of the template name.html.
func showSettlement(name string) func(*call) error {
	return func(c *call) error {
		data := make(page.Data)
		err := c.useSettlement("opened", func(tx *records.Tx, settlement records.Settlement, claims []records.Claim) (err error) {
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

// downloadBankFile sends one transfer for each row that the ledger has redeemed. Its contents never change.
func (c *call) downloadBankFile() error {
	var name string
	var redeemed []records.Claim
	err := c.useSettlement("downloaded the bank's file of", func(tx *records.Tx, settlement records.Settlement, claims []records.Claim) error {
		if name, redeemed = settlement.Name, slices.DeleteFunc(claims, func(claim records.Claim) bool { return !claim.IsRedeemed }); len(redeemed) == 0 {
			return errors.New("the ledger has redeemed no row of this settlement, so the bank has nothing to pay")
		}
		return tx.MarkExported(settlement.ID, c.user.Name)
	})
	if err != nil {
		return err
	}
	return c.sendTable(name+" bank", func(output io.Writer) error {
		writer, err := sheet.NewWriter(output, "name", "bank account", "amount", "currency", "reference", "account")
		if err != nil {
			return err
		}
		for _, claim := range redeemed {
			writer.WriteRow(claim.Name, claim.BankAccount, c.currency.Format(claim.Amount), c.currency.Code, claim.Reference, ledger.FormatAccount(claim.Recipient))
		}
		return writer.Flush()
	})
}
