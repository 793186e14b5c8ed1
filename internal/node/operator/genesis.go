package operator

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/rostertext"
)

// AssembleGenesis completes genesis, whose Members are the operators' descriptors in any order, and writes
// it to outputDirectory with an empty allocation. Equal inputs give the same file on every machine.
func AssembleGenesis(genesis *chain.Genesis, outputDirectory string) error {
	var allocation ledger.Allocation
	slices.SortFunc(genesis.Members, func(a, b chain.Member) int { return cmp.Compare(a.Name, b.Name) })
	chain.AssignLayers(genesis.Members)
	genesis.Format, genesis.Time, genesis.AccountRoot = chain.GenesisFormat, genesis.Time.UTC(), allocation.ComputeRoot()
	data, err := genesis.Encode()
	if err == nil {
		err = checkGenesis(genesis, allocation)
	}
	if err == nil {
		err = os.MkdirAll(outputDirectory, 0o755)
	}
	if err == nil {
		err = createFile(filepath.Join(outputDirectory, node.GenesisFile), data)
	}
	if err == nil {
		err = createFile(filepath.Join(outputDirectory, node.AllocationFile), allocation.Encode())
	}
	return err
}

// VerifyGenesis checks the genesis and allocation in networkDirectory.
func VerifyGenesis(networkDirectory string) (*chain.Genesis, error) {
	genesis, genesisErr := chain.LoadGenesis(filepath.Join(networkDirectory, node.GenesisFile))
	allocation, allocationErr := node.LoadAllocation(networkDirectory)
	if err := cmp.Or(genesisErr, allocationErr); err != nil {
		return nil, err
	}
	return genesis, checkGenesis(genesis, allocation)
}

func checkGenesis(genesis *chain.Genesis, allocation ledger.Allocation) error {
	roster := genesis.Directory().Roster
	sizes := []int{len(roster.Layer(1)), len(roster.Layer(2)), len(roster.Layer(3))}
	switch {
	case slices.Max(sizes)-slices.Min(sizes) > 1:
		return fmt.Errorf("layers have %v members, which is not balanced", sizes)
	case allocation.ComputeRootInFormat(genesis.Format) != genesis.AccountRoot:
		return fmt.Errorf("%s does not match account_root", node.AllocationFile)
	}
	return cmp.Or(genesis.Roles.Validate(), chain.VerifyPossessions(new(bls.Scheme), genesis.Members))
}

// InstallGenesis verifies the network in networkDirectory and installs it in nodeDirectory. isMember is
// false for a validator that joins later, through a roster change.
func InstallGenesis(networkDirectory, nodeDirectory string) (genesis *chain.Genesis, isMember bool, err error) {
	if genesis, err = VerifyGenesis(networkDirectory); err != nil {
		return nil, false, err
	}
	own, err := ReadJSON[chain.Member](filepath.Join(nodeDirectory, node.DescriptorFile))
	if err != nil {
		return nil, false, err
	}
	id, isMember := genesis.Directory().Roster.FindVoteKey(own.VoteKey)
	if isMember {
		if own.Layer = genesis.Members[id].Layer; own != genesis.Members[id] {
			return nil, false, fmt.Errorf("the entry of %s in genesis differs from its %s", own.Name, node.DescriptorFile)
		}
	}
	err = node.InstallGenesis(nodeDirectory, filepath.Join(networkDirectory, node.GenesisFile), filepath.Join(networkDirectory, node.AllocationFile))
	return genesis, isMember, err
}

// DescribeGenesis returns what an operator should compare with the others before starting.
func DescribeGenesis(genesis *chain.Genesis) string {
	var text strings.Builder
	fmt.Fprintf(&text, "network %q, chain ID %s\n", genesis.Name, genesis.ID())
	fmt.Fprintf(&text, "starts %s; currency %q with %d decimals\n", genesis.Time.Format(time.RFC3339), genesis.Currency.Code, genesis.Currency.Decimals)
	if reflect.DeepEqual(genesis.Parameters, chain.GetDefaultParameters("")) {
		text.WriteString("parameters: the defaults\n")
	} else {
		fmt.Fprintf(&text, "parameters: NOT the defaults: %+v\n", genesis.Parameters)
	}
	return text.String() + rostertext.DescribeRoles(genesis.Roles) + rostertext.DescribeRoster(genesis.Directory().Roster)
}
