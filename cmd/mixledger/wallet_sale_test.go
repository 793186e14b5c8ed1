package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/wallet"
)

// While collect waits, the code is confirmed, or the seller discards it on the page and may accept a direct payment.
func TestCollectSucceedsOnlyForAPaidSale(t *testing.T) {
	for name, finalSale := range map[string]wallet.Sale{
		"confirmed": {IsPaid: true, Carried: &client.Carried{Status: client.StatusConfirmed}},
		"accepted":  {IsPaid: true, Accepted: &client.IncomingPayment{}},
		"discarded": {},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			listener, err := (&wallet.Wallet{Directory: directory}).ListenControl(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				var command wallet.Command
				reply := wallet.Reply{Scan: wallet.ScanResult{Sale: &finalSale}}
				if json.NewDecoder(request.Body).Decode(&command) == nil && command.Action == wallet.ActionCollect {
					reply.Scan.Sale = &wallet.Sale{Carried: &client.Carried{Status: client.StatusUnconfirmed}}
				}
				_ = json.NewEncoder(writer).Encode(reply) // The command reports a missing reply.
			})}
			go func() { _ = server.Serve(listener) }()
			defer server.Close()

			var command walletCollectCommand
			command.Directory, command.Code, command.Wait = directory, []string{"code"}, time.Hour
			if err := command.Run(t.Context()); (err == nil) != finalSale.IsPaid {
				t.Errorf("collect has the error %v for a sale whose IsPaid is %t", err, finalSale.IsPaid)
			}
			if command.Wait = 0; command.Run(t.Context()) == nil {
				t.Error("collect --wait 0 succeeds for a sale without an outcome")
			}
		})
	}
}

func TestLongInvitationIsPrintedAndReadAsSeveralPictures(t *testing.T) {
	t.Chdir(t.TempDir())
	code := enrolment.EncodeInvitation(bytes.Repeat([]byte("transition"), 270))
	if err := (&qrFlag{QR: "code.png"}).printCode(code); err != nil {
		t.Fatal(err)
	}
	if read, err := readCode(t.Context(), "code-3.png", "code.png", "code-2.png"); read != code {
		t.Errorf("the pictures give %d of %d characters, and the error %v", len(read), len(code), err)
	}
}
