package api

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// ErrOldFormat reports that a validator's latest block has an earlier format than this version writes.
var ErrOldFormat = errors.New("the validator is behind, or the network awaits its upgrade; until then use the version that the validators run")

// maxKeyProofAge is the age of the oldest block from which FindAccounts accepts a key, in block intervals. A
// validator could otherwise prove from an old block that a replaced key still has its account.
const maxKeyProofAge = 30

// timeoutPerKey lets the proof of a lookup cross a slow link. The timeout does not grow by itself while another
// validator answers in time, which is easy for one that omits the keys.
const timeoutPerKey = time.Second

// CertifiedBlock is the block against which a result was verified.
type CertifiedBlock struct {
	Height uint64
	// Time is the start of the block's slot. A validator can show an old block, but none from the future.
	Time time.Time

	proof      chain.BlockProof
	extension  chain.HeaderExtension
	commitment ledger.SystemCommitment
}

func (b CertifiedBlock) String() string {
	return fmt.Sprintf("block %d (%s)", b.Height, b.Time.Format(time.RFC3339))
}

func (c *Client) verifyAnchor(ctx context.Context, anchor stateAnchor) (block CertifiedBlock, err error) {
	if anchor.Height == 0 {
		return block, errors.New("validator has no block")
	}
	if err := c.checkHeight(anchor.Height); err != nil {
		return block, err
	}
	var proofError, extensionError, commitmentError error
	block.proof, proofError = c.fetchProof(ctx, c.addresses[c.addressIndex], anchor.Height)
	block.extension, extensionError = wire.Decode(anchor.Extension, chain.ReadHeaderExtension)
	block.commitment, commitmentError = wire.Decode(anchor.Commitment, ledger.ReadSystemCommitment)
	if err := errors.Join(proofError, extensionError, commitmentError); err != nil {
		return block, err
	}
	// A validator of an earlier format can neither decode this version's instructions nor encode its state.
	if format := c.rosters.Load().Roster.GetFormat(anchor.Height); format < chain.CurrentFormat {
		return block, fmt.Errorf("block %d has format %d, expected %d: %w", anchor.Height, format, chain.CurrentFormat, ErrOldFormat)
	}
	block.Height, block.Time = anchor.Height, c.Genesis.GetSlotStart(block.proof.Header.Slot).UTC()
	if err := ledger.VerifySystemCommitment(block.proof.Header, block.extension, block.commitment); err != nil || block.Height == 1 {
		return block, err
	}
	return block, c.recordBlock(block.Height-1, block.extension.Parent)
}

// callProven returns the block of the first response that verify accepts.
func callProven[Request, Opening any](
	ctx context.Context, c *Client, m method[Request, provenResponse[Opening]], request Request, verify func(CertifiedBlock, Opening) error,
) (block CertifiedBlock, err error) {
	check := func(ctx context.Context, response provenResponse[Opening]) (err error) {
		if block, err = c.verifyAnchor(ctx, response.Anchor); err != nil {
			return err
		}
		return verify(block, response.Opening)
	}
	_, err = callMethod(ctx, c, m, request, check)
	// A validator of this version serves only its blocks until the upgrade.
	if height := c.highest.Height; errors.Is(err, ErrUnavailable) && c.rosters.Load().Roster.GetFormat(height) < chain.CurrentFormat {
		err = fmt.Errorf("block %d has an earlier format than %d: %w", height, chain.CurrentFormat, ErrOldFormat)
	}
	return block, err
}

func verifyRoles(block CertifiedBlock, encoded []byte) (ledger.RoleTable, error) {
	roles, err := wire.Decode(encoded, ledger.ReadRoleTable)
	if err == nil && roles.ComputeDigest() != block.commitment.Roles {
		err = errors.New("role keys do not match the certified state")
	}
	return roles, err
}

// GetRoles returns the current role keys, with their proof from genesis.
func (c *Client) GetRoles(ctx context.Context) (*ledger.RoleProof, error) {
	var roles ledger.RoleTable
	block, err := callProven(ctx, c, rolesMethod, struct{}{}, func(block CertifiedBlock, encoded []byte) (err error) {
		roles, err = verifyRoles(block, encoded)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &ledger.RoleProof{
		Transitions: c.rosters.Load().Transitions, Block: block.proof, Extension: block.extension,
		Commitment: block.commitment, Roles: roles,
	}, nil
}

// GetRecords returns the record of each office transaction in ids that has executed. It asks each validator for the
// missing ones, so it may return records with ErrIncomplete.
func (c *Client) GetRecords(ctx context.Context, ids []chain.Hash) (map[chain.Hash]system.Record, error) {
	records, missing := make(map[chain.Hash]system.Record), slices.Clone(ids)
	err := c.AskEachValidator(func() (bool, error) {
		found, err := c.PollRecords(ctx, missing)
		maps.Copy(records, found)
		missing = slices.DeleteFunc(missing, func(id chain.Hash) bool { return records[id].Height > 0 })
		return len(missing) == 0, err
	})
	return records, err
}

// PollRecords is GetRecords from one validator, which may omit any record.
func (c *Client) PollRecords(ctx context.Context, ids []chain.Hash) (map[chain.Hash]system.Record, error) {
	verify := func(ctx context.Context, response provenResponse[recordsOpening]) error {
		if len(response.Opening.Records) == 0 {
			return c.checkHeight(response.Anchor.Height)
		}
		block, err := c.verifyAnchor(ctx, response.Anchor)
		if err != nil {
			return err
		}
		return response.Opening.verify(block)
	}
	records := make(map[chain.Hash]system.Record)
	for chunk := range slices.Chunk(ids, maxOfficeIDs) {
		response, err := callMethod(ctx, c, resultsMethod, chunk, verify)
		if err != nil {
			return nil, err
		}
		for _, record := range response.Opening.Records {
			if slices.Contains(chunk, record.ID) {
				records[record.ID] = record
			}
		}
	}
	return records, nil
}

func (o recordsOpening) verify(block CertifiedBlock) error {
	for index, record := range o.Records {
		if digest, _ := o.Log.GetItem(index); digest != record.ComputeDigest() {
			return fmt.Errorf("result of transaction %s does not match the certified state", record.ID)
		}
	}
	return o.Log.Verify(block.commitment.OfficeLog)
}

// KeyOwners is the result of FindAccounts.
type KeyOwners struct {
	// Accounts holds the account of each key that has one.
	Accounts map[chain.Key]uint32
	// Replaced holds the keys that were replaced in format 1, which the ledger's own list of retired keys lacks.
	Replaced map[chain.Key]bool
}

// FindAccounts looks up keys in a recent block. It asks each validator for the keys that have no account yet, so it may
// return owners with ErrIncomplete.
func (c *Client) FindAccounts(ctx context.Context, keys []chain.Key) (KeyOwners, error) {
	owners := KeyOwners{make(map[chain.Key]uint32), make(map[chain.Key]bool)}
	missing := slices.Clone(keys)
	err := c.AskEachValidator(func() (bool, error) {
		err := c.addOwners(ctx, missing, owners)
		missing = slices.DeleteFunc(missing, func(key chain.Key) bool {
			_, hasAccount := owners.Accounts[key]
			return hasAccount
		})
		return len(missing) == 0, err
	})
	return owners, err
}

// addOwners adds to owners what one validator proves about keys.
func (c *Client) addOwners(ctx context.Context, keys []chain.Key, owners KeyOwners) error {
	defer func() { c.extraTimeout = 0 }()
	for chunk := range slices.Chunk(keys, maxListLength) {
		c.extraTimeout = time.Duration(len(chunk)) * timeoutPerKey
		_, err := callProven(ctx, c, findMethod, chunk, func(block CertifiedBlock, opening keysOpening) error {
			if age := time.Since(block.Time); age.Abs() > max(time.Minute, maxKeyProofAge*c.Genesis.Parameters.BlockInterval) {
				return fmt.Errorf("the latest %v is %v old: the chain is halted, the validator is behind or this machine's clock is wrong", block, age.Round(time.Second))
			}
			replaced, err := opening.verify(block)
			if err == nil {
				maps.Copy(owners.Accounts, opening.Accounts)
				maps.Copy(owners.Replaced, replaced)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (o keysOpening) verify(block CertifiedBlock) (replaced map[chain.Key]bool, err error) {
	for key, account := range o.Accounts {
		if actual, isOpened := o.Keys.GetItem(int(account)); !isOpened || chain.Key(actual) != key {
			return nil, fmt.Errorf("account of key %s does not match the certified state", key)
		}
	}
	replaced = make(map[chain.Key]bool)
	for index, record := range o.Replacements.Records {
		contents, err := o.Transactions[index].Decode()
		if err != nil || contents.Kind != ledger.KindReplaceKey || o.Transactions[index].ComputeID() != record.ID {
			return nil, fmt.Errorf("transaction %s is not a key replacement", record.ID)
		}
		replaced[contents.Keys[0]] = true
	}
	return replaced, errors.Join(o.Keys.Verify(block.commitment.AccountKeys), o.Replacements.verify(block))
}

// Registry tells which accounts exist and which are frozen.
type Registry struct {
	AccountCount uint32
	Frozen       system.FrozenSet
}

func (o registryOpening) verify(block CertifiedBlock) (Registry, error) {
	if o.Frozen.ComputeDigest() != block.commitment.Frozen {
		return Registry{}, errors.New("frozen accounts do not match the certified state")
	}
	return Registry{uint32(o.Keys.Count), o.Frozen}, o.Keys.Verify(block.commitment.AccountKeys)
}

// AccountInfo is what a registrar or an approver may know about an account.
type AccountInfo struct {
	Block    CertifiedBlock
	Key      chain.Key
	FrozenBy ledger.RoleSet // 0 if the account is not frozen
	Balance  *uint64        // for auditors only
	// IsRevokedPayer is the validator's word that Key has lost the payer's role.
	IsRevokedPayer bool
}

// GetAccount returns an account's key and state.
func (c *Client) GetAccount(ctx context.Context, account uint32) (info AccountInfo, err error) {
	var registry Registry
	block, err := callProven(ctx, c, accountMethod, account, func(block CertifiedBlock, opening accountOpening) (err error) {
		if registry, err = opening.Registry.verify(block); err != nil || account >= registry.AccountCount {
			return err
		}
		key, isOpened := opening.Registry.Keys.GetItem(int(account))
		if !isOpened {
			return errors.New("response lacks the account's key")
		}
		info = AccountInfo{Block: block, Key: chain.Key(key), FrozenBy: registry.Frozen.FindRole(account), IsRevokedPayer: opening.IsRevokedPayer}
		roles, err := verifyRoles(block, opening.Roles)
		if err != nil || roles.FindRoles(c.callerKey)&ledger.RoleAuditor == 0 {
			return err
		}
		statement, err := ledger.DecodeStatement(opening.Statement)
		if err != nil || statement.Number != account || !statement.Verify(block.proof.Header.AccountRoot) {
			return errors.Join(errors.New("balance does not match the certified state"), err)
		}
		info.Balance = &statement.Balance
		return nil
	})
	if err == nil && account >= registry.AccountCount {
		err = fmt.Errorf("account %s does not exist in %v", ledger.FormatAccount(account), block)
	}
	return info, err
}

// Payout is the ledger's record of a payout, with the state of the accounts in the same block.
type Payout struct {
	*system.Payout // nil if the ledger has none
	Registry
	Block CertifiedBlock
}

// maxCachedPayouts covers the payouts that one review describes, and its own.
const maxCachedPayouts = 6

// GetPayout returns the whole payout with id, which the caller must not modify. Each call proves it anew, but downloads it
// only if it has changed.
func (c *Client) GetPayout(ctx context.Context, id ledger.PayoutID) (payout Payout, err error) {
	known := c.payouts[id]
	_, err = callProven(ctx, c, payoutMethod, payoutRequest{id, known.GetDigest()}, func(block CertifiedBlock, opening payoutOpening) error {
		record, payoutError := opening.Payout.Verify(block.commitment, id, known)
		registry, registryError := opening.Registry.verify(block)
		if err := errors.Join(payoutError, registryError); err != nil {
			return err
		}
		payout = Payout{record, registry, block}
		return nil
	})
	if err == nil && payout.Payout != nil {
		if known == nil && len(c.payouts)%maxCachedPayouts == 0 {
			c.payouts = make(map[ledger.PayoutID]*system.Payout)
		}
		c.payouts[id] = payout.Payout
	}
	return payout, err
}
