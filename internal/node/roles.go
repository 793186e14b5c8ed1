package node

import "github.com/bilvana/mixledger/internal/ledger"

// listTokenAuthorities follows the ledger's role keys. Until the ledger is loaded, it admits nobody.
func (n *Node) listTokenAuthorities() (keys [][32]byte) {
	if state := n.ledgerState.Load(); state != nil {
		for _, key := range state.GetSystem().Roles.ListKeys(ledger.RoleTokenAuthority) {
			keys = append(keys, key)
		}
	}
	return keys
}
