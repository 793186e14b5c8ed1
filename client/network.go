package client

import (
	"time"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
)

// Network is the root of trust of one network. Clients that share a Network verify each
// public certificate once. It is safe for concurrent use.
type Network struct {
	genesis *chain.Genesis
	scheme  chain.Scheme
	shared  *connection.Network
}

// NewNetwork parses the contents of genesis.json.
func NewNetwork(genesisFile []byte) (*Network, error) {
	genesis, err := chain.DecodeGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	return newNetwork(genesis, new(bls.Scheme)), nil
}

func newNetwork(genesis *chain.Genesis, scheme chain.Scheme) *Network {
	return &Network{genesis: genesis, scheme: scheme, shared: connection.NewNetwork(genesis, scheme)}
}

// ID returns the hexadecimal hash of genesis.
func (n *Network) ID() string { return n.genesis.ID().String() }

// GetTimeTolerance returns how long after IncomingPayment.NextBlockTime a payment can have been made, by the time of any
// other block. The next block's round begins after the payment, and its slot is the one of that moment's hand-off.
// Validators accept a slot that is 5 s early or late.
func (n *Network) GetTimeTolerance() time.Duration {
	const slotTolerance = 5 * time.Second
	return n.genesis.Parameters.BlockInterval + 2*slotTolerance
}

// MayHaveUnfundedPayouts reports whether the network began before ledger format 3. A payout of that time debits its
// payers, and a phone cannot tell it from one that holds its own money.
func (n *Network) MayHaveUnfundedPayouts() bool { return n.genesis.Format < chain.Format3 }

// Currency returns the currency's code and the number of decimals in one major unit.
func (n *Network) Currency() (code string, decimals int) {
	return n.genesis.Currency.Code, int(n.genesis.Currency.Decimals)
}
