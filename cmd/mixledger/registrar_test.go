package main

import (
	"errors"
	"os"
	"testing"

	"github.com/bilvana/mixledger/internal/office/sheet"
)

func TestByteOrderMarkOfARegisterOverridesTheEncodingFlag(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, contents := range []string{"\ufeffé", "\xff\xfe\xe9\x00"} {
		writeError := os.WriteFile("register.csv", []byte(contents), 0o600)
		data, readError := readRawTextOrPicture(t.Context(), "register.csv")
		text, err := sheet.DecodeText([]byte(data), "windows-1256")
		if err := errors.Join(writeError, readError, err); err != nil || string(text) != "é" {
			t.Errorf("%q gave %q, %v; expected é", contents, text, err)
		}
	}
}
