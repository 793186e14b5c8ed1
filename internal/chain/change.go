package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// maxChangeEntries bounds each list of a RosterChange, and with it the size of a Transition.
const maxChangeEntries = 64

// protocolChangeMarker precedes the Protocol fields of a RosterChange that has any. It is not a valid removal count,
// so the encoding of every other change is that of format 1.
const protocolChangeMarker = 127

// restartChangeMarker replaces protocolChangeMarker in a restart that has a Format.
const restartChangeMarker = 126

// upgradeChangeMarker precedes the Upgrade of a RosterChange.
const upgradeChangeMarker = 125

// RosterChange adds, removes, re-keys and re-stakes validators, and changes the Protocol. Members are matched by name.
type RosterChange struct {
	Epoch  uint32   `json:"epoch"` // of the roster that the change applies to
	Remove []string `json:"remove,omitempty"`
	Upsert []Member `json:"upsert,omitempty"`

	Parameters *Parameters `json:"parameters,omitempty"` // replace all parameters
	Roles      *Roles      `json:"roles,omitempty"`      // replace all role keys
	// RestartHeight is the height of the restart block that holds the change, or 0 in any other block.
	RestartHeight uint64 `json:"restart_height,omitempty"`
	// Format is the format of the blocks after a restart. It is 0 in any other change, and in a restart into format 2.
	Format Format `json:"format,omitempty"`
	// Upgrade excludes every other change.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
}

func (c RosterChange) changesProtocol() bool {
	return c.Parameters != nil || c.Roles != nil || c.RestartHeight != 0
}

// Append appends the binary form.
func (c RosterChange) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, c.Epoch)
	if c.Upgrade != nil {
		buffer = c.Upgrade.Append(append(buffer, upgradeChangeMarker))
	} else if c.changesProtocol() {
		if c.Format == 0 {
			buffer = append(buffer, protocolChangeMarker)
		} else {
			buffer = append(buffer, restartChangeMarker, byte(c.Format))
		}
		buffer = appendSetting(appendSetting(buffer, c.Parameters), c.Roles)
		buffer = binary.AppendUvarint(buffer, c.RestartHeight)
	}
	return wire.AppendList(appendNames(buffer, c.Remove), c.Upsert)
}

func appendNames(buffer []byte, names []string) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(names)))
	for _, name := range names {
		buffer = wire.AppendSized(buffer, []byte(name))
	}
	return buffer
}

func readName(reader *wire.Reader) string { return string(reader.Sized(maxNameSize)) }

// ReadRosterChange reads a RosterChange.
func ReadRosterChange(reader *wire.Reader) RosterChange {
	c := RosterChange{Epoch: reader.Uint32()}
	lookahead := *reader
	if marker := lookahead.Uint8(); marker == upgradeChangeMarker {
		*reader = lookahead
		c.Upgrade = new(ReadUpgrade(reader))
	} else if marker == protocolChangeMarker || marker == restartChangeMarker {
		*reader = lookahead
		if marker == restartChangeMarker {
			c.Format = Format(reader.Uint8())
		}
		c.Parameters, c.Roles, c.RestartHeight = readSetting[Parameters](reader), readSetting[Roles](reader), reader.Uvarint()
		if !c.changesProtocol() {
			reader.Fail("roster change has an empty protocol change")
		}
		if marker == restartChangeMarker && (c.Format < Format3 || c.Format > CurrentFormat || c.RestartHeight == 0) {
			reader.Fail("restart at height %d has format %d, expected 3 to %d", c.RestartHeight, c.Format, CurrentFormat)
		}
	}
	c.Remove, c.Upsert = wire.ReadList(reader, maxChangeEntries, readName), wire.ReadList(reader, maxChangeEntries, ReadMember)
	return c
}

// startsUnknownFormat reports whether reader is at a RosterChange that restarts the chain in a format after
// CurrentFormat. Later releases must keep these first six bytes, and the BlockProof before them in a Transition.
func startsUnknownFormat(reader *wire.Reader) bool {
	reader.Uint32()
	return reader.Uint8() == restartChangeMarker && Format(reader.Uint8()) > CurrentFormat
}

// SignBytes returns the message that approves the change.
func (c RosterChange) SignBytes(chainID Hash) []byte {
	return BuildSignBytes(chainID, "roster change", c.Append(nil))
}

// CertifiedChange is a RosterChange with its authorization: the signatures of a quorum of the roster before it, that
// of the member which it moves, or none if it carries out an approved proposal or a restart.
type CertifiedChange struct {
	Change    RosterChange `json:"change"`
	Signers   Bitmap       `json:"signers"`
	Signature Signature    `json:"signature"`
}

// Append appends the binary form.
func (c CertifiedChange) Append(buffer []byte) []byte {
	return append(c.Signers.Append(c.Change.Append(buffer)), c.Signature[:]...)
}

// ReadCertifiedChange reads a CertifiedChange.
func ReadCertifiedChange(reader *wire.Reader) CertifiedChange {
	return CertifiedChange{ReadRosterChange(reader), ReadBitmap(reader), ReadSignature(reader)}
}

// Apply returns the roster after change. height and mixKeyEpoch are from the header of the block that holds it.
// A new member takes the lowest vacant ID and joins the smallest layer.
func (r *Roster) Apply(change RosterChange, height uint64, mixKeyEpoch uint32) (*Roster, error) {
	switch {
	case change.Epoch != r.Epoch:
		return nil, fmt.Errorf("change is for roster epoch %d, but the current epoch is %d", change.Epoch, r.Epoch)
	case len(change.Remove)+len(change.Upsert) == 0 && !change.changesProtocol() && change.Upgrade == nil:
		return nil, errors.New("change is empty")
	case max(len(change.Remove), len(change.Upsert)) > maxChangeEntries:
		return nil, fmt.Errorf("change removes or updates more than %d validators", maxChangeEntries)
	}
	protocol, err := r.applyChange(change, height)
	if err != nil {
		return nil, err
	}
	members := slices.Clone(r.Members)
	for _, name := range change.Remove {
		index := FindMember(members, name)
		if index < 0 || name == "" {
			return nil, fmt.Errorf("validator %q is not a member", name)
		}
		members[index] = Member{}
	}
	for _, member := range change.Upsert {
		if err := member.Validate(); err != nil {
			return nil, err
		}
		index := FindMember(members, member.Name)
		if index < 0 {
			index = FindMember(members, "")
		}
		if index < 0 {
			index, members = len(members), append(members, Member{})
		}
		member.Layer, member.FirstTableEpoch = members[index].Layer, members[index].FirstTableEpoch
		member.HasSlowUplink = member.HasSlowUplink && protocol.Format >= Format3
		if member.MixKey != members[index].MixKey {
			member.FirstTableEpoch = mixKeyEpoch + AnnouncementLead
		}
		members[index] = member
	}
	balanceLayers(members)
	return NewRoster(r.Epoch+1, members, protocol)
}

// AssignLayers distributes the members of a new network over the layers, balancing count and stake.
func AssignLayers(members []Member) {
	order := make([]*Member, len(members))
	for index := range members {
		order[index] = &members[index]
	}
	slices.SortStableFunc(order, func(a, b *Member) int { return cmp.Compare(b.Stake, a.Stake) })
	serpentine := [...]uint8{1, 2, 3, 3, 2, 1}
	for rank, member := range order {
		member.Layer = serpentine[rank%len(serpentine)]
	}
}

// balanceLayers puts members without a layer into the smallest one, then moves as few members as
// possible until the layer sizes differ by at most one.
func balanceLayers(members []Member) {
	var layers [LayerCount + 1][]int // index 0 holds the members without a layer
	for index, member := range members {
		if member.Stake > 0 {
			layers[member.Layer] = append(layers[member.Layer], index)
		}
	}
	compareSize := func(a, b int) int { return cmp.Compare(len(layers[a]), len(layers[b])) }
	for {
		// On a tie, exits move and entries stay, since moving an entry moves its phones.
		source := slices.MaxFunc([]int{LayerExit, LayerMiddle, LayerEntry}, compareSize)
		target := slices.MinFunc([]int{LayerEntry, LayerMiddle, LayerExit}, compareSize)
		if len(layers[0]) > 0 {
			source = 0
		} else if len(layers[source])-len(layers[target]) <= 1 {
			return
		}
		last := len(layers[source]) - 1
		moved := layers[source][last]
		layers[source], layers[target] = layers[source][:last], append(layers[target], moved)
		members[moved].Layer = uint8(target)
	}
}

// Transition proves a roster change to a verifier that holds the roster before it.
type Transition struct {
	Proof  BlockProof // of the block that holds the change
	Change RosterChange
}

// Append appends the binary form.
func (t Transition) Append(buffer []byte) []byte { return t.Change.Append(t.Proof.Append(buffer)) }

// ReadTransition reads a Transition.
func ReadTransition(reader *wire.Reader) Transition {
	return Transition{ReadBlockProof(reader), ReadRosterChange(reader)}
}

// ApplyTransition returns the roster after a transition that Follow has accepted earlier.
func (r *Roster) ApplyTransition(transition Transition) (*Roster, error) {
	return r.Apply(transition.Change, transition.Proof.Header.Height, transition.Proof.Header.MixKeyEpoch)
}

// Follow verifies transition and returns the roster after it.
func (r *Roster) Follow(scheme Scheme, chainID Hash, transition Transition) (*Roster, error) {
	if err := transition.Proof.Verify(scheme, chainID, r); err != nil {
		return nil, err
	}
	next, err := r.ApplyTransition(transition)
	if err != nil {
		return nil, err
	}
	if next.hash != transition.Proof.Header.RosterHash {
		return nil, fmt.Errorf("change does not produce the roster of height %d", transition.Proof.Header.Height)
	}
	return next, nil
}
