package wallet

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/ledger"
)

var testRequest = Request{Recipient: 5, Amount: 1250, SaleID: strings.Repeat("0a", 16)}

func TestParseOrder(t *testing.T) {
	account, request := ledger.FormatAccount(5), testRequest.Format(testCurrency)
	for fields, isSale := range map[[2]string]bool{
		{account, "12,50"}: false, {account, "١٢،٥٠"}: false,
		{Request{Recipient: 5, Amount: 1250}.Format(testCurrency), ""}:                       false,
		{"Pay with mixledger: " + Request{Recipient: 5}.Format(testCurrency) + ".", "12.50"}: false,
		{request, ""}: true, {strings.ToUpper(request), "12.5"}: true, {"[10:31] Shop: please pay (" + request + "), thanks\n2 eggs", ""}: true,
		{"\u200f" + request + "، شكرا", ""}: true, {request + " " + request, ""}: true,
	} {
		order, err := ParseOrder(testCurrency, fields[0], fields[1])
		if err != nil || !slices.Equal(order.Outputs, []ledger.Output{{Recipient: 5, Amount: 1250}}) || order.IsCarried != isSale || (order.SaleID == testRequest.SaleID) != isSale {
			t.Errorf("%q gave %+v, %v", fields, order, err)
		}
	}
	for fields, expected := range map[[2]string]ErrorKind{
		{account, ""}: KindInvalidAmount, {request, "13"}: KindInvalidAmount, {"2" + account[1:], "1"}: KindInvalidAccount,
		{request[:len(request)-1], ""}: KindInvalidRequest, {"mixledger:" + account, "1"}: KindInvalidRequest,
		{request + " " + Request{Recipient: 6}.Format(testCurrency), ""}: KindInvalidRequest, {"mixledger:" + account + "?amount=12,50", ""}: KindInvalidRequest,
		{request + " mixledger:" + ledger.FormatAccount(6), ""}: KindInvalidRequest,
	} {
		if _, err := ParseOrder(testCurrency, fields[0], fields[1]); GetErrorKind(err) != expected {
			t.Errorf("%q gave %v, expected the kind %s", fields, err, expected)
		}
	}
}

func TestDamagedRequestIsNeverReadAsAnother(t *testing.T) {
	expected := Request{Recipient: 5, Amount: 12550, SaleID: strings.Repeat("3d", 16)}
	text := expected.Format(testCurrency)
	for index := 1; index < len(text); index++ {
		head, tail := text[:index], text[index:]
		for _, lineBreak := range []string{"\n", "\r\n", "\r\n> ", " ", "\u200b"} {
			wrapped := "Please pay\n" + head + lineBreak + tail + "\n2 eggs"
			if actual, err := ParseRequest(testCurrency, wrapped); err != nil || actual != expected {
				t.Errorf("%q gave %+v, %v; expected it to be repaired", wrapped, actual, err)
			}
		}
		for _, damaged := range []string{
			head, tail, head + tail[1:], head + "1" + tail, head + "7" + tail[1:], head + "=\r\n" + tail, head + "...\n" + tail,
			head + "\nSent from my phone\n" + tail,
		} {
			if actual, err := ParseRequest(testCurrency, damaged); err == nil && actual != expected {
				t.Errorf("%q was read as %+v", damaged, actual)
			}
		}
	}
}

func FuzzParseRequest(f *testing.F) {
	f.Add(testRequest.Format(testCurrency))
	f.Fuzz(func(t *testing.T, text string) {
		request, err := ParseRequest(testCurrency, text)
		if err != nil {
			return
		}
		if again, err := ParseRequest(testCurrency, request.Format(testCurrency)); err != nil || again != request {
			t.Fatalf("%+v became %+v, %v", request, again, err)
		}
	})
}

func TestFindCodeInAMessage(t *testing.T) {
	code := textcode.Encode(client.ReceiptCodePrefix, []byte(strings.Repeat("receipt", 15)))
	for _, text := range []string{
		code, "Here: " + code + ". OK", code + " I paid", code + "\nTHANKS", code[:90] + "\n> " + code[90:], "\u200e" + strings.ToLower(code) + " bye",
		"Receipt\r\n" + code[:80] + "\r\n" + code[80:160] + "\r\n" + code[160:] + "\r\nSee you",
	} {
		if kind, actual, err := FindCode(text); err != nil || kind != CodeReceipt || actual != code {
			t.Errorf("%q gave %s, %q, %v", text, kind, actual, err)
		}
	}
	if _, _, err := FindCode("https://example.org"); GetErrorKind(err) != KindInvalidCode {
		t.Errorf("another kind of QR code gave %v", err)
	}
}

func TestPartsJoinInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := client.ReceiptCodePrefix + rapid.StringOfN(rapid.RuneFrom([]rune("ABC234")), 1, 4000, -1).Draw(t, "code") + strings.Repeat("A", rapid.IntRange(0, 3000).Draw(t, "padding"))
		var assembler Assembler
		assembler.Add(SplitCode(code + strings.Repeat("B", maxPartSize))[0])
		parts := rapid.Permutation(SplitCode(code)).Draw(t, "parts")
		for index, part := range parts[1:] {
			if assembler.Add(part); assembler.Add(part) != (Progress{ReadCount: index + 1, PartCount: len(parts)}) {
				t.Fatalf("part %d of %d was not counted once", index+1, len(parts))
			}
		}
		if actual := assembler.Add(parts[0]).Code; actual != code {
			t.Fatalf("joined %q", actual)
		}
	})
}

func TestCodeWithAThousandRosterChangesIsRead(t *testing.T) {
	code := textcode.Encode(client.ReceiptCodePrefix, []byte(strings.Repeat("receipt", 70_000)))
	var assembler Assembler
	var progress Progress
	for _, part := range SplitCode(code) {
		progress = assembler.Add(part)
	}
	if _, found, err := FindCode(progress.Code); found != code {
		t.Errorf("a code of %d characters has the error %v", len(code), err)
	}
}
