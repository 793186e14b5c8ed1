package textfile

import "testing"

func TestDecode(t *testing.T) {
	for _, data := range []string{"aé", "\ufeffaé", "\xff\xfea\x00\xe9\x00", "\xfe\xff\x00a\x00\xe9"} {
		if actual := string(Decode([]byte(data))); actual != "aé" || HasByteOrderMark([]byte(data)) == (data == actual) {
			t.Errorf("Decode(%q) = %q, expected aé", data, actual)
		}
	}
}
