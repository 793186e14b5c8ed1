package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node/release"
)

// BuildUpgrade returns the upgrade to the release whose binaries, one for each platform, are at paths. It runs the
// first that this host can run.
func BuildUpgrade(ctx context.Context, paths []string) (*chain.Upgrade, error) {
	upgrade := new(chain.Upgrade)
	for _, path := range paths {
		hash, err := release.HashFile(path)
		if err != nil {
			return nil, err
		}
		upgrade.Binaries = append(upgrade.Binaries, hash)
	}
	var failures []error
	for _, path := range paths {
		description, err := release.Describe(ctx, path, "")
		if err == nil {
			upgrade.Version, upgrade.Format = description.Version, description.Format
			return upgrade, upgrade.Validate(chain.CurrentFormat)
		}
		failures = append(failures, fmt.Errorf("%s: %w", path, err))
	}
	return nil, errors.Join(failures...)
}

// StageBinary has the validator store the binary at path. It returns the open proposal that names it, or 0 if the
// network has already scheduled its upgrade. number is 0, or selects one of several such proposals.
func (a Admin) StageBinary(ctx context.Context, path string, number uint32) (uint32, error) {
	hash, err := release.HashFile(path)
	if err == nil {
		number, err = a.findUpgradeProposal(ctx, hash, number)
	}
	if err != nil {
		return 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("http://%s/upgrade/%d", a.address, number), file)
	if err != nil {
		return 0, err
	}
	return number, a.sendRequest(request, new(string))
}

func (a Admin) findUpgradeProposal(ctx context.Context, hash chain.Hash, number uint32) (uint32, error) {
	// A proposal that is applied between these calls is in both results.
	proposals, err := a.ListProposals(ctx)
	if err != nil {
		return 0, err
	}
	if status, err := a.GetStatus(ctx); err != nil || status.Upgrade != nil {
		return 0, err
	}
	var numbers []uint32
	for _, open := range proposals {
		if open.IsOpen() && open.Proposal.Upgrade != nil && slices.Contains(open.Proposal.Upgrade.Binaries, hash) && (number == 0 || number == open.Number) {
			numbers = append(numbers, open.Number)
		}
	}
	switch len(numbers) {
	case 0:
		return 0, fmt.Errorf("no open proposal names the binary's SHA-256 %s; see `mixledger roster proposals`", hash)
	case 1:
		return numbers[0], nil
	}
	return 0, fmt.Errorf("the proposals %v all name this binary; select one with --proposal", numbers)
}
