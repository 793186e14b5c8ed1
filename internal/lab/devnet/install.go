package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// InstallOptions selects which validators Install sets up, and where.
type InstallOptions struct {
	// Executable is the mixledger binary. It defaults to the running program.
	Executable string
	// Directory receives the genesis file and one node directory for each validator.
	Directory    string
	LogDirectory string
	// Indexes lists the validators to install.
	Indexes []int
	// Start is the genesis time. Every machine of a network must pass the same one.
	Start time.Time
	// Configure, if not nil, adjusts each validator's configuration and test hooks. The validator then also
	// supports SetBlocked and FetchProfile.
	Configure func(index int, config *node.Config, hooks *labnode.Hooks)
}

// Cluster is the part of a network that runs on this machine.
type Cluster struct {
	Network     *Network
	Genesis     *chain.Genesis
	GenesisPath string
	Validators  []*Validator
}

// EstimateStartupTime returns about how long this machine takes to install and start validatorCount validators.
func (n *Network) EstimateStartupTime(validatorCount int) time.Duration {
	// Each validator copies the allocation and builds its state, partly on one thread.
	stateTime := time.Duration(n.countAccounts()) * 3 * time.Microsecond
	return time.Second + stateTime + time.Duration(validatorCount)*(500*time.Millisecond+stateTime)/time.Duration(runtime.NumCPU())
}

// Install sets up node directories without starting them. It keeps the data of validators that were
// installed before with the same start time, so a machine can resume after a power loss.
func (n *Network) Install(options InstallOptions) (cluster *Cluster, err error) {
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(os.MkdirAll(options.Directory, 0o700), os.MkdirAll(options.LogDirectory, 0o700)); err != nil {
		return nil, err
	}
	cluster = &Cluster{
		Network:     n,
		Genesis:     n.BuildGenesis(options.Start),
		GenesisPath: filepath.Join(options.Directory, node.GenesisFile),
		Validators:  make([]*Validator, len(options.Indexes)),
	}
	if err := cluster.writeGenesis(); err != nil {
		return nil, err
	}
	if len(options.Indexes) == 0 {
		return cluster, nil
	}
	allocationPath := filepath.Join(options.Directory, node.AllocationFile)
	if err := os.WriteFile(allocationPath, n.GetAllocation().Encode(), 0o600); err != nil {
		return nil, err
	}
	return cluster, RunParallel(len(options.Indexes), func(i int) (err error) {
		if cluster.Validators[i], err = cluster.installValidator(options, options.Indexes[i], allocationPath); err != nil {
			return fmt.Errorf("install %s: %w", FormatName(options.Indexes[i]), err)
		}
		return nil
	})
}

func (c *Cluster) writeGenesis() error {
	if previous, err := chain.LoadGenesis(c.GenesisPath); err == nil {
		// The file decides, because the template of an earlier release no longer encodes to its genesis.
		if !previous.Time.Equal(c.Genesis.Time) || !slices.Equal(previous.Members, c.Genesis.Members) {
			return fmt.Errorf("%s belongs to another run, which started at %s; remove its directory", c.GenesisPath, previous.Time.Format(time.RFC3339))
		}
		c.Genesis = previous
		return nil
	}
	data, err := c.Genesis.Encode()
	if err != nil {
		return err
	}
	return vfs.ReplaceFileData(c.GenesisPath, data)
}

func (c *Cluster) installValidator(options InstallOptions, index int, allocationPath string) (*Validator, error) {
	address := c.Genesis.Members[index].Address
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.Atoi(portText)
	if err != nil {
		return nil, err
	}
	if !IsLoopback(address) {
		host = "0.0.0.0"
	}
	v := &Validator{
		Index:        index,
		Layer:        int(c.Genesis.Members[index].Layer),
		Directory:    filepath.Join(options.Directory, FormatName(index)),
		LogPath:      filepath.Join(options.LogDirectory, FormatName(index)+".log"),
		APIAddress:   address,
		AdminAddress: net.JoinHostPort(LoopbackHost, strconv.Itoa(port+1)),
		executable:   options.Executable,
		threadCount:  computeThreadCount(len(options.Indexes)),
	}
	// node.InstallGenesis writes the genesis file last.
	if _, err := os.Stat(filepath.Join(v.Directory, node.GenesisFile)); err == nil {
		return v, adoptCopy(c.Network.getKeyDirectory(index), v.Directory)
	}
	config := node.GetDefaultConfig(address)
	config.Listen, config.AdminAddress = net.JoinHostPort(host, portText), v.AdminAddress
	config.APIAddress = config.Listen
	if err := errors.Join(os.RemoveAll(v.Directory), CopyDirectory(v.Directory, c.Network.getKeyDirectory(index))); err != nil {
		return nil, err
	}
	if options.Configure != nil {
		var hooks labnode.Hooks
		options.Configure(index, &config, &hooks)
		if err := hooks.Save(v.Directory); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(config.Save(v.Directory), node.RecordOrigin(v.Directory)); err != nil {
		return nil, err
	}
	return v, node.InstallGenesis(v.Directory, c.GenesisPath, allocationPath)
}

// adoptCopy declares validatorDirectory current if it has been copied with the whole network, which holds keyDirectory.
func adoptCopy(keyDirectory, validatorDirectory string) error {
	if node.CheckOrigin(keyDirectory).Kind != node.OriginCopy {
		return nil
	}
	return errors.Join(node.RecordOrigin(validatorDirectory), node.RecordOrigin(keyDirectory))
}

// computeThreadCount returns each validator's GOMAXPROCS. With the default, hundreds of processes
// would each spin and collect garbage on every core of the machine.
func computeThreadCount(validatorCount int) int {
	return min(runtime.NumCPU(), max(2, 3*runtime.NumCPU()/validatorCount))
}

// CopyDirectory copies a tree durably, with access for the owner only.
func CopyDirectory(destination, source string) error {
	tree := os.DirFS(source)
	return fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		}
		data, err := fs.ReadFile(tree, path)
		if err != nil {
			return err
		}
		return vfs.ReplaceFileData(filepath.Join(destination, path), data)
	})
}
