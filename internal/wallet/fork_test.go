package wallet

import (
	"errors"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
)

func TestForkedWalletStatesNoOutcome(t *testing.T) {
	wallet := createWallet(t)
	requireNoError(t, wallet.store.Commit(map[string][]byte{"fork": []byte("\x02" + `{"contradiction":"test"}`)}))
	config := wallet.GetClientConfig()
	config.Offline, config.Credentials.Token = true, make([]byte, token.Size)
	session, err := OpenSession(config, wallet.Currency)
	requireNoError(t, err)
	for _, action := range []Action{ActionGetPayment, ActionGetSale, ActionCollect, ActionScan, ActionGetCarried} {
		if _, err := session.executeCommand(Command{Action: action}); !errors.Is(err, client.ErrFork) {
			t.Errorf("action %q returned %v, expected ErrFork", action, err)
		}
	}
	if reply, err := session.executeCommand(Command{Action: ActionFormatStatus}); !strings.Contains(reply.Text, "two different ledgers") {
		t.Errorf("the status is %q with %v, expected the fork", reply.Text, err)
	}
	requireNoError(t, errors.Join(session.Client.Close(), wallet.Close()))
}
