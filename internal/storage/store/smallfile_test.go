package store

import (
	"bytes"
	"errors"
	"testing"
)

func TestSmallFileSurvivesAndReportsEveryFlippedBit(t *testing.T) {
	const expected = 103
	intact, err := EncodeSmallFile(map[string]int{"last": expected})
	if err = errors.Join(err, VerifySmallFile(intact)); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(intact) {
		damaged, value := bytes.Clone(intact), map[string]int{}
		damaged[bit/8] ^= 1 << (bit % 8)
		if err := DecodeSmallFile(damaged, &value); err != nil || value["last"] != expected || VerifySmallFile(damaged) == nil {
			t.Fatalf("bit %d gives %v and the error %v, or is not reported", bit, value, err)
		}
		damaged[(bit/8+len(intact)/2)%len(intact)] ^= 1 << (bit % 8)
		if err := DecodeSmallFile(damaged, &value); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d in both lines gives the error %v, expected %v", bit, err, ErrCorrupt)
		}
	}
}

func TestSmallFileOfAnEarlierReleaseIsRead(t *testing.T) {
	data, value := []byte(`{"last":103}`+"\n"), map[string]int{}
	if err := errors.Join(DecodeSmallFile(data, &value), VerifySmallFile(data)); err != nil || value["last"] != 103 {
		t.Fatalf("the value is %v and the error %v", value, err)
	}
}
