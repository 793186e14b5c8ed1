package node

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const configFormat = 1

// Config holds a validator's local settings. Protocol parameters are in genesis.
type Config struct {
	Format       int     `toml:"format"`
	Listen       string  `toml:"listen" comment:"UDP address for validators and phones."`
	AdminAddress string  `toml:"admin_address" comment:"Status page, metrics and health checks. It has no authentication, so keep it on loopback."`
	APIAddress   string  `toml:"api_address" comment:"TCP address of the office API, for role keys from genesis. Empty turns it off."`
	UplinkMbit   float64 `toml:"uplink_mbit_s" comment:"Upload rate of this host's link. Sending is paced just below it."`
	// MaxDatagramSize is the largest UDP payload to other validators; 0 fits an MTU of 1,500 B. A larger
	// value saves CPU, but every link between validators must carry it. See journal/separate-machines.md.
	MaxDatagramSize int `toml:"max_datagram_size,omitempty"`
	// Testing is for benchmarks and test networks.
	Testing TestingConfig `toml:"testing,omitempty"`
}

// TestingConfig holds the switches that a production validator leaves unset.
type TestingConfig struct {
	// LinkProfile names the netem profile that is emulated below the transport.
	LinkProfile string `toml:"link_profile,omitempty"`
	LinkSeed    uint64 `toml:"link_seed,omitempty"`
	// DisableScheduler sends without pacing or priorities. It gains nothing, lets block traffic delay mix
	// departures, and exists to measure that (journal/coupling.md).
	DisableScheduler bool `toml:"disable_scheduler,omitempty"`
	// DebugEndpoints adds /debug/pprof and PUT /blocked, which partitions the validator, to the admin
	// server. It is off because any local user could call them.
	DebugEndpoints bool `toml:"debug_endpoints,omitempty"`
	// ClockSkewSeconds is added to the wall clock.
	ClockSkewSeconds float64 `toml:"clock_skew_s,omitempty"`
}

// GetDefaultConfig returns the settings of a validator whose public address is host:port.
func GetDefaultConfig(address string) Config {
	_, port, _ := net.SplitHostPort(address)
	return Config{Format: configFormat, Listen: net.JoinHostPort("0.0.0.0", port), AdminAddress: "127.0.0.1:7401", UplinkMbit: 20}
}

// LoadConfig reads the configuration in a node directory.
func LoadConfig(directory string) (Config, error) {
	path := filepath.Join(directory, ConfigFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("%s is not a node directory (create one with `mixledger init`): %w", directory, err)
	}
	var config Config
	err = toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))).DisallowUnknownFields().Decode(&config)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = fmt.Errorf("%s: unknown key", strings.Join(unknown.Errors[0].Key(), "."))
	} else if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		err = fmt.Errorf("%w\n%s", err, syntax.String())
	} else if err == nil {
		err = config.Validate()
	}
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Save replaces the configuration in a node directory.
func (c Config) Save(directory string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return writeFile(directory, ConfigFile, data)
}

// Validate returns an error that names the first invalid key.
func (c Config) Validate() error {
	if c.Format != configFormat {
		return fmt.Errorf("format: value is %d, expected %d", c.Format, configFormat)
	}
	addresses := [][2]string{{"listen", c.Listen}, {"admin_address", c.AdminAddress}}
	if c.APIAddress != "" {
		addresses = append(addresses, [2]string{"api_address", c.APIAddress})
	}
	for _, field := range addresses {
		if _, err := netip.ParseAddrPort(field[1]); err != nil {
			return fmt.Errorf("%s: %q is not an IP address and port", field[0], field[1])
		}
	}
	if !(c.UplinkMbit >= 1 && c.UplinkMbit <= 100_000) {
		return fmt.Errorf("uplink_mbit_s: %v is not from 1 to 100000", c.UplinkMbit)
	}
	if size := c.MaxDatagramSize; size != 0 && (size < 1200 || size > 60000) {
		return fmt.Errorf("max_datagram_size: %d is not from 1200 to 60000", size)
	}
	if _, err := c.lookupProfile(); err != nil {
		return fmt.Errorf("testing.link_profile: %w", err)
	}
	return nil
}

func (c Config) lookupProfile() (*netem.Profile, error) {
	if c.Testing.LinkProfile == "" {
		return nil, nil
	}
	return netem.LookupProfile(c.Testing.LinkProfile)
}

// writeFile atomically replaces a file that only its owner can read.
func writeFile(directory, name string, data []byte) error {
	fs, err := vfs.OpenOS(directory)
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(fs, name, data)
}
