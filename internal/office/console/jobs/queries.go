package jobs

import (
	"context"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
)

// A page makes the calls of this file itself, since it must not act on a guess about the ledger.

// FindRoles returns the roles that key has on the ledger now.
func (r *Runner) FindRoles(ctx context.Context, key chain.Key) (ledger.RoleSet, error) {
	client, err := api.Connect(ctx, r.Genesis, r.PayerKey, r.APIAddresses, r.Dial)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	proof, err := client.GetRoles(ctx)
	if err != nil {
		return 0, err
	}
	return proof.Roles.FindRoles(key), nil
}

// CountAccounts returns a proven number of accounts. It reads the ledger unless an earlier proof has neededCount.
func (r *Runner) CountAccounts(ctx context.Context, neededCount uint64) (uint32, error) {
	if count := r.accountCount.Load(); uint64(count) >= neededCount {
		return count, nil
	}
	session, err := r.connectOffice(ctx, r.PayerKey)
	if err != nil {
		return 0, err
	}
	defer session.Client.Close()
	err = r.readAccountCount(ctx, session)
	return r.accountCount.Load(), err
}

// readAccountCount raises r.accountCount to that of a current block.
func (r *Runner) readAccountCount(ctx context.Context, session *office.Office) error {
	if err := session.Client.WaitForCurrentBlock(ctx); err != nil {
		return err
	}
	statement, err := session.Client.GetStatement(ctx, r.PayerKey, nil)
	if err == nil {
		r.raiseAccountCount(statement.AccountCount)
	}
	return err
}

func (r *Runner) raiseAccountCount(count uint32) {
	for known := r.accountCount.Load(); known < count && !r.accountCount.CompareAndSwap(known, count); {
		known = r.accountCount.Load()
	}
}
