package wallet

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestInterruptedCreateOrWipeCanBeRepeated(t *testing.T) {
	genesis, _, _ := apitest.NewGenesis(1)
	for _, names := range [][]string{
		{}, {genesisName}, {"store/wallet.lock"}, {genesisName, "store/wallet.lock", "store/wallet.data", "store/wallet.data.1"},
	} {
		createRemains := func() string {
			directory := filepath.Join(t.TempDir(), "wallet")
			requireNoError(t, os.MkdirAll(filepath.Join(directory, storeName), 0o700))
			for _, name := range names {
				requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte("torn"), 0o600))
			}
			return directory
		}
		directory := createRemains()
		requireNoError(t, Wipe(directory))
		if _, err := os.Stat(directory); err == nil {
			t.Errorf("Wipe leaves the directory with %q", names)
		}
		directory = createRemains()
		requireNoError(t, must(Create(directory, must(genesis.Encode()), "passphrase", client.NewCredentials())).Close())
		_, err := Create(directory, must(genesis.Encode()), "other", client.NewCredentials())
		requireKind(t, err, KindWalletExists)
		requireNoError(t, must(Unlock(directory, "passphrase")).Close())
	}
}

func TestEnrolmentCanBeRepeatedAfterAFailedSave(t *testing.T) {
	wallet := createWallet(t)
	issuer := must(token.NewIssuer(apitest.DeriveKey("token-authority"), time.Now().Add(time.Hour)))
	request := must(enrolment.DecodeRequest(must(wallet.BeginEnrolment(enrolment.EncodeInvitation(issuer.Certificate())))))
	grant := enrolment.Grant{Account: 7, BlindSignature: must(issuer.SignBlinded(request.Blinded))}.Encode()
	requireNoError(t, wallet.store.Close())
	if err := wallet.FinishEnrolment(grant); err == nil || wallet.Credentials.Enrolled {
		t.Fatalf("the failed save has the error %v, and Enrolled is %t", err, wallet.Credentials.Enrolled)
	}
	wallet.store = must(client.OpenFileStore(filepath.Join(wallet.Directory, storeName), "passphrase"))
	wallet.Settings.store = wallet.store
	requireNoError(t, wallet.FinishEnrolment(grant))
	requireNoError(t, wallet.Close())
}
