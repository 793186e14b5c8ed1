package approver

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The ledger does not know where the bank pays, so a console that loses its records loses the bank's file of shops that
// are debited. Each approver's computer therefore stores a settlement before its signature leaves, and returns it to a
// console that lacks it. The first approver's copy then needs a second signature again. A copy has names, so it is encrypted under the approver's key.

const (
	copySuffix = ".settlement"
	// recoveryTimeout bounds the time for which the inbox's page waits for the validators.
	recoveryTimeout = 30 * time.Second
)

// FormatCopyID returns the ID of the copy of the proposal with salt that has approvalCount approvals.
func FormatCopyID(salt []byte, approvalCount int) string {
	return fmt.Sprintf("%x-%d", salt, approvalCount)
}

// newCopyCipher returns the cipher of the copies. The prefix of their names sets apart those of other keys and networks.
func (s *Server) newCopyCipher() (_ cipher.AEAD, namePrefix string) {
	chainID := s.Genesis.ID()
	secret, _ := hkdf.Key(sha256.New, s.Key.Seed(), chainID[:], "mixledger settlement copies", 36) // The length is valid.
	block, _ := aes.NewCipher(secret[:32])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead, fmt.Sprintf("%x-", secret[32:])
}

func (s *Server) storeCopy(settlement SettlementCopy, proposal *office.Proposal) error {
	aead, prefix := s.newCopyCipher()
	encoded, _ := json.Marshal(settlement) // Its fields always encode.
	directory, err := vfs.NewOS(s.SettlementDirectory)
	if err == nil {
		err = vfs.WriteFileAtomic(directory, prefix+FormatCopyID(proposal.Salt[:], len(proposal.Approvals))+copySuffix, aead.Seal(nil, nil, encoded, nil))
	}
	if err != nil {
		return fmt.Errorf("cannot keep a copy of the settlement; free some space, or pass another directory as --settlements: %w", err)
	}
	return nil
}

// recoverSettlements returns to the console each executed copy whose ID is not among knownIDs, and reports whether there was one.
func (s *Server) recoverSettlements(ctx context.Context, knownIDs []string) (hasRecovered bool, _ error) {
	entries, err := os.ReadDir(s.SettlementDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	aead, prefix := s.newCopyCipher()
	for _, entry := range entries {
		name, isOwn := strings.CutPrefix(entry.Name(), prefix)
		if id, isCopy := strings.CutSuffix(name, copySuffix); isOwn && isCopy && !slices.Contains(knownIDs, id) {
			path := filepath.Join(s.SettlementDirectory, entry.Name())
			isRecovered, copyError := s.recoverCopy(ctx, aead, path)
			if hasRecovered = hasRecovered || isRecovered; copyError != nil {
				err = errors.Join(err, fmt.Errorf("the console lacks the settlement in %s, which you have signed and which may have executed: %w", path, copyError))
			}
		}
	}
	return hasRecovered, err
}

// recoverCopy sends only a settlement that has executed. Another may have been withdrawn, and the console would submit it.
func (s *Server) recoverCopy(ctx context.Context, aead cipher.AEAD, path string) (isRecovered bool, _ error) {
	var settlement SettlementCopy
	encoded, err := os.ReadFile(path)
	if err == nil {
		encoded, err = aead.Open(nil, nil, encoded, nil)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &settlement)
	}
	proposal := new(office.Proposal)
	if err == nil {
		err = proposal.UnmarshalBinary(settlement.Proposal)
	}
	if err != nil {
		return false, err
	}
	client, err := api.Connect(ctx, s.Genesis, s.Key, s.APIAddresses, s.Dial)
	if err != nil {
		return false, err
	}
	defer client.Close()
	session := &office.Office{Client: client, Key: s.Key}
	now, err := session.GetTime(ctx)
	if err != nil {
		return false, err
	}
	switch executed, err := session.ReadSettlement(ctx, proposal); {
	case len(executed) > 0:
		return true, s.callConsole(ctx, http.MethodPost, "/approvals/settlements", encoded, nil)
	case err == nil && proposal.CheckExpiry(s.Genesis, now.Add(-office.MaxClockDifference)) != nil:
		return false, os.Remove(path)
	default:
		return false, api.IgnoreIncomplete(err)
	}
}
