package chain

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Format is the version of the encodings and execution rules of a block.
type Format uint8

// The formats. Blocks of a format before CurrentFormat are read and verified, but no longer produced.
const (
	Format1 Format = 1
	Format2 Format = 2
	Format3 Format = 3
	Format4 Format = 4
	Format5 Format = 5
	Format6 Format = 6
)

// RestartRound is the round in a restart block's header. Validators vote in the rounds above it only with their
// operators' approval. Releases before format 3 certified restarts in this round itself.
const RestartRound = 1 << 30

const maxSettingSize = 16 << 10

// Protocol is the part of a Roster that is not about its members. It applies to the blocks that the roster signs.
type Protocol struct {
	Format Format `json:"format"`
	// FormatHeight is the first height with Format, or 0 if the network started with it.
	FormatHeight uint64 `json:"format_height,omitempty"`
	// Format2Height is the first height after format 1, or 0 if there was none. It is 0 before format 3.
	Format2Height uint64 `json:"format2_height,omitempty"`
	// Format3Height is the first height after formats 1 and 2, or 0 if there was none. It is 0 before format 4.
	Format3Height uint64 `json:"format3_height,omitempty"`
	// Format4Height is the first height after formats 1 to 3, or 0 if there was none. It is 0 before format 5.
	Format4Height uint64 `json:"format4_height,omitempty"`
	// Format5Height is the first height after formats 1 to 4, or 0 if there was none. It is 0 before format 6.
	Format5Height uint64 `json:"format5_height,omitempty"`
	// Format6Height is the first height after formats 1 to 5, or 0 if there was none. It is 0 up to format 6.
	Format6Height uint64 `json:"format6_height,omitempty"`
	// Upgrade is set from the block that schedules it until the next restart block.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
	// RestartHeight is the height of the latest restart block, or 0.
	RestartHeight uint64 `json:"restart_height,omitempty"`
	// ChangeHeight is the height of the block that produced the roster, which binds a Transition to that block. It is
	// 0 at genesis and in format 1.
	ChangeHeight uint64 `json:"change_height,omitempty"`
	// Parameters must not be modified.
	Parameters *Parameters `json:"parameters"`
	// Roles holds the role keys of the latest change that replaced them, or nil. RolesEpoch is the epoch of the
	// roster that this change produced. The ledger adopts them once, before the first block that this roster signs.
	Roles      *Roles `json:"roles,omitempty"`
	RolesEpoch uint32 `json:"roles_epoch,omitempty"`
}

// GetFirstHeight returns the first height with at least format, which is from Format2 to p.Format.
func (p *Protocol) GetFirstHeight(format Format) uint64 {
	if format == p.Format {
		return p.FormatHeight
	}
	return *p.getFirstHeightField(format)
}

// getFirstHeightField returns the field that holds the first height of format, which is from Format2 to before p.Format.
func (p *Protocol) getFirstHeightField(format Format) *uint64 {
	return [...]*uint64{
		Format2: &p.Format2Height, Format3: &p.Format3Height, Format4: &p.Format4Height, Format5: &p.Format5Height, Format6: &p.Format6Height,
	}[format]
}

// GetFormat returns the format of the block at height, which this roster or an earlier one signs.
func (p *Protocol) GetFormat(height uint64) Format {
	format := p.Format
	for format > Format1 && height < p.GetFirstHeight(format) {
		format--
	}
	return format
}

func appendProtocol(buffer []byte, p *Protocol) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(p.Format)), p.FormatHeight), p.RestartHeight)
	buffer = binary.AppendUvarint(buffer, p.ChangeHeight)
	buffer = binary.BigEndian.AppendUint32(appendSetting(appendSetting(buffer, p.Parameters), p.Roles), p.RolesEpoch)
	if p.Format > Format2 {
		buffer = binary.AppendUvarint(buffer, p.Format2Height)
	}
	if p.Format > Format3 {
		buffer = binary.AppendUvarint(buffer, p.Format3Height)
	}
	if p.Format > Format4 {
		if buffer = wire.AppendBool(binary.AppendUvarint(buffer, p.Format4Height), p.Upgrade != nil); p.Upgrade != nil {
			buffer = p.Upgrade.Append(buffer)
		}
	}
	for earlier := Format5; earlier < p.Format; earlier++ {
		buffer = binary.AppendUvarint(buffer, *p.getFirstHeightField(earlier))
	}
	return buffer
}

func readProtocol(reader *wire.Reader) Protocol {
	p := Protocol{
		Format: Format(reader.Uint8()), FormatHeight: reader.Uvarint(), RestartHeight: reader.Uvarint(), ChangeHeight: reader.Uvarint(),
		Parameters: readSetting[Parameters](reader), Roles: readSetting[Roles](reader), RolesEpoch: reader.Uint32(),
	}
	if p.Format > Format2 {
		p.Format2Height = reader.Uvarint()
	}
	if p.Format > Format3 {
		p.Format3Height = reader.Uvarint()
	}
	if p.Format > Format4 {
		if p.Format4Height = reader.Uvarint(); reader.Bool() {
			p.Upgrade = new(ReadUpgrade(reader))
		}
	}
	for earlier := Format5; earlier < min(p.Format, CurrentFormat); earlier++ {
		*p.getFirstHeightField(earlier) = reader.Uvarint()
	}
	if p.Format < Format2 || p.Format > CurrentFormat || p.Parameters == nil {
		reader.Fail("roster has format %d, expected 2 to %d with parameters", p.Format, CurrentFormat)
	}
	return p
}

// appendSetting appends value as JSON, or an empty string for nil. Hashes cover this encoding, so a field that a
// later release adds must be omitted when zero.
func appendSetting[T Parameters | ParameterValues | Roles](buffer []byte, value *T) []byte {
	var encoded []byte
	if value != nil {
		encoded, _ = json.Marshal(value) // Only ParameterValues that did not come from a decoder can fail.
	}
	return wire.AppendSized(buffer, encoded)
}

func readSetting[T Parameters | ParameterValues | Roles](reader *wire.Reader) *T {
	encoded, value := reader.Sized(maxSettingSize), new(T)
	if len(encoded) == 0 {
		return nil
	}
	if json.Unmarshal(encoded, value) != nil || !bytes.Equal(appendSetting(nil, value), wire.AppendSized(nil, encoded)) {
		reader.Fail("%T is not canonical or has a field that this version does not know", *value)
	}
	return value
}

// upgradeFormat makes format apply from height on. A format that it skips starts and ends there.
func (p *Protocol) upgradeFormat(format Format, height uint64) {
	for earlier := max(p.Format, Format2); earlier < format; earlier++ {
		firstHeight := p.getFirstHeightField(earlier)
		if *firstHeight = height; earlier == p.Format {
			*firstHeight = p.FormatHeight
		}
	}
	p.Format, p.FormatHeight = format, height
}

// applyChange returns the protocol of the roster after change, which the block at height holds.
func (p Protocol) applyChange(change RosterChange, height uint64) (Protocol, error) {
	if p.Upgrade != nil && change.RestartHeight == 0 {
		return p, fmt.Errorf("only a restart can follow the upgrade to version %s", p.Upgrade.Version)
	}
	if p.Upgrade != nil && p.Format >= Format6 && change.Format < p.Upgrade.Format {
		return p, fmt.Errorf("restart has format %d, expected at least %d after the upgrade to version %s", change.Format, p.Upgrade.Format, p.Upgrade.Version)
	}
	if p.Upgrade = change.Upgrade; p.Upgrade != nil {
		if change.changesProtocol() || len(change.Remove)+len(change.Upsert) > 0 {
			return p, errors.New("an upgrade cannot change anything else")
		}
		if err := p.Upgrade.Validate(p.Format); err != nil {
			return p, err
		}
	}
	if change.RestartHeight > 0 {
		if change.RestartHeight <= p.RestartHeight {
			return p, fmt.Errorf("restart height %d is not above the previous one, %d", change.RestartHeight, p.RestartHeight)
		}
		p.RestartHeight = change.RestartHeight
		if format := max(change.Format, Format2); p.Format < format {
			if p.Format == Format1 && change.Parameters == nil {
				return p, errors.New("a restart that leaves format 1 must set the parameters")
			}
			p.upgradeFormat(format, change.RestartHeight+1)
		}
	}
	if p.Format == Format1 && change.changesProtocol() {
		return p, errors.New("parameters and role keys of a format 1 network change only in a restart")
	}
	if p.Format != Format1 {
		p.ChangeHeight = height
	}
	if next := change.Parameters; next != nil {
		if err := next.validateInFormat(p.Format); err != nil {
			return p, err
		}
		// Slot numbers and mix key epochs are derived from these, back to genesis.
		if old := p.Parameters; next.Schedule != old.Schedule || next.BlockInterval != old.BlockInterval || next.MixKeyEpochBlocks != old.MixKeyEpochBlocks {
			return p, errors.New("parameters: schedule, block_interval_ns and mix_key_epoch_blocks are fixed by genesis")
		}
		p.Parameters = next
	}
	if change.Roles != nil {
		if size := len(appendSetting(nil, change.Roles)); size > maxSettingSize {
			return p, fmt.Errorf("role keys take %d bytes, expected at most %d", size, maxSettingSize)
		}
		p.Roles, p.RolesEpoch = change.Roles, change.Epoch+1
	}
	return p, nil
}
