package office

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
)

// The ledger cannot tell a KnownHeight that offline approvers saw from one that they mistyped or guessed. So they pass it
// with a checksum, which the office's commands print only for a verified block.

// currentHeightRemedy says how a new proposal gets a current KnownHeight. An earlier --known-block overrides that of --api.
const currentHeightRemedy = "online without --known-block, or offline with the --known-block that office role list prints now"

// FormatKnownBlock returns the value of --known-block for height, which must be that of a verified block.
func FormatKnownBlock(genesis *chain.Genesis, height uint64) string {
	chainID := genesis.ID()
	digest := chain.ComputeHash("known block", binary.AppendUvarint(chainID[:], height))
	return fmt.Sprintf("%d-%x", height, digest[:4])
}

// ParseKnownBlock inverts FormatKnownBlock. An empty text gives height 0.
func ParseKnownBlock(genesis *chain.Genesis, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	number, _, _ := strings.Cut(text, "-")
	height, err := strconv.ParseUint(number, 10, 64)
	if err != nil || !strings.EqualFold(text, FormatKnownBlock(genesis, height)) {
		return 0, fmt.Errorf("--known-block is %q, expected HEIGHT-CHECKSUM as office submit, payout run or office role list has printed it on this network", text)
	}
	return height, nil
}

// CheckRepeatsKnown refuses a proposal that names repeated payouts without a KnownHeight. Such a name could cover a
// first approval that executes after the signatures.
func (p *Proposal) CheckRepeatsKnown() error {
	if len(p.listRepeats()) == 0 || p.KnownHeight != 0 {
		return nil
	}
	return errors.New("an offline --repeats needs --known-block, or it could acknowledge rows that the approvers have not seen; " +
		"make a new proposal without --repeats if it only removes rows. Otherwise submit the named payouts first, and then make a new proposal, " + currentHeightRemedy)
}
