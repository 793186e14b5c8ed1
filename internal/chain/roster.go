package chain

import (
	"encoding/binary"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// Mix layers, as Member.Layer numbers them.
const (
	LayerEntry  = 1
	LayerMiddle = 2
	LayerExit   = 3
	LayerCount  = 3
)

const (
	// MaxStake bounds one member's stake, so that three times the total fits in 64 bits.
	MaxStake       = 1 << 48
	maxNameSize    = 40
	maxAddressSize = 255
	// MinMixUplinkMbit is the upload rate below which a member should declare HasSlowUplink.
	MinMixUplinkMbit = 10
	// slowUplinkFlag is added to the encoded layer.
	slowUplinkFlag = 0x80
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// Member is a validator's public descriptor. A Member with zero Stake is a vacant ID.
type Member struct {
	Name       string    `json:"name"`
	Address    string    `json:"address"` // UDP host:port, for validators and phones
	Stake      uint64    `json:"stake"`
	VoteKey    VoteKey   `json:"vote_key"`
	Possession Signature `json:"possession"` // proof of possession of VoteKey
	LinkKey    Key       `json:"link_key"`   // Noise static key
	MixKey     Key       `json:"mix_key"`    // used until a MixKeyTable holds a key for this member
	// HasSlowUplink keeps the member in reserve as a mix: see Roster.SelectMixes. It is false before format 3.
	HasSlowUplink bool `json:"slow_uplink,omitempty"`

	// The roster assigns the fields below.
	Layer uint8 `json:"layer,omitempty"`
	// FirstTableEpoch is the first MixKeyTable whose entry at this ID belongs to this member.
	FirstTableEpoch uint32 `json:"first_table_epoch,omitempty"`
}

// Validate checks the fields that an operator chooses.
func (m Member) Validate() error {
	if len(m.Name) > maxNameSize || !namePattern.MatchString(m.Name) {
		return fmt.Errorf("name %q must have 1 to %d letters, digits, '.', '_' or '-'", m.Name, maxNameSize)
	}
	if m.Stake == 0 || m.Stake > MaxStake {
		return fmt.Errorf("validator %s: stake %d must be from 1 to %d", m.Name, m.Stake, uint64(MaxStake))
	}
	host, portText, _ := net.SplitHostPort(m.Address)
	port, err := strconv.ParseUint(portText, 10, 16)
	// A member chooses its address alone, and JSON would alter invalid UTF-8.
	if err != nil || port == 0 || host == "" || len(m.Address) > maxAddressSize || !utf8.ValidString(m.Address) {
		return fmt.Errorf("validator %s: address %q must be host:port", m.Name, m.Address)
	}
	if curve.IsLowOrder(m.LinkKey) || curve.IsLowOrder(m.MixKey) {
		return fmt.Errorf("validator %s: link_key and mix_key must be set, and not of low order", m.Name)
	}
	return nil
}

// Append appends the binary form.
func (m Member) Append(buffer []byte) []byte {
	buffer = wire.AppendSized(buffer, []byte(m.Name))
	buffer = wire.AppendSized(buffer, []byte(m.Address))
	buffer = binary.AppendUvarint(buffer, m.Stake)
	buffer = append(append(buffer, m.VoteKey[:]...), m.Possession[:]...)
	layer := m.Layer
	if m.HasSlowUplink {
		layer |= slowUplinkFlag
	}
	buffer = append(m.MixKey.Append(m.LinkKey.Append(buffer)), layer)
	return binary.BigEndian.AppendUint32(buffer, m.FirstTableEpoch)
}

// ReadMember reads a Member.
func ReadMember(reader *wire.Reader) (m Member) {
	m.Name, m.Address = string(reader.Sized(maxNameSize)), string(reader.Sized(maxAddressSize))
	m.Stake = reader.Uvarint()
	reader.Fill(m.VoteKey[:])
	m.Possession, m.LinkKey, m.MixKey = ReadSignature(reader), ReadKey(reader), ReadKey(reader)
	layer := reader.Uint8()
	m.Layer, m.HasSlowUplink, m.FirstTableEpoch = layer&^slowUplinkFlag, layer&slowUplinkFlag != 0, reader.Uint32()
	return m
}

// Roster is an immutable validator set with the protocol that it runs. Epoch counts the changes since genesis.
type Roster struct {
	Epoch   uint32   `json:"epoch"`
	Members []Member `json:"members"` // indexed by ValidatorID
	Protocol

	hash       Hash
	totalStake uint64
	occupied   Bitmap
	layers     [LayerCount][]ValidatorID
	// fast and slow hold each layer's members by HasSlowUplink.
	fast, slow   [LayerCount]Bitmap
	regularMixes [LayerCount][]ValidatorID
	// reserveEntries holds the entries that regularMixes lacks.
	reserveEntries []ValidatorID
}

// NewRoster validates members, which it retains. It does not verify proofs of possession.
func NewRoster(epoch uint32, members []Member, protocol Protocol) (*Roster, error) {
	if len(members) > MaxValidators {
		return nil, fmt.Errorf("%d validators exceed the limit of %d", len(members), MaxValidators)
	}
	roster := &Roster{Epoch: epoch, Members: members, Protocol: protocol}
	owners := make(map[[2]string]string)
	for index, member := range members {
		if member == (Member{}) {
			continue
		}
		if err := member.Validate(); err != nil {
			return nil, err
		}
		if member.Layer < LayerEntry || member.Layer > LayerExit {
			return nil, fmt.Errorf("validator %s: layer %d must be 1, 2 or 3", member.Name, member.Layer)
		}
		for _, field := range [][2]string{
			{"name", member.Name}, {"address", member.Address}, {"vote_key", string(member.VoteKey[:])},
			{"link_key", string(member.LinkKey[:])}, {"mix_key", string(member.MixKey[:])},
		} {
			if owner, found := owners[field]; found {
				return nil, fmt.Errorf("validators %s and %s have the same %s", owner, member.Name, field[0])
			}
			owners[field] = member.Name
		}
		roster.totalStake += member.Stake
		roster.occupied.Set(ValidatorID(index))
		roster.layers[member.Layer-1] = append(roster.layers[member.Layer-1], ValidatorID(index))
		if member.HasSlowUplink {
			roster.slow[member.Layer-1].Set(ValidatorID(index))
		} else {
			roster.fast[member.Layer-1].Set(ValidatorID(index))
		}
	}
	mixes := roster.SelectMixes(roster.occupied)
	roster.reserveEntries = slices.Collect(roster.GetLayerSet(LayerEntry).Subtract(mixes).All())
	for index, layer := range roster.layers {
		roster.regularMixes[index] = slices.DeleteFunc(slices.Clone(layer), func(id ValidatorID) bool { return !mixes.Has(id) })
		if len(layer) == 0 {
			return nil, fmt.Errorf("layer %d has no validator; a network needs at least %d validators", index+1, LayerCount)
		}
	}
	roster.hash = ComputeHash("roster", roster.Append(nil))
	return roster, nil
}

// Append appends the binary form. Format 1 has only the epoch and the members. Later formats put an empty member
// list, which format 1 does not allow, and the protocol between the two.
func (r *Roster) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, r.Epoch)
	if r.Format > Format1 {
		buffer = appendProtocol(append(buffer, 0), &r.Protocol)
	}
	return wire.AppendList(buffer, r.Members)
}

// ReadRoster reads a Roster of the network of g. It returns nil after an error.
func (g *Genesis) ReadRoster(reader *wire.Reader) *Roster {
	epoch, members := reader.Uint32(), wire.ReadList(reader, MaxValidators, ReadMember)
	protocol := Protocol{Format: Format1, Parameters: &g.Parameters}
	if len(members) == 0 {
		protocol, members = readProtocol(reader), wire.ReadList(reader, MaxValidators, ReadMember)
	}
	roster, err := NewRoster(epoch, members, protocol)
	if err != nil {
		reader.Fail("roster: %v", err)
	}
	return roster
}

// Hash returns the value of Header.RosterHash.
func (r *Roster) Hash() Hash { return r.hash }

// Occupied returns the IDs of all members.
func (r *Roster) Occupied() Bitmap { return r.occupied }

// Has reports whether id belongs to a member.
func (r *Roster) Has(id ValidatorID) bool { return r.occupied.Has(id) }

// Layer returns the members of layer 1, 2 or 3 in ascending order. The caller must not modify the result.
func (r *Roster) Layer(layer int) []ValidatorID { return r.layers[layer-1] }

// GetLayerSet returns the members of Layer as a set.
func (r *Roster) GetLayerSet(layer int) Bitmap { return r.fast[layer-1].Union(r.slow[layer-1]) }

// ListRegularMixes is Layer without the members that are in reserve while all are live.
func (r *Roster) ListRegularMixes(layer int) []ValidatorID { return r.regularMixes[layer-1] }

// FindVoteKey returns the member whose vote key is key.
func (r *Roster) FindVoteKey(key VoteKey) (ValidatorID, bool) {
	index := slices.IndexFunc(r.Members, func(m Member) bool { return m.Stake > 0 && m.VoteKey == key })
	return ValidatorID(index), index >= 0
}

// TotalStake returns the stake of all members.
func (r *Roster) TotalStake() uint64 { return r.totalStake }

// SumStake returns the stake of the members in set.
func (r *Roster) SumStake(set Bitmap) (stake uint64) {
	for id := range set.Intersect(r.occupied).All() {
		stake += r.Members[id].Stake
	}
	return stake
}

// IsQuorum reports whether stake is more than two-thirds of the total.
func (r *Roster) IsQuorum(stake uint64) bool { return 3*stake > 2*r.totalStake }

// IncludesHonest reports whether stake is at least a third of the total, which the faulty validators cannot reach.
func (r *Roster) IncludesHonest(stake uint64) bool { return 3*stake >= r.totalStake }

// VerifySignature reports whether signature is member id's signature of message.
func (r *Roster) VerifySignature(scheme Scheme, id ValidatorID, message []byte, signature Signature) bool {
	return r.Has(id) && scheme.Verify([]VoteKey{r.Members[id].VoteKey}, message, signature)
}

// VerifyAggregate reports whether signers is a non-empty set of members that all signed message.
func (r *Roster) VerifyAggregate(scheme Scheme, signers Bitmap, message []byte, signature Signature) bool {
	if signers == (Bitmap{}) || signers.Subtract(r.occupied) != (Bitmap{}) {
		return false
	}
	keys := make([]VoteKey, 0, signers.Count())
	for id := range signers.All() {
		keys = append(keys, r.Members[id].VoteKey)
	}
	return scheme.Verify(keys, message, signature)
}

// VerifyQuorum returns an error unless signers hold more than two-thirds of the stake and signed message.
func (r *Roster) VerifyQuorum(scheme Scheme, signers Bitmap, message []byte, signature Signature) error {
	if stake := r.SumStake(signers); !r.IsQuorum(stake) {
		return fmt.Errorf("signed stake %d of %d is not more than two-thirds", stake, r.totalStake)
	}
	if !r.VerifyAggregate(scheme, signers, message, signature) {
		return fmt.Errorf("aggregate signature is invalid under roster epoch %d", r.Epoch)
	}
	return nil
}

// VerifyPossessions returns an error unless every member proves possession of its vote key.
func VerifyPossessions(scheme Scheme, members []Member) error {
	for _, member := range members {
		if !scheme.VerifyPossession(member.VoteKey, member.Possession) {
			return fmt.Errorf("validator %s: possession does not match vote_key", member.Name)
		}
	}
	return nil
}
