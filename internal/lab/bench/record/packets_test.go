package record

import (
	"slices"
	"strings"
	"testing"
)

func TestPacketsRoundTrip(t *testing.T) {
	directory, expected := t.TempDir(), []Packet{{-5, 1, 1087, true}, {3, 0, 57, false}}
	if err := WritePackets(directory, expected); err != nil {
		t.Fatal(err)
	}
	var packets []Packet
	if err := VisitPackets(directory, 2, func(p Packet) { packets = append(packets, p) }); err != nil || !slices.Equal(packets, expected) {
		t.Errorf("read %v, %v; expected %v", packets, err, expected)
	}
}

func FuzzParsePackets(f *testing.F) {
	for _, rows := range []string{"-5,1,up,1087\n3,1,down,57\n", "1,2,up,1\n", "1,0,left,1\n", "1,0,up,70000\n", "1\n"} {
		f.Add("time_ms,phone,direction,bytes\n" + rows)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_ = parsePackets(strings.NewReader(text), 2, func(p Packet) {
			if p.Phone >= 2 {
				t.Errorf("accepted phone %d of 2", p.Phone)
			}
		})
	})
}
