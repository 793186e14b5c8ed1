package client

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/enrolment"
)

const rostersKey = "rosters"

// ImportRosters verifies the code that "mixledger registrar rosters" prints, and stores it for the next Open. A wallet
// needs it only if none of the validators that it knows, at first those of genesis, still answers at its address.
func ImportRosters(network *Network, store Store, code string) error {
	rosters, err := enrolment.DecodeRosters(code)
	if err == nil {
		err = network.shared.VerifyRosters(rosters)
	}
	if err != nil {
		return fmt.Errorf("%w: rosters: %w", ErrInvalidCode, err)
	}
	if err := store.Commit(map[string][]byte{rostersKey: encodeRecord(rosters)}); err != nil {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return nil
}
