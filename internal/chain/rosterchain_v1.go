package chain

import "fmt"

// verifyTransitionHeaderV1 checks the proof of a verified transition to roster, which has format 1. Such a roster
// does not hold the height of its change, so the proof may be that of a later block, which roster signs. The block is
// saved in either case if the certificate is a quorum of both rosters.
func verifyTransitionHeaderV1(scheme Scheme, chainID Hash, proof BlockProof, roster *Roster) error {
	if err := proof.Verify(scheme, chainID, roster); err != nil {
		return fmt.Errorf("format 1 cannot prove that this block holds the roster change: %w", err)
	}
	return nil
}
