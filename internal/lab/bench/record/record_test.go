package record

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// Separate checkers depend on these exact field names.
func TestLinesHaveTheDocumentedForm(t *testing.T) {
	for expected, value := range map[string]any{
		`{"tx":null,"sender":4,"link":"3g","recipient":9,"amount":250,"offered_ms":1200,"final_ms":null,"status":"unconfirmed","unconfirmed_ms":null}`: Payment{
			Sender: 4, Link: "3g", Recipient: 9, Amount: 250, OfferedMs: 1200, Status: StatusUnconfirmed,
		},
		`{"height":12,"proposed_ms":9400,"tx":"ab","sender":4,"outputs":[[9,250,"confirmed"]]}`: Transaction{12, 9400, "ab", 4, []Output{{9, 250, StatusConfirmed}}, false},
		`{"validator":3,"height":12,"hash":"cd","signed_stake":171,"total_stake":240}`:          Commit{3, 12, "cd", 171, 240, 0},
	} {
		if line, err := json.Marshal(value); err != nil || string(line) != expected {
			t.Errorf("line is %s, %v; expected %s", line, err, expected)
		}
	}
}

func encodePartial(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "partial")
	if err := WritePartial(path, []Commit{{3, 12, "cd", 171, 240, 0}}); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestTruncatedPartialIsAnError(t *testing.T) {
	data := encodePartial(t)
	for size := range len(data) + 1 {
		var commits []Commit
		if err := decodePartial(bytes.NewReader(data[:size]), &commits); (err == nil) != (size == len(data)) {
			t.Errorf("%d of %d bytes: error is %v", size, len(data), err)
		}
	}
}

func FuzzDecodePartial(f *testing.F) {
	f.Add(encodePartial(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		var commits []Commit
		if decodePartial(bytes.NewReader(data), &commits) == nil && !bytes.HasPrefix(data, []byte{0x1f, 0x8b}) {
			t.Error("accepted data that is not gzip")
		}
	})
}
