package api

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// networkMethod also answers while the validator is not ready, which is when the office needs it most.
var networkMethod = method[struct{}, json.RawMessage]{"/v5/network", ledger.AllRoles}

// NetworkReporter is a Backend that serves an overview.Report.
type NetworkReporter interface {
	ReadNetworkReport() (json.RawMessage, error)
}

func (c call) readNetworkReport(struct{}) (json.RawMessage, error) {
	if reporter, ok := c.backend.(NetworkReporter); ok {
		return reporter.ReadNetworkReport()
	}
	return nil, errors.New("this server has no network report")
}

// GetNetworkReport passes each validator's report, with the roster that chains from genesis, to accept until that succeeds.
func (c *Client) GetNetworkReport(ctx context.Context, accept func(report []byte, roster *chain.Roster) error) error {
	return c.tryValidators(ctx, func(ctx context.Context, address string) error {
		var report json.RawMessage
		if _, err := c.fetchHeader(ctx, address, 0); err != nil {
			return err
		}
		if err := postRequest(ctx, c.transport, "https://"+address+networkMethod.path, struct{}{}, &report); err != nil {
			return err
		}
		return accept(report, c.rosters.Load().Roster)
	})
}
