package textcode

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestCodeIsFoundInAnyWrappedMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := Encode("PAY2:", rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "payload"))
		lineBreak := rapid.SampledFrom([]string{"\n", "\r\n> ", "=\r\n", " ", "\u200b", "-\n"}).Draw(t, "lineBreak")
		width := rapid.IntRange(1, 80).Draw(t, "width")
		var wrapped strings.Builder
		for index := range len(code) {
			if index > 0 && index%width == 0 {
				wrapped.WriteString(lineBreak)
			}
			wrapped.WriteByte(code[index])
		}
		before := rapid.SampledFrom([]string{"", "[10:31] Amina: ", "الرمز\u200f", "Re: code\n\n«"}).Draw(t, "before")
		after := rapid.SampledFrom([]string{"", " THANKS A LOT", "\nAMINA", ". 10:31", "، شكرا", ": ok"}).Draw(t, "after")
		text := before + strings.ToLower(wrapped.String()) + after
		match, err := Find(text, "PAID2:", "PAY2:")
		if expected := (Match{"PAY2:", code, len(before), len(text) - len(after)}); err != nil || match != expected {
			t.Fatalf("Find(%q) = %+v, %v; expected %+v", text, match, err, expected)
		}
	})
}

func TestFindRefusesDamagedAndAmbiguousText(t *testing.T) {
	code, other := Encode("PAY2:", []byte("first")), Encode("PAY2:", []byte("second"))
	for text, expected := range map[string]error{
		"hello: there":                      ErrNotFound,
		code[:len(code)-2]:                  ErrDamaged,
		code[:9] + code[10:]:                ErrDamaged,
		code[:12] + "\n> " + other:          ErrDamaged,
		code + " " + other:                  ErrSeveral,
		code + "\n> " + code:                nil,
		"PAY2:" + strings.Repeat("A ", 1e6): ErrDamaged,
		strings.Repeat("PAY2:", 1e5):        ErrDamaged,
	} {
		if _, err := Find(text, "PAY2:"); !errors.Is(err, expected) {
			t.Errorf("Find(%.60q) returned %v, expected %v", text, err, expected)
		}
	}
}
