// Package overview is the page of the whole network. Each member signs a Summary and sends it to the others. Any of
// them, the observer, adds its own view and serves the Report, from which a View is built for people and Prometheus.
//
// Nothing here affects consensus or mixing.
package overview

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// PeriodSlots is the time between two summaries of a member.
	PeriodSlots = 6
	// maxAgeSlots tolerates the loss of two summaries in a row.
	maxAgeSlots = 3*PeriodSlots + 1
)

// Summary is what a member states about itself. It holds no exact figure about phones or their packets.
type Summary struct {
	Slot    uint64 // of network time, in which it was signed
	Height  uint64
	Version string
	IsReady bool

	UptimeSeconds uint64
	DiskFreeGB    uint64
	DaysUntilFull uint64
	// LatenessMs is the upper bound of the histogram bucket that holds the recent 99th percentile.
	LatenessMs uint64
	// PhoneEstimate comes from a PhoneEstimator, and is 0 without HasPhoneEstimate.
	HasPhoneEstimate bool
	PhoneEstimate    uint64

	Signature chain.Signature
}

func (s *Summary) listNumbers() []*uint64 {
	return []*uint64{&s.UptimeSeconds, &s.DiskFreeGB, &s.DaysUntilFull, &s.LatenessMs, &s.PhoneEstimate}
}

func (s *Summary) appendContent(buffer []byte) []byte {
	buffer = wire.AppendSized(binary.AppendUvarint(binary.AppendUvarint(buffer, s.Slot), s.Height), []byte(s.Version))
	for _, number := range s.listNumbers() {
		buffer = binary.AppendUvarint(buffer, min(*number, math.MaxUint32))
	}
	return wire.AppendBool(wire.AppendBool(buffer, s.IsReady), s.HasPhoneEstimate)
}

// BuildSignBytes returns the message that Signature signs.
func (s *Summary) BuildSignBytes(chainID chain.Hash) []byte {
	return chain.BuildSignBytes(chainID, "summary", s.appendContent(nil))
}

// Append appends the binary form.
func (s *Summary) Append(buffer []byte) []byte {
	return append(s.appendContent(buffer), s.Signature[:]...)
}

// ReadSummary reads a Summary, without checking its signature.
func ReadSummary(reader *wire.Reader) (s Summary) {
	s.Slot, s.Height, s.Version = reader.Uvarint(), reader.Uvarint(), string(reader.Sized(chain.MaxVersionSize))
	if !chain.IsValidVersion(s.Version) {
		reader.Fail("summary has the invalid version %q", s.Version)
	}
	for _, number := range s.listNumbers() {
		*number = reader.Bounded(math.MaxUint32)
	}
	s.IsReady, s.HasPhoneEstimate, s.Signature = reader.Bool(), reader.Bool(), chain.ReadSignature(reader)
	return s
}

// GetUptime returns UptimeSeconds as a duration.
func (s *Summary) GetUptime() time.Duration { return time.Duration(s.UptimeSeconds) * time.Second }

// GetLateness returns LatenessMs as a duration.
func (s *Summary) GetLateness() time.Duration { return time.Duration(s.LatenessMs) * time.Millisecond }
