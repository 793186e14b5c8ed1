package api

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/ledger"
)

// ErrNoAccount reports that no account has the key that signed a query.
var ErrNoAccount = errors.New("no account has this key")

// Submit offers transactions to the ledger. Success does not mean that they will execute; resubmitting is safe.
func (c *Client) Submit(ctx context.Context, transactions []ledger.Transaction) error {
	_, err := callMethod(ctx, c, submitMethod, []byte(slices.Concat(transactions...)), nil)
	if err == nil {
		c.lastSubmitIndex = c.lastSuccessIndex
	}
	return err
}

// Resubmit is Submit to the validator after the one that accepted the last submission, which may have dropped it.
// It skips validators that have failed recently.
func (c *Client) Resubmit(ctx context.Context, transactions []ledger.Transaction) error {
	c.addressIndex = c.lastSubmitIndex
	c.rotateValidator()
	return c.Submit(ctx, transactions)
}

// StartBroadcast offers transaction once to each validator but the selected one, in the background, until stop is called.
func (c *Client) StartBroadcast(ctx context.Context, transaction ledger.Transaction) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for index, address := range c.addresses {
		if index != c.addressIndex {
			group.Go(func() {
				_ = postRequest(ctx, c.transport, "https://"+address+submitMethod.path, []byte(transaction), new(struct{}))
			})
		}
	}
	return func() { cancel(); group.Wait() }
}

// queryAccount returns the unverified answer of the validator at address.
func (c *Client) queryAccount(
	ctx context.Context, address string, key ed25519.PrivateKey, query ledger.Query,
) (*ledger.Answer, error) {
	var sealed []byte
	url, request := "https://"+address+queryMethod.path, query.Sign(c.Genesis.ID(), key)
	err := postRequest(ctx, c.transport, url, request, &sealed)
	if err == nil && len(sealed) == 0 {
		// An empty response has no height, so it counts only after a header at or above the verified one.
		_, err = c.fetchHeader(ctx, address, 0)
		if err == nil {
			err = postRequest(ctx, c.transport, url, request, &sealed)
		}
	}
	if err != nil {
		return nil, err
	}
	if len(sealed) == 0 {
		return nil, ErrNoAccount
	}
	return ledger.OpenAnswer(key, sealed)
}

// GetStatement returns the state of the account that has key, proven against a certified header. account is its
// number, or nil to search for it.
func (c *Client) GetStatement(ctx context.Context, key ed25519.PrivateKey, account *uint32) (statement *ledger.Statement, err error) {
	query := ledger.Query{Kind: ledger.QueryFind}
	if account != nil {
		query = ledger.Query{Kind: ledger.QueryBalance, Account: *account}
	}
	err = c.tryValidators(ctx, func(ctx context.Context, address string) error {
		answer, err := c.queryAccount(ctx, address, key, query)
		if err != nil {
			return err
		}
		if statement = answer.Statement; statement == nil || statement.Key != [32]byte(key.Public().(ed25519.PublicKey)) || account != nil && statement.Number != *account {
			return errors.New("answer has no statement of this account")
		}
		if err := c.checkHeight(statement.Height); err != nil {
			return err
		}
		proof, err := c.fetchProof(ctx, address, statement.Height)
		if err == nil && !statement.Verify(proof.Header.AccountRoot) {
			err = fmt.Errorf("statement does not match the certified account root of height %d", statement.Height)
		}
		return err
	})
	return statement, err
}

// ListSent returns the account's executed transactions from index firstIndex of its history on, by sequence number,
// proven against statement. It accepts only entries that prove their outcomes if they are one of transactions.
func (c *Client) ListSent(
	ctx context.Context, key ed25519.PrivateKey, statement *ledger.Statement, firstIndex uint64,
	transactions map[uint64]ledger.Transaction,
) (map[uint64]ledger.SentEntry, error) {
	entries := make(map[uint64]ledger.SentEntry)
	// One validator serves all pages, since the request for a page repeats an unverified height from the one before.
	err := c.tryValidators(ctx, func(ctx context.Context, address string) error {
		for end := statement.Sent; end.Count > firstIndex; {
			query := ledger.Query{Kind: ledger.QuerySent, Account: statement.Number, End: end}
			answer, err := c.queryAccount(ctx, address, key, query)
			if err != nil {
				return err
			}
			if answer.Page == nil || len(answer.Page.Sent) == 0 || !answer.Page.Verify(end) {
				return fmt.Errorf("answer has no valid history page that ends at index %d", end.Count)
			}
			for _, entry := range answer.Page.Sent {
				if transaction := transactions[entry.Sequence]; transaction != nil {
					if _, verdict := entry.Match(transaction); verdict == ledger.VerdictUnknown {
						return fmt.Errorf("answer withholds the outcomes of sequence number %d", entry.Sequence)
					}
				}
				entries[entry.Sequence] = entry
			}
			end = answer.Page.Start
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// GetBlocks returns some consecutive blocks from firstHeight on, from the first validator whose first block verifyFirst
// accepts. The caller verifies the others. Validators take turns, since one could serve a single block per call.
func (c *Client) GetBlocks(ctx context.Context, firstHeight uint64, verifyFirst func(Block) error) ([]Block, error) {
	defer func() {
		c.addressIndex = c.lastSuccessIndex
		c.rotateValidator()
	}()
	return callMethod(ctx, c, blocksMethod, firstHeight, func(_ context.Context, blocks []Block) error {
		if len(blocks) == 0 {
			lagError := c.checkHeight(firstHeight - 1)
			return errors.Join(fmt.Errorf("validator has no block at height %d", firstHeight), lagError)
		}
		return verifyFirst(blocks[0])
	})
}

// GetAllocation returns the first encoding of the opening accounts that verify accepts.
func (c *Client) GetAllocation(ctx context.Context, verify func([]byte) error) ([]byte, error) {
	return callMethod(ctx, c, allocationMethod, struct{}{}, func(_ context.Context, allocation []byte) error {
		return verify(allocation)
	})
}
