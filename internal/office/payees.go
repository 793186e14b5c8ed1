package office

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"

	"golang.org/x/text/unicode/norm"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Each approver signs a settlement's payees in addition to its transactions. That signature stays in the proposal, so no
// validator learns anything about a payee (journal/signed-payees.md).

// Payee is the bank transfer that pays for one redeemed row.
type Payee struct {
	Name        string `json:"name"`
	BankAccount string `json:"bank_account"`
	Reference   string `json:"reference"`
}

// bankAccountPattern excludes what the bank's CSV file would escape as a formula, a number that a spreadsheet has
// rounded to 1.2E+17, and characters that an approver cannot see.
var bankAccountPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9 ./-]*$`)

// CheckBankAccount refuses text that could reach the bank, or an approver's screen, altered.
func CheckBankAccount(text string) error {
	if !bankAccountPattern.MatchString(text) {
		return fmt.Errorf("the bank account is %q, expected Latin letters and digits, with only spaces or . / - between them", text)
	}
	return nil
}

// CheckPayees returns an error unless the action is a redemption with a valid payee for each output.
func (a Action) CheckPayees() error {
	if a.Kind != ledger.KindRedeem || len(a.Payees) == 0 || len(a.Payees) != len(a.Outputs) {
		return fmt.Errorf("the action %q has %d payees for %d rows, expected a redemption with a payee for each row", a.Kind, len(a.Payees), len(a.Outputs))
	}
	for _, payee := range a.Payees {
		if err := CheckBankAccount(payee.BankAccount); err != nil {
			return err
		}
	}
	return nil
}

// NormalizeClaimReference returns the form in which a shop's references are compared: without letter case, separators
// and leading zeros.
func NormalizeClaimReference(text string) string {
	text = payout.NormalizeReference(norm.NFKC.String(text))
	return cmp.Or(system.BuildNameKey(text), text)
}

// computeReference returns that of the row at index, or zero. The key keeps a validator from testing guesses of the text,
// which may hold a name.
func (a Action) computeReference(index int) (reference ledger.Reference) {
	if len(a.ReferenceKey) == 0 || index >= len(a.Payees) {
		return reference
	}
	mac := hmac.New(sha256.New, a.ReferenceKey)
	copy(reference[:], mac.Sum(nil))
	fmt.Fprintf(mac, "%d %s", a.Outputs[index].Recipient, NormalizeClaimReference(a.Payees[index].Reference))
	copy(reference[ledger.ReferenceKeyIDSize:], mac.Sum(nil))
	return reference
}

// computePayeeDigest binds each payee to its transaction in contents. The proposal must pass CheckPayees.
func (p *Proposal) computePayeeDigest(contents []ledger.UnsignedTransaction) ([]byte, error) {
	if len(contents) != len(p.Payees) {
		return nil, fmt.Errorf("the proposal has %d payees for %d transactions", len(p.Payees), len(contents))
	}
	encoded := append([]byte(nil), p.ChainID[:]...)
	for index, payee := range p.Payees {
		transaction, err := contents[index].Encode()
		if err != nil {
			return nil, err
		}
		for _, field := range []string{string(transaction), payee.Name, payee.BankAccount, payee.Reference} {
			encoded = wire.AppendSized(encoded, []byte(field))
		}
	}
	digest := chain.ComputeHash("settlement payees", encoded)
	return digest[:], nil
}

// signPayees returns nil if the proposal has no payees.
func (p *Proposal) signPayees(contents []ledger.UnsignedTransaction, key ed25519.PrivateKey) ([]byte, error) {
	if len(p.Payees) == 0 {
		return nil, nil
	}
	digest, err := p.computePayeeDigest(contents)
	if err := cmp.Or(p.CheckPayees(), err); err != nil {
		return nil, err
	}
	return ed25519.Sign(key, digest), nil
}

// verifyPayees reports whether approval has signed exactly the proposal's payees, which may be none.
func (p *Proposal) verifyPayees(contents []ledger.UnsignedTransaction, approval Approval) bool {
	if len(p.Payees) == 0 {
		return len(approval.PayeeSignature) == 0
	}
	digest, err := p.computePayeeDigest(contents)
	return err == nil && p.CheckPayees() == nil && ed25519.Verify(approval.Key[:], digest, approval.PayeeSignature)
}

// VerifyPayeeApprovals returns an error unless two approvers have signed the proposal's payees. No validator checks those
// signatures, so RoleProof must show both keys as approvers in a block that is not below the signed KnownHeight.
func (p *Proposal) VerifyPayeeApprovals(genesis *chain.Genesis) error {
	proof, err := ledger.DecodeRoleProof(genesis, new(bls.Scheme), p.RoleProof)
	switch err = cmp.Or(p.CheckPayees(), err); {
	case err != nil:
		return err
	case p.ChainID != genesis.ID() || len(p.Approvals) != ledger.ApproverQuorum || p.Approvals[0].Key == p.Approvals[1].Key:
		return errors.New("the settlement lacks the signatures of two approvers of this network")
	case proof.Block.Header.Height < p.KnownHeight:
		return fmt.Errorf("the approvers' keys are proven for block %d, expected block %d or later", proof.Block.Header.Height, p.KnownHeight)
	}
	contents := p.listUnsigned()
	for _, approval := range p.Approvals {
		if err := checkRole(proof.Roles, approval.Key, ledger.RoleApprover); err != nil {
			return err
		} else if !p.verifyPayees(contents, approval) {
			return fmt.Errorf("the bank details are not those that key %s approved", approval.Key)
		}
	}
	return nil
}

// WriteBankFile writes a transfer for each row whose element of isRedeemed is set. The action must pass CheckPayees.
func (a Action) WriteBankFile(output io.Writer, currency amount.Currency, isRedeemed []bool) error {
	writer, err := sheet.NewWriter(output, "name", "bank account", "amount", "currency", "reference", "account")
	if err != nil {
		return err
	}
	for index, payee := range a.Payees {
		if row := a.Outputs[index]; isRedeemed[index] {
			writer.WriteRow(payee.Name, payee.BankAccount, currency.Format(row.Amount), currency.Code, payee.Reference, ledger.FormatAccount(row.Recipient))
		}
	}
	return writer.Flush()
}
