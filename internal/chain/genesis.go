package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/textfile"
)

// GenesisFormat is the version of the genesis file.
const GenesisFormat = 1

// Roles holds the Ed25519 public keys that may take administrative actions.
type Roles struct {
	Approvers      []Key `json:"approvers"`        // two sign each issue, payout and key replacement
	Registrars     []Key `json:"registrars"`       // enrol and freeze accounts
	Auditors       []Key `json:"auditors"`         // read blocks and accounts
	Payers         []Key `json:"payers,omitempty"` // submit approved payouts through the API
	TokenAuthority Key   `json:"token_authority"`  // certifies the keys that sign device tokens
}

// Genesis is the root of trust of one network. It must not be modified after the first method call.
type Genesis struct {
	Format      int        `json:"format"`
	Name        string     `json:"name"`
	Time        time.Time  `json:"time"` // start of slot 0
	Currency    Currency   `json:"currency"`
	Parameters  Parameters `json:"parameters"`
	Roles       Roles      `json:"roles"`
	AccountRoot Hash       `json:"account_root"` // of the opening allocation
	Members     []Member   `json:"members"`

	derived struct {
		once      sync.Once
		id        Hash
		directory *Directory
		header    Header
		err       error
	}
}

// Currency describes the ledger's unit. Amounts are integers of 10^-Decimals of it.
type Currency struct {
	Code     string `json:"code"`
	Decimals uint8  `json:"decimals"`
}

// genesisFile adds the ID as a checksum.
type genesisFile struct {
	ID Hash `json:"id"`
	*Genesis
}

// DecodeGenesis parses and validates a genesis file. VerifyPossessions is a separate, slower check.
func DecodeGenesis(data []byte) (*Genesis, error) {
	file := genesisFile{Genesis: new(Genesis)}
	decoder := json.NewDecoder(bytes.NewReader(textfile.Decode(data)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&file); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if file.ID != file.Genesis.ID() {
		return nil, fmt.Errorf("genesis: id is %s, but the contents hash to %s; the file was modified", file.ID, file.Genesis.ID())
	}
	return file.Genesis, nil
}

// LoadGenesis reads the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return DecodeGenesis(data)
}

// Encode validates g and returns the contents of its file.
func (g *Genesis) Encode() ([]byte, error) {
	if err := g.Validate(); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return json.MarshalIndent(genesisFile{g.ID(), g}, "", "  ")
}

// Validate returns an error if no network can start from g.
func (g *Genesis) Validate() error {
	g.derived.once.Do(g.derive)
	switch {
	case g.Format != GenesisFormat:
		return fmt.Errorf("format is %d, expected %d", g.Format, GenesisFormat)
	case g.Currency.Decimals > 6:
		return fmt.Errorf("currency.decimals is %d, expected 0 to 6", g.Currency.Decimals)
	case g.derived.err != nil:
		return g.derived.err
	}
	return g.Parameters.Validate()
}

func (g *Genesis) derive() {
	// The ID hashes this encoding, so a field that a later version adds must be omitted when zero.
	encoded, encodeErr := json.Marshal(g)
	g.derived.id = ComputeHash("genesis", encoded)
	roster, rosterErr := NewRoster(0, g.Members)
	if g.derived.err = errors.Join(encodeErr, rosterErr); g.derived.err != nil {
		return
	}
	g.derived.directory = &Directory{
		Roster: roster, Live: roster.occupied, Next: MixKeyTable{Epoch: 1}, Pending: MixKeyTable{Epoch: AnnouncementLead},
	}
	g.derived.header = Header{AccountRoot: g.AccountRoot, DetailHash: g.derived.id}
	g.derived.directory.FillHeader(&g.derived.header)
}

// ID returns the chain ID, which every signature covers.
func (g *Genesis) ID() Hash {
	g.derived.once.Do(g.derive)
	return g.derived.id
}

// Directory returns the directory at height 0 of a valid genesis.
func (g *Genesis) Directory() *Directory {
	g.derived.once.Do(g.derive)
	return g.derived.directory
}

// Header returns the header at height 0 of a valid genesis.
func (g *Genesis) Header() Header {
	g.derived.once.Do(g.derive)
	return g.derived.header
}

// GetSlot returns the slot that contains networkTime, or 0 before genesis.
func (g *Genesis) GetSlot(networkTime time.Time) uint64 {
	return uint64(max(0, networkTime.Sub(g.Time)/g.Parameters.BlockInterval))
}

// GetSlotStart returns the network time of slot's boundary.
func (g *Genesis) GetSlotStart(slot uint64) time.Time {
	return g.Time.Add(time.Duration(slot) * g.Parameters.BlockInterval)
}
