package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/textfile"
)

// GenesisFormat is the format of a new network.
const GenesisFormat = CurrentFormat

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
	Format      Format     `json:"format"` // of block 1
	Name        string     `json:"name"`
	Time        time.Time  `json:"time"` // start of slot 0
	Currency    Currency   `json:"currency"`
	Parameters  Parameters `json:"parameters"` // of block 1; the Roster has the current ones
	Roles       Roles      `json:"roles"`
	AccountRoot Hash       `json:"account_root"` // of the opening allocation
	Members     []Member   `json:"members"`

	parametersV1 *parametersV1 // as read from a format 1 file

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

// genesisEncoding is the JSON form of a Genesis. The chain ID hashes it without ID, so a field that a later version
// adds, also to a nested type, must be omitted when zero.
type genesisEncoding struct {
	ID          Hash            `json:"id,omitzero"`
	Format      Format          `json:"format"`
	Name        string          `json:"name"`
	Time        time.Time       `json:"time"`
	Currency    Currency        `json:"currency"`
	Parameters  json.RawMessage `json:"parameters"`
	Roles       Roles           `json:"roles"`
	AccountRoot Hash            `json:"account_root"`
	Members     []Member        `json:"members"`
}

func (g *Genesis) buildEncoding() (genesisEncoding, error) {
	var parameters any = g.Parameters
	if g.Format == Format1 {
		parameters = g.getParametersV1()
	}
	encoded, err := json.Marshal(parameters)
	return genesisEncoding{Hash{}, g.Format, g.Name, g.Time, g.Currency, encoded, g.Roles, g.AccountRoot, g.Members}, err
}

func decodeStrictJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

// DecodeGenesis parses and validates a genesis file. VerifyPossessions is a separate, slower check.
func DecodeGenesis(data []byte) (*Genesis, error) {
	var file genesisEncoding
	err := decodeStrictJSON(textfile.Decode(data), &file)
	g := &Genesis{
		Format: file.Format, Name: file.Name, Time: file.Time, Currency: file.Currency,
		Roles: file.Roles, AccountRoot: file.AccountRoot, Members: file.Members,
	}
	if err == nil {
		err = g.decodeParameters(file.Parameters)
	}
	if err == nil {
		err = g.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if file.ID != g.ID() {
		return nil, fmt.Errorf("genesis: id is %s, but the contents hash to %s; the file was modified", file.ID, g.ID())
	}
	return g, nil
}

func (g *Genesis) decodeParameters(data []byte) error {
	switch {
	case g.Format == Format1:
		return g.decodeParametersV1(data)
	case g.Format > CurrentFormat:
		return nil // Validate names the format.
	}
	return decodeStrictJSON(data, &g.Parameters)
}

// LoadGenesis reads the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) {
	data, err := textfile.ReadFile(path, textfile.MaxSettingsSize)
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
	file, err := g.buildEncoding()
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	file.ID = g.ID()
	return json.MarshalIndent(file, "", "  ")
}

// Validate returns an error if no network can start from g.
func (g *Genesis) Validate() error {
	g.derived.once.Do(g.derive)
	switch {
	case g.Format < Format1 || g.Format > CurrentFormat:
		return fmt.Errorf("format is %d, expected 1 to %d", g.Format, CurrentFormat)
	case g.Currency.Decimals > 6:
		return fmt.Errorf("currency.decimals is %d, expected 0 to 6", g.Currency.Decimals)
	case g.derived.err != nil:
		return g.derived.err
	case g.parametersV1 != nil:
		return nil // The restart that leaves format 1 sets the parameters that validators run with.
	}
	return g.Parameters.validateInFormat(g.Format)
}

func (g *Genesis) derive() {
	file, buildErr := g.buildEncoding()
	encoded, encodeErr := json.Marshal(file)
	g.derived.id = ComputeHash("genesis", encoded)
	roster, rosterErr := NewRoster(0, g.Members, Protocol{Format: g.Format, Parameters: &g.Parameters})
	if g.derived.err = errors.Join(buildErr, encodeErr, rosterErr); g.derived.err != nil {
		return
	}
	g.derived.directory = &Directory{
		Roster: roster, Live: roster.occupied, Next: MixKeyTable{Epoch: 1}, Pending: MixKeyTable{Epoch: AnnouncementLead},
	}
	g.derived.header = Header{AccountRoot: g.AccountRoot, ExtensionHash: g.derived.id}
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
