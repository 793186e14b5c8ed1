package api_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestUnreachableHostsDelayAConnectionByLessThanHalfABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		dial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
			if address == "honest:1" {
				return network.Dial(ctx, protocol, address)
			}
			select {
			case <-time.After(10 * time.Second):
			case <-t.Context().Done():
			}
			return nil, context.DeadlineExceeded
		}
		start := time.Now()
		client, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("registrar"), []string{"down:1", "down:2", "down:3", "honest:1"}, dial)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		_, err = client.GetRoles(t.Context())
		if elapsed, limit := time.Since(start), network.Genesis.Parameters.BlockInterval/2; err != nil || elapsed >= limit {
			t.Errorf("the first call ended after %v with the error %v, expected success within %v", elapsed, err, limit)
		}
	})
}
