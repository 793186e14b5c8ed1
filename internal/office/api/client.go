package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// ErrNoAccount reports that no account has the key that signed a query.
var ErrNoAccount = errors.New("no account has this key")

// Submit offers transactions to the ledger. Success does not mean that they will execute; resubmitting is safe.
func (c *Client) Submit(ctx context.Context, transactions []ledger.Transaction) error {
	_, err := callMethod(ctx, c, submitMethod, []byte(slices.Concat(transactions...)), nil)
	return err
}

func (c *Client) queryAccount(ctx context.Context, key ed25519.PrivateKey, query ledger.Query, check func(*ledger.Answer) error) error {
	_, err := callMethod(ctx, c, queryMethod, query.Sign(c.Genesis.ID(), key), func(sealed []byte) error {
		if len(sealed) == 0 {
			return ErrNoAccount
		}
		answer, err := ledger.OpenAnswer(key, sealed)
		if err != nil {
			return err
		}
		return check(answer)
	})
	return err
}

// GetStatement returns the state of the account that has key, proven against a certified header. account is its
// number, or nil to search for it.
func (c *Client) GetStatement(ctx context.Context, key ed25519.PrivateKey, account *uint32) (statement *ledger.Statement, err error) {
	query := ledger.Query{Kind: ledger.QueryFind}
	if account != nil {
		query = ledger.Query{Kind: ledger.QueryBalance, Account: *account}
	}
	err = c.queryAccount(ctx, key, query, func(answer *ledger.Answer) (err error) {
		if statement = answer.Statement; statement == nil || statement.Key != [32]byte(key.Public().(ed25519.PublicKey)) || account != nil && statement.Number != *account {
			return errors.New("answer has no statement of this account")
		}
		proof, err := c.fetchProof(ctx, c.addresses[c.addressIndex], statement.Height)
		if err == nil && !statement.Verify(proof.Header.AccountRoot) {
			err = fmt.Errorf("statement does not match the certified account root of height %d", statement.Height)
		}
		return err
	})
	return statement, err
}

// ListSent returns the account's executed transactions from index firstIndex of its history on, by sequence number,
// proven against statement. SentEntry.Match proves their outcomes.
func (c *Client) ListSent(ctx context.Context, key ed25519.PrivateKey, statement *ledger.Statement, firstIndex uint64) (map[uint64]ledger.SentEntry, error) {
	entries := make(map[uint64]ledger.SentEntry)
	for end := statement.Sent; end.Count > firstIndex; {
		err := c.queryAccount(ctx, key, ledger.Query{Kind: ledger.QuerySent, Account: statement.Number, End: end}, func(answer *ledger.Answer) error {
			if answer.Page == nil || len(answer.Page.Sent) == 0 || !answer.Page.Verify(end) {
				return fmt.Errorf("answer has no valid history page that ends at index %d", end.Count)
			}
			for _, entry := range answer.Page.Sent {
				entries[entry.Sequence] = entry
			}
			end = answer.Page.Start
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// GetBlocks returns some consecutive blocks from firstHeight on, at least one. The caller verifies them.
func (c *Client) GetBlocks(ctx context.Context, firstHeight uint64) ([]Block, error) {
	return callMethod(ctx, c, blocksMethod, firstHeight, func(blocks []Block) error {
		if len(blocks) == 0 {
			return fmt.Errorf("validator has no block at height %d", firstHeight)
		}
		return nil
	})
}

// GetAllocation returns the encoded opening accounts. The caller verifies them.
func (c *Client) GetAllocation(ctx context.Context) ([]byte, error) {
	return callMethod(ctx, c, allocationMethod, struct{}{}, nil)
}
