package main

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestErrorAfterPayAllDoesNotOfferItAgain(t *testing.T) {
	directory := t.TempDir()
	listener, err := (&wallet.Wallet{Directory: directory}).ListenControl(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	rows := []client.Row{{Output: client.Output{Recipient: client.AccountFromIndex(1), Amount: 5}, Status: client.StatusHeld}}
	payment := client.Payment{Key: "correction", Status: client.StatusHeld, Rows: rows, List: &client.ListLink{Key: "week-7"}}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(wallet.Reply{Payment: payment}) // The command reports a missing reply.
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	for decision, expected := range map[string]string{"pay": "pay-all", "pay-all": "week-7"} {
		command := walletResolveCommand{Decision: decision}
		command.Directory, command.ID = directory, payment.Key
		err := command.Run(t.Context())
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "pay-all") != (decision == "pay") {
			t.Errorf("after %s the error is %v, expected it to name %s, and pay-all only after pay", decision, err, expected)
		}
	}
}
