package chain_test

import (
	"os"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestGenesisWithAByteOrderMark(t *testing.T) {
	data, err := os.ReadFile("../../test/fixtures/v0.1.0/wallet/genesis.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, fileEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		encoded, _ := fileEncoding.NewEncoder().Bytes(data)
		if _, err := chain.DecodeGenesis(encoded); err != nil {
			t.Errorf("%v: %v", fileEncoding, err)
		}
	}
}
