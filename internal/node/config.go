package node

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const configFormat = 1

// Config holds a validator's local settings. Protocol parameters are in the chain.
type Config struct {
	Format       int     `toml:"format"`
	Listen       string  `toml:"listen" comment:"UDP address for validators and phones, and TCP address for phones whose networks block UDP."`
	AdminAddress string  `toml:"admin_address" comment:"Status page, metrics and health checks. Reading needs no token and nothing is encrypted, so keep it on loopback."`
	APIAddress   string  `toml:"api_address" comment:"TCP address of the office API, for callers with a role key. Empty turns it off."`
	UplinkMbit   float64 `toml:"uplink_mbit_s" comment:"Upload rate of this host's link. Sending is paced just below it."`
	FullHistory  bool    `toml:"full_history,omitempty" comment:"Keep every block whole, as an auditor may, and not only a share of the old ones."`
	// AdminHosts holds the host names under which AdminAddress may be read, besides localhost and IP addresses.
	AdminHosts []string `toml:"admin_hosts,omitempty"`
	// MaxDatagramSize is the largest UDP payload that path MTU discovery tries towards other validators; 0 fits
	// an MTU of 1,500 B. A larger value saves CPU on links that carry it. See journal/separate-machines.md.
	MaxDatagramSize int `toml:"max_datagram_size,omitempty"`
	// LANAddresses holds, by member name, a further address of a validator behind the same router.
	LANAddresses map[string]netip.AddrPort `toml:"lan_addresses,omitempty"`
}

// GetDefaultConfig returns the settings of a validator whose public address is host:port.
func GetDefaultConfig(address string) Config {
	_, port, _ := net.SplitHostPort(address)
	return Config{Format: configFormat, Listen: net.JoinHostPort("0.0.0.0", port), AdminAddress: "127.0.0.1:7401", UplinkMbit: 20}
}

// LoadConfig reads the configuration in a node directory.
func LoadConfig(directory string) (Config, error) {
	path := filepath.Join(directory, ConfigFile)
	data, err := textfile.ReadFile(path, textfile.MaxSettingsSize)
	if err != nil {
		return Config{}, fmt.Errorf("%s is not a node directory (create one with `mixledger init`): %w", directory, err)
	}
	var config Config
	err = toml.NewDecoder(bytes.NewReader(textfile.Decode(data))).DisallowUnknownFields().Decode(&config)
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
	for name, address := range c.LANAddresses {
		if address.Port() == 0 {
			return fmt.Errorf("lan_addresses.%s: value has no IP address and port", name)
		}
	}
	if !(c.UplinkMbit >= 1 && c.UplinkMbit <= 100_000) {
		return fmt.Errorf("uplink_mbit_s: %v is not from 1 to 100000", c.UplinkMbit)
	}
	if size := c.MaxDatagramSize; size != 0 && (size < 1200 || size > 60000) {
		return fmt.Errorf("max_datagram_size: %d is not from 1200 to 60000", size)
	}
	return nil
}

// writeFile atomically replaces a file that only its owner can read.
func writeFile(directory, name string, data []byte) error {
	return vfs.ReplaceFileData(filepath.Join(directory, name), data)
}
