package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The release of format 2 precommitted restarts outside the signing state, and listed those votes in this file.
const approvalFileNameV2 = "restart.bin"

// approvalV2 is a precommit of height for a restart that continues the block at baseHeight.
type approvalV2 struct{ baseHeight, height uint64 }

// hasOpenApprovalV2 reports whether one of approvals could still be part of a certificate above t.
func hasOpenApprovalV2(approvals []approvalV2, t *tip) bool {
	return slices.ContainsFunc(approvals, func(a approvalV2) bool {
		return a.height >= t.height && a.baseHeight >= t.roster.RestartHeight
	})
}

// readApprovalsV2 returns the approvals in directories, of which any may be nil.
func readApprovalsV2(directories ...vfs.FS) (approvals []approvalV2, err error) {
	for _, directory := range slices.DeleteFunc(directories, func(directory vfs.FS) bool { return directory == nil }) {
		content, err := vfs.ReadFile(directory, approvalFileNameV2)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		reader := wire.NewReader(content)
		reader.Bytes(1 + 4 + len(chain.Hash{})) // format, attempt and restart block
		baseHeight := reader.Uint64()
		for _, vote := range wire.ReadList(reader, len(content), chain.ReadVote) {
			approvals = append(approvals, approvalV2{baseHeight, vote.Height})
		}
		checksum := chain.ReadHash(reader)
		body := content[:max(0, len(content)-len(checksum))]
		if reader.Finish() != nil || checksum != chain.ComputeHash("restart approvals", body) {
			return nil, fmt.Errorf("%s in data/ or keys/ is corrupt; delete it only if that restart is complete",
				approvalFileNameV2)
		}
	}
	return approvals, nil
}
