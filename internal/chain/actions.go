package chain

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Limits on one block's Actions. They bound the pairings that a proposer can make others compute.
const (
	MaxReportGroups  = 256
	MaxAnnouncements = 8
	MaxEvidence      = 4
	MaxMotions       = 32
	maxMotionBytes   = 32 << 10
)

// The flags that follow the evidence in encoded Actions. Formats before 5 have only the first.
const (
	hasChangeFlag = 1 << iota
	hasMotionsFlag
	hasHopReportsFlag
)

// Actions are the signed statements in a block that change the Directory.
type Actions struct {
	Reports    []LivenessReport // with disjoint Signers
	MixKeys    []MixKeyAnnouncement
	Evidence   []Evidence
	Motions    []Motion
	Change     *CertifiedChange // applies after Motions
	HopReports []HopReport      // with disjoint Signers
}

// Append appends the binary form.
func (a Actions) Append(buffer []byte) []byte {
	buffer = wire.AppendList(wire.AppendList(wire.AppendList(buffer, a.Reports), a.MixKeys), a.Evidence)
	flagsIndex := len(buffer)
	if buffer = append(buffer, 0); a.Change != nil {
		buffer[flagsIndex] |= hasChangeFlag
		buffer = a.Change.Append(buffer)
	}
	if len(a.Motions) > 0 {
		buffer[flagsIndex] |= hasMotionsFlag
		buffer = wire.AppendList(buffer, a.Motions)
	}
	if len(a.HopReports) > 0 {
		buffer[flagsIndex] |= hasHopReportsFlag
		buffer = wire.AppendList(buffer, a.HopReports)
	}
	return buffer
}

// ReadActions reads Actions.
func ReadActions(reader *wire.Reader) Actions {
	actions := Actions{
		Reports:  wire.ReadList(reader, MaxReportGroups, ReadLivenessReport),
		MixKeys:  wire.ReadList(reader, MaxAnnouncements, ReadMixKeyAnnouncement),
		Evidence: wire.ReadList(reader, MaxEvidence, ReadEvidence),
	}
	flags := reader.Bounded(hasChangeFlag | hasMotionsFlag | hasHopReportsFlag)
	if flags&hasChangeFlag != 0 {
		actions.Change = new(ReadCertifiedChange(reader))
	}
	if flags&hasMotionsFlag != 0 {
		if actions.Motions = wire.ReadList(reader, MaxMotions, ReadMotion); len(actions.Motions) == 0 {
			reader.Fail("actions have an empty motion list")
		}
	}
	if flags&hasHopReportsFlag != 0 {
		if actions.HopReports = wire.ReadList(reader, MaxReportGroups, ReadLivenessReport); len(actions.HopReports) == 0 {
			reader.Fail("actions have an empty list of hop reports")
		}
	}
	return actions
}

// Hash returns the value of HeaderExtension.ActionsHash.
func (a Actions) Hash() Hash { return ComputeHash("actions", a.Append(nil)) }

// LivenessReport states that Signers cannot reach Suspects and can reach every other member.
type LivenessReport struct {
	Suspects  Bitmap
	Signers   Bitmap
	Signature Signature
}

// BuildReportSignBytes returns the message of a LivenessReport. It names the height and round of one
// proposal, so that a report from an earlier outage cannot remove a mix later.
func BuildReportSignBytes(chainID Hash, height uint64, round uint32, suspects Bitmap) []byte {
	content := binary.BigEndian.AppendUint32(binary.AppendUvarint(nil, height), round)
	return BuildSignBytes(chainID, "liveness report", suspects.Append(content))
}

// Append appends the binary form.
func (r LivenessReport) Append(buffer []byte) []byte {
	return append(r.Signers.Append(r.Suspects.Append(buffer)), r.Signature[:]...)
}

// ReadLivenessReport reads a LivenessReport.
func ReadLivenessReport(reader *wire.Reader) LivenessReport {
	return LivenessReport{ReadBitmap(reader), ReadBitmap(reader), ReadSignature(reader)}
}

// MixKeyAnnouncement publishes a validator's key for the MixKeyTable of Epoch.
type MixKeyAnnouncement struct {
	Validator ValidatorID
	Epoch     uint32
	Key       Key
	Signature Signature
}

func (a MixKeyAnnouncement) appendContent(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(a.Validator))
	return a.Key.Append(binary.BigEndian.AppendUint32(buffer, a.Epoch))
}

// SignBytes returns the message that Signature signs. From Format4 on it includes Member.MixKey, so that a roster change
// which replaces that key voids the earlier announcements.
func (a MixKeyAnnouncement) SignBytes(chainID Hash, roster *Roster) []byte {
	content := a.appendContent(nil)
	if roster.Format >= Format4 && roster.Has(a.Validator) {
		content = roster.Members[a.Validator].MixKey.Append(content)
	}
	return BuildSignBytes(chainID, "mix key", content)
}

// Append appends the binary form.
func (a MixKeyAnnouncement) Append(buffer []byte) []byte {
	return append(a.appendContent(buffer), a.Signature[:]...)
}

// ReadMixKeyAnnouncement reads a MixKeyAnnouncement.
func ReadMixKeyAnnouncement(reader *wire.Reader) MixKeyAnnouncement {
	return MixKeyAnnouncement{ValidatorID(reader.Uint16()), reader.Uint32(), ReadKey(reader), ReadSignature(reader)}
}

// Evidence proves that Validator signed two different votes of one type in one round.
type Evidence struct {
	Validator  ValidatorID
	Votes      [2]Vote
	Signatures [2]Signature
}

// Append appends the binary form.
func (e Evidence) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(e.Validator))
	for index, vote := range e.Votes {
		buffer = append(vote.Append(buffer), e.Signatures[index][:]...)
	}
	return buffer
}

// ReadEvidence reads Evidence.
func ReadEvidence(reader *wire.Reader) Evidence {
	evidence := Evidence{Validator: ValidatorID(reader.Uint16())}
	for index := range evidence.Votes {
		evidence.Votes[index], evidence.Signatures[index] = ReadVote(reader), ReadSignature(reader)
	}
	return evidence
}
