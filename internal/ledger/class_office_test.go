package ledger

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzOfficeEncodingIsCanonical(f *testing.F) {
	outputs := []Output{{1, 2}}
	for _, contents := range []UnsignedTransaction{
		{Kind: KindIssue, Outputs: outputs}, {Kind: KindIssue, Outputs: outputs, ExpirySlot: 300}, {Kind: KindClosePayout, ExpirySlot: 1},
		{Kind: KindRevisePayout, Payers: []uint32{1}, Outputs: outputs, ExpirySlot: 1, Revision: &Revision{Name: "week", TransactionCount: 1}},
		{Kind: KindReversePayout, Outputs: outputs, ExpirySlot: 1}, {Kind: KindChangeRoles, ExpirySlot: 1, RoleChanges: []RoleChange{{Role: RolePayer}}},
		{Kind: KindRedeem, Outputs: outputs, ExpirySlot: 9, RepeatSlot: 3}, {Kind: KindFreeze, BindsSigner: true},
		{Kind: KindUnfreeze, BindsSigner: true, KnownHeight: 300},
		{Kind: KindFundPayout, Account: 4, Payers: []uint32{1}, Outputs: outputs, ExpirySlot: 1, Revision: &Revision{TransactionCount: 1}},
		{Kind: KindFundPayout, Payers: []uint32{1}, Outputs: outputs, ExpirySlot: 1, Revision: &Revision{TransactionCount: 1, BaseSalt: [8]byte{1}}},
		{Kind: KindFundPayout, Payers: []uint32{1}, Outputs: outputs, ExpirySlot: 1, KnownHeight: 2, Revision: &Revision{TransactionCount: 1, Repeats: []PayoutID{{1}, {2}}}},
	} {
		encoded, err := contents.Encode()
		if decoded, _ := DecodeUnsigned(encoded); err != nil || decoded.Kind != contents.Kind || decoded.ExpirySlot != contents.ExpirySlot {
			f.Fatalf("%+v was decoded as %+v, %v", contents, decoded, err)
		}
		f.Add(encoded)
	}
	f.Add(append([]byte{byte(KindClosePayout + expiringKindOffset)}, make([]byte, 17)...)) // expiry slot 0
	for _, slots := range [][]byte{{0, 0}, {0, 1}, {1, 0}} {
		f.Add(slices.Concat([]byte{byte(KindRedeem + format3KindOffset)}, make([]byte, 8), slots, []byte{1, 1, 1}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if contents, err := DecodeUnsigned(data); err == nil && contents.Kind.GetClass() == ClassOffice {
			if contents.Kind > KindFundPayout || !bytes.Equal(contents.AppendTo(nil), data) {
				t.Fatalf("%x was decoded as %+v", data, contents)
			}
		}
	})
}

func TestEveryOutcomeSurvivesItsSummary(t *testing.T) {
	for outcome := range Outcome(len(outcomeReasons)) {
		for _, outcomes := range [][]Outcome{{outcome}, {outcome, outcome, OutcomeConfirmed, outcome}, slices.Repeat([]Outcome{outcome}, MaxRows)} {
			if expanded, err := SummarizeOutcomes(outcomes).Expand(len(outcomes)); outcome != outcomeEscape && !slices.Equal(expanded, outcomes) {
				t.Errorf("%d rows with outcome %d gave %v", len(outcomes), outcome, err)
			}
		}
	}
}
