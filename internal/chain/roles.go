package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// Validate returns an error unless an office can work with the role keys.
func (r Roles) Validate() error {
	approvers := slices.Compact(slices.SortedFunc(slices.Values(r.Approvers), func(a, b Key) int { return slices.Compare(a[:], b[:]) }))
	if len(approvers) < 2 || len(r.Registrars) == 0 || r.TokenAuthority == (Key{}) {
		return errors.New("roles need two different approvers, a registrar and a token authority")
	}
	for _, key := range slices.Concat(r.Approvers, r.Registrars, r.Auditors, r.Payers, []Key{r.TokenAuthority}) {
		if _, isValid := curve.ConvertPublicKey(key); !isValid {
			return fmt.Errorf("role key %s is not an Ed25519 public key, or has low order, so that anybody could sign for it", key)
		}
	}
	return nil
}
