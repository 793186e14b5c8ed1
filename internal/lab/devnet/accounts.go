package devnet

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// deriveCredentials derives an account's keys from the network's random secret, so that the network
// directory stays small whatever the number of accounts.
func (n *Network) deriveCredentials(account uint32) client.Credentials {
	input := binary.BigEndian.AppendUint32(n.manifest.AccountSecret.Append(nil), account)
	return client.Credentials{
		Account:     account,
		Enrolled:    true,
		AccountSeed: chain.ComputeHash("devnet account seed", input),
		DeviceKey:   chain.ComputeHash("devnet device key", input),
	}
}

// IssueCredentials returns the keys of an opening account with a device token. It costs one RSA signature.
func (n *Network) IssueCredentials(account uint32) (client.Credentials, error) {
	return n.IssueSelectedCredentials(account, func([32]byte) bool { return true })
}

// IssueSelectedCredentials is IssueCredentials with the first of the account's device keys that isAccepted.
func (n *Network) IssueSelectedCredentials(account uint32, isAccepted func(deviceKey [32]byte) bool) (credentials client.Credentials, err error) {
	credentials = n.deriveCredentials(account)
	for !isAccepted(credentials.DeviceKey) {
		credentials.DeviceKey = chain.ComputeHash("devnet device key", credentials.DeviceKey[:])
	}
	credentials.Token, err = n.issuer.IssueUnblinded(credentials.GetDevicePublicKey())
	return credentials, err
}

// GetAllocation returns the opening accounts. The first call derives their public keys.
func (n *Network) GetAllocation() ledger.Allocation { return n.getAllocation() }

func (n *Network) countAccounts() int { return n.manifest.AccountCount + n.manifest.IdleAccountCount }

func (n *Network) deriveAllocation() ledger.Allocation {
	allocation := make(ledger.Allocation, n.countAccounts())
	parallel.RunRanges(n.manifest.AccountCount, 256, func(start, end int) {
		for account := start; account < end; account++ {
			credentials := n.deriveCredentials(uint32(account))
			allocation[account].Key = credentials.GetAccountPublicKey()
		}
	})
	// An idle account never signs, so its key is random bytes, which cost a thousandth of a key pair.
	idleKeys := rand.NewChaCha8(chain.ComputeHash("devnet idle keys", n.manifest.AccountSecret[:]))
	for account := range allocation {
		if allocation[account].Balance = n.manifest.InitialBalance; account >= n.manifest.AccountCount {
			_, _ = idleKeys.Read(allocation[account].Key[:]) // never fails
		}
	}
	return allocation
}
