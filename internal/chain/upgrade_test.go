package chain

import (
	"math"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
)

func TestEverySequenceOfUpgradesKeepsTheFormatOfEachHeight(t *testing.T) {
	parameters := GetDefaultParameters("")
	for _, formats := range [][]Format{{4, 4}, {3, 4}, {2, 4}, {1, 4}, {2, 3, 4}, {1, 3, 4}, {1, 2, 4}, {1, 2, 3, 4}, {1, 3}, {1, 2, 3}} {
		protocol := Protocol{Format: formats[0], Parameters: &parameters}
		var expected, actual []Format
		for index, format := range formats {
			if height := uint64(len(expected)); index > 0 {
				changed, err := protocol.applyChange(RosterChange{RestartHeight: height, Format: format, Parameters: &parameters}, height)
				if err == nil {
					protocol, err = wire.Decode(appendProtocol(nil, &changed), readProtocol)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			expected = append(expected, format, format)
		}
		for index := range expected {
			actual = append(actual, protocol.GetFormat(uint64(index+1)))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("formats by height are %d, expected %d", actual, expected)
		}
	}
}

func TestParametersThatOverflowAreRefused(t *testing.T) {
	defaults := GetDefaultParameters("")
	for index, duration := range defaults.listDurations() {
		parameters := defaults
		*parameters.listDurations()[index].value = math.MaxInt64
		if _, err := (Protocol{Format: Format4, Parameters: &defaults}).applyChange(RosterChange{Parameters: &parameters}, 1); err == nil {
			t.Errorf("the largest %s is accepted", duration.name)
		}
		if _, err := (Protocol{Format: Format3, Parameters: &parameters}).applyChange(RosterChange{Parameters: &parameters}, 1); err != nil {
			t.Errorf("a block of format 3 with the largest %s is refused: %v", duration.name, err)
		}
	}
}

func TestCollectorCountFitsA32BitPhoneFromFormat6(t *testing.T) {
	parameters := GetDefaultParameters("")
	parameters.CollectorCount, parameters.ReplyDrain = MaxValidators+1, parameters.ReplyDrain/2
	if oldErr, newErr := parameters.validateInFormat(Format5), parameters.validateInFormat(Format6); oldErr != nil || newErr == nil {
		t.Fatalf("formats 5 and 6 return %v and %v, expected only the latter to refuse", oldErr, newErr)
	}
	expected := parameters
	if expected.CollectorCount = MaxValidators; *parameters.FitToBlockInterval() != expected {
		t.Fatalf("the upgrade sets %+v, expected %+v", parameters.FitToBlockInterval(), expected)
	}
}
