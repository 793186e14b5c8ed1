package main

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/wallet"
)

func TestReceiptRefusesALeftoverPart(t *testing.T) {
	directory := t.TempDir()
	listener, err := (&wallet.Wallet{Directory: directory}).ListenControl(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(wallet.Reply{Receipts: [][]byte{[]byte("MXLRCPT new")}}) // The command reports a missing reply.
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	var command walletReceiptCommand
	command.Directory, command.File = directory, filepath.Join(t.TempDir(), "receipt")
	leftoverPath := command.File + ".2"
	if err := os.WriteFile(leftoverPath, []byte("MXLRCPT old"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), leftoverPath) {
		t.Errorf("the error is %v, expected one that names %s", err, leftoverPath)
	}
	if _, err := os.Stat(command.File); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Stat of the refused file has the error %v, expected ErrNotExist", err)
	}
	if err := errors.Join(os.Remove(leftoverPath), command.Run(t.Context())); err != nil {
		t.Errorf("without the leftover part the error is %v, expected none", err)
	}
}
