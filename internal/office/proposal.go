package office

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	// proposalFormat 1 had no expiry, and its payout approvals added rows. Those of format 2 moved no money, and
	// format 3 had no KnownHeight.
	proposalFormat  = 4
	maxProposalSize = 256_000_000
)

// Action is what two approvers agree to. A payout's approval becomes one transaction per ledger.MaxRows outputs.
type Action struct {
	Kind       ledger.Kind     `json:"kind"`
	Account    uint32          `json:"account,omitempty"`
	PayoutName string          `json:"payout,omitempty"`
	Payers     []uint32        `json:"payers,omitempty"`
	Keys       []chain.Key     `json:"keys,omitempty"`
	Outputs    []ledger.Output `json:"outputs,omitempty"`

	Replaces    *ReplacedApproval   `json:"replaces,omitempty"`
	RoleChanges []ledger.RoleChange `json:"role_changes,omitempty"`
	// Repeats and OtherRepeats name the payouts whose rows the approvers agree to pay again.
	Repeats      string   `json:"repeats,omitempty"`
	OtherRepeats []string `json:"other_repeats,omitempty"`
	// Notes holds what the file's reader and the ledger told the first approver of a payout.
	Notes []string `json:"notes,omitempty"`
	// Payees is empty, or holds the bank details for each of the Outputs of a redemption.
	Payees []Payee `json:"payees,omitempty"`
	// ReferenceKey, if not empty, gives the transaction of each of Payees a ledger.Reference.
	ReferenceKey []byte `json:"reference_key,omitempty"`
	// RepeatSlot is ledger.UnsignedTransaction.RepeatSlot.
	RepeatSlot uint64 `json:"repeat_slot,omitempty"`
	// KnownHeight is ledger.UnsignedTransaction.KnownHeight: the block from which the first approver prepared the action.
	KnownHeight uint64 `json:"known_height,omitempty"`
}

// NewPayoutAction returns the approval of list, which the first of payers funds. It does not depend on the order of the
// rows or of the other payers.
func NewPayoutAction(name string, payers []uint32, list *payout.List) Action {
	notes := slices.Clone(list.Notices)
	if len(list.Uninterpreted) > 0 { // An approver can sign without the file.
		notes = append(notes, "the file has other text, which does not change what is paid")
	}
	return Action{
		Kind: ledger.KindFundPayout, PayoutName: name, Account: payers[0], Notes: notes,
		Payers: slices.Compact(slices.Sorted(slices.Values(payers))), Outputs: ledger.SortOutputs(list.ListOutputs()),
	}
}

// IsPayoutApproval reports whether the action approves a payout, in any format.
func (a Action) IsPayoutApproval() bool { return a.Kind.IsPayoutApproval() }

// IsSettlement reports whether the action redeems from several accounts, or for payees. Each row is a transaction with
// its own outcome.
func (a Action) IsSettlement() bool {
	return a.Kind == ledger.KindRedeem && (len(a.Outputs) > 1 || len(a.Outputs) == 1 && len(a.Payees) > 0)
}

// Equal reports whether a and other ask for the same, whatever approval they replace.
func (a Action) Equal(other Action) bool {
	return a.Kind == other.Kind && a.Account == other.Account && slices.Equal(a.Payees, other.Payees) &&
		slices.Equal(a.listRepeatedIDs(), other.listRepeatedIDs()) &&
		identifier.DerivePayoutID(a.PayoutName) == identifier.DerivePayoutID(other.PayoutName) && slices.Equal(a.Payers, other.Payers) &&
		slices.Equal(a.Keys, other.Keys) && slices.Equal(a.Outputs, other.Outputs) && slices.Equal(a.RoleChanges, other.RoleChanges)
}

// Proposal is an Action with the approvals collected so far. Its file passes from one approver to the next; the
// signatures also serve as the file's checksum.
type Proposal struct {
	Format  int        `json:"format"`
	ChainID chain.Hash `json:"chain_id"`
	// Salt makes two proposals with equal actions distinct. One proposal executes once, however often it is submitted.
	Salt       [8]byte    `json:"salt"`
	ExpirySlot uint64     `json:"expiry_slot,omitempty"`
	Approvals  []Approval `json:"approvals"`
	// RoleProof is an encoded ledger.RoleProof, by which an offline approver recognises keys that genesis does not list.
	RoleProof []byte `json:"role_proof,omitempty"`
	Action
}

// Approval holds one approver's signature of each transaction.
type Approval struct {
	Key        chain.Key `json:"key"`
	Signatures [][]byte  `json:"signatures"`
	// PayeeSignature covers Action.Payees, if there are any.
	PayeeSignature []byte `json:"payee_signature,omitempty"`
}

// NewProposal returns an unsigned proposal of action, which the ledger rejects from expiry on.
func NewProposal(genesis *chain.Genesis, action Action, expiry time.Time) *Proposal {
	if action.Kind == ledger.KindChangeRoles { // Height 0 marks one of an earlier format, which the ledger may reject.
		action.KnownHeight = max(action.KnownHeight, 1)
	}
	return &Proposal{Format: proposalFormat, ChainID: genesis.ID(), Salt: drawSalt(), ExpirySlot: genesis.GetSlot(expiry) + 1, Action: action}
}

func drawSalt() (salt [8]byte) {
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never fails.
	return salt
}

func (p *Proposal) listUnsigned() []ledger.UnsignedTransaction {
	base := ledger.UnsignedTransaction{
		Kind: p.Kind, Account: p.Account, Salt: p.Salt, Payers: p.Payers, Outputs: p.Outputs,
		ExpirySlot: p.ExpirySlot, RepeatSlot: p.RepeatSlot, KnownHeight: p.KnownHeight, RoleChanges: p.RoleChanges,
	}
	if p.PayoutName != "" {
		base.Payout = identifier.DerivePayoutID(p.PayoutName)
	}
	for _, key := range p.Keys {
		base.Keys = append(base.Keys, key)
	}
	var contents []ledger.UnsignedTransaction
	if p.IsSettlement() && !p.IsObsolete() {
		for index := range p.Outputs {
			base.Outputs, base.Reference = p.Outputs[index:index+1], p.computeReference(index)
			contents = append(contents, base)
		}
		return contents
	}
	if len(p.Outputs) == 0 || !p.IsPayoutApproval() {
		return []ledger.UnsignedTransaction{base}
	}
	for base.Outputs = range slices.Chunk(p.Outputs, ledger.MaxRows) {
		contents = append(contents, base)
	}
	if p.Kind != ledger.KindApprovePayout {
		revision := ledger.Revision{
			Name: p.PayoutName, Base: p.Replaces.computeBase(), Digest: system.ComputeApprovalDigest(p.Payers, p.Outputs),
			TransactionCount: uint16(len(contents)), NotesDigest: p.computeNotesDigest(), Repeats: p.listRepeatedIDs(),
		}
		if p.Replaces != nil {
			revision.BaseSalt = p.Replaces.Salt
		}
		for index := range contents {
			revision.TransactionIndex = uint16(index)
			contents[index].Revision = new(revision)
		}
	}
	return contents
}

// computeNotesDigest covers what the approvers read, and the ledger does not.
func (a Action) computeNotesDigest() chain.Hash {
	var encoded []byte
	for _, note := range a.Notes {
		encoded = wire.AppendSized(encoded, []byte(note))
	}
	return chain.ComputeHash("proposal notes", encoded)
}

// CheckExpiry returns an error if the proposal has expired at now.
func (p *Proposal) CheckExpiry(genesis *chain.Genesis, now time.Time) error {
	if p.ExpirySlot != 0 && !now.Before(genesis.GetSlotStart(p.ExpirySlot)) {
		return fmt.Errorf("the proposal expired on %s; make a new one", formatSlot(genesis, p.ExpirySlot))
	}
	return nil
}

// ErrObsoleteProposal refuses a proposal that IsObsolete.
var ErrObsoleteProposal = errors.New("a proposal of version 0.3.0 or earlier is no longer signed or submitted; if it is still due, make a new one")

// IsObsolete reports whether the proposal can only be read, since the ledger may not admit its transactions.
func (p *Proposal) IsObsolete() bool { return p.Format < proposalFormat }

// CheckApprover returns an error unless key may add an approval, according to RoleProof or else to genesis.
func (p *Proposal) CheckApprover(genesis *chain.Genesis, key chain.Key) error {
	roles, err := ledger.VerifyRoleProof(genesis, new(bls.Scheme), p.RoleProof)
	if err != nil {
		return err
	}
	switch {
	case p.IsObsolete():
		return ErrObsoleteProposal
	case p.hasApproval(key):
		return fmt.Errorf("key %s has already approved this proposal; the two approvers must differ", key)
	case p.IsApproved():
		return errors.New("the proposal already has both approvals")
	}
	for _, approval := range append(slices.Clip(p.Approvals), Approval{Key: key}) {
		if err := checkRole(roles, approval.Key, ledger.RoleApprover); err != nil && len(p.RoleProof) == 0 {
			return fmt.Errorf("%w in this genesis file; if it was added later, pass --api", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (p *Proposal) hasApproval(key chain.Key) bool {
	return slices.ContainsFunc(p.Approvals, func(approval Approval) bool { return approval.Key == key })
}

// IsApproved reports whether the proposal can be submitted.
func (p *Proposal) IsApproved() bool { return len(p.Approvals) >= ledger.ApproverQuorum }

// Approve adds key's signatures.
func (p *Proposal) Approve(genesis *chain.Genesis, key ed25519.PrivateKey) error {
	approval := Approval{Key: GetPublicKey(key)}
	if err := p.CheckApprover(genesis, approval.Key); err != nil {
		return err
	}
	unsigned := p.listUnsigned()
	var err error
	if approval.PayeeSignature, err = p.signPayees(unsigned, key); err != nil {
		return err
	}
	for _, contents := range unsigned {
		signed, err := contents.Approve(p.ChainID, key)
		if err != nil {
			return err
		}
		approval.Signatures = append(approval.Signatures, signed.Signature[:])
	}
	p.Approvals = append(p.Approvals, approval)
	return nil
}

func (a Approval) getSignature(index int) ledger.Approval {
	return ledger.Approval{Key: a.Key, Signature: [ed25519.SignatureSize]byte(a.Signatures[index])}
}

func (p *Proposal) assembleTransactions() ([]ledger.Transaction, error) {
	if !p.IsApproved() {
		return nil, fmt.Errorf("the proposal has %d of %d approvals", len(p.Approvals), ledger.ApproverQuorum)
	}
	var transactions []ledger.Transaction
	for index, contents := range p.listUnsigned() {
		transaction, err := contents.Assemble(p.Approvals[0].getSignature(index), p.Approvals[1].getSignature(index))
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, transaction)
	}
	return transactions, nil
}

// ListTransactionIDs returns the IDs of the proposal's transactions, which do not depend on its approvals.
func (p *Proposal) ListTransactionIDs() (ids []chain.Hash, _ error) {
	for _, contents := range p.listUnsigned() {
		encoded, err := contents.Encode()
		if err != nil {
			return nil, err
		}
		ids = append(ids, sha256.Sum256(encoded))
	}
	return ids, nil
}

// DecodeProposal parses a proposal and verifies its approvals against genesis.
func DecodeProposal(genesis *chain.Genesis, data []byte) (*Proposal, error) {
	proposal := new(Proposal)
	return verifyDecoded(genesis, proposal, textfile.DecodeJSON(data, proposal))
}

// verifyDecoded returns proposal if it was decoded without decodeError, and its approvals are valid.
func verifyDecoded(genesis *chain.Genesis, proposal *Proposal, decodeError error) (*Proposal, error) {
	switch {
	case decodeError != nil:
		return nil, fmt.Errorf("not a proposal file: %w", decodeError)
	case proposal.Format < 1 || proposal.Format > proposalFormat:
		return nil, fmt.Errorf("format is %d, expected %d", proposal.Format, proposalFormat)
	case proposal.ChainID != genesis.ID():
		return nil, fmt.Errorf("proposal is for the network %s, but the genesis file is that of %s", proposal.ChainID, genesis.ID())
	case len(proposal.Approvals) == 0:
		return nil, errors.New("proposal has no approval")
	}
	if proposal.Format == 1 {
		proposal.PayoutName = identifier.ConvertFormat1Name(proposal.PayoutName)
	}
	approvals, contents := proposal.Approvals, proposal.listUnsigned()
	if err := errors.Join(checkAllFieldsSigned(contents[0]), proposal.checkPayoutRows()); err != nil {
		return nil, err
	}
	proposal.Approvals = nil
	for _, approval := range approvals {
		if proposal.hasApproval(approval.Key) || proposal.IsApproved() {
			return nil, errors.New("the proposal has a repeated or a third approval; the file was modified")
		}
		isValid := len(approval.Signatures) == len(contents) && proposal.verifyPayees(contents, approval)
		for index := 0; isValid && index < len(contents); index++ {
			isValid = len(approval.Signatures[index]) == ed25519.SignatureSize && contents[index].VerifyApproval(proposal.ChainID, approval.getSignature(index))
		}
		if !isValid {
			return nil, fmt.Errorf("the contents are not those that key %s approved; the file was modified", approval.Key)
		}
		proposal.Approvals = append(proposal.Approvals, approval)
	}
	return proposal, nil
}

func (p *Proposal) checkPayoutRows() error {
	switch {
	case (len(p.listRepeats()) > 0 || len(p.Notes) > 0) && p.Kind != ledger.KindFundPayout:
		return fmt.Errorf("the action %q has no notes and repeats no payout; the file was modified", p.Kind)
	case p.Replaces != nil && p.Kind != ledger.KindFundPayout && p.Kind != ledger.KindRevisePayout:
		return fmt.Errorf("the action %q replaces nothing; the file was modified", p.Kind)
	case p.Replaces != nil:
		return errors.Join(checkAscending(p.Outputs), checkAscending(p.Replaces.Outputs))
	case p.IsPayoutApproval() || p.IsSettlement() && !p.IsObsolete():
		return checkAscending(p.Outputs)
	}
	return nil
}

// checkAllFieldsSigned refuses a field that the kind's encoding omits: an approver would read it, but not sign it.
func checkAllFieldsSigned(contents ledger.UnsignedTransaction) error {
	encoded, err := contents.Encode()
	if err != nil {
		return err
	}
	signed, err := ledger.DecodeUnsigned(encoded)
	if err == nil && (signed.Account != contents.Account || signed.Payout != contents.Payout || !slices.Equal(signed.Payers, contents.Payers) ||
		!slices.Equal(signed.Keys, contents.Keys) || !slices.Equal(signed.Outputs, contents.Outputs) ||
		!slices.Equal(signed.RoleChanges, contents.RoleChanges)) {
		err = fmt.Errorf("proposal has fields that do not belong to the action %q; the file was modified", contents.Kind)
	}
	return err
}

// ReadProposal is DecodeProposal on the file at path.
func ReadProposal(genesis *chain.Genesis, path string) (*Proposal, error) {
	data, err := textfile.ReadFile(path, maxProposalSize)
	if err != nil {
		return nil, err
	}
	proposal, err := DecodeProposal(genesis, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return proposal, nil
}

// Write replaces the file at path atomically.
func (p *Proposal) Write(path string) error {
	return vfs.ReplaceFile(path, func(output io.Writer) error { return json.NewEncoder(output).Encode(p) })
}
