package office

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/reconcile"
)

// runOnForks calls test with two chains of one genesis, of which either or neither is longer. The second is at "fork:1".
func runOnForks(t *testing.T, test func(t *testing.T, network *apitest.Network)) {
	for _, name := range []string{"equal heights", "shorter fork", "longer fork", "fork with another roster", "two rosters of one epoch"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, fork := apitest.Start(t, 2), apitest.Start(t, 2)
				network.Serve("fork:1", network.Signers[1], fork)
				requireNoError(t, submitAction(t, connectOffice(network, "registrar"), issueAction))
				synctest.Wait() // The fork produces its block at the same instant.
				network.SetHalted(name == "longer fork")
				fork.SetHalted(name == "shorter fork")
				if member, signer := apitest.NewMember(3); name == "fork with another roster" {
					fork.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
				} else if name == "two rosters of one epoch" {
					otherMember, otherSigner := apitest.NewMember(4)
					fork.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
					network.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{otherMember}}, otherSigner)
				}
				network.AdvanceBlocks(3)
				test(t, network)
			})
		})
	}
}

func TestValidatorsOnTwoChainsAreAFork(t *testing.T) {
	runOnForks(t, func(t *testing.T, network *apitest.Network) {
		for _, addresses := range [][]string{{"honest:1", "fork:1"}, {"fork:1", "honest:1"}} {
			_, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("payer"), addresses, network.Dial)
			requireErrorIs(t, err, api.ErrFork)
		}
	})
}

func TestExportFromAnotherChainIsAForkAndKeepsTheFile(t *testing.T) {
	runOnForks(t, func(t *testing.T, network *apitest.Network) {
		path := filepath.Join(t.TempDir(), "chain")
		_, exportError := reconcile.ExportChain(t.Context(), network.Connect("auditor"), path, func(uint64, uint64) {})
		before, err := os.ReadFile(path)
		requireNoError(t, errors.Join(exportError, err))
		client := network.Connect("auditor", "fork:1")
		_, err = reconcile.ExportChain(t.Context(), client, path, func(uint64, uint64) {})
		requireErrorIs(t, err, api.ErrFork)
		_, err = client.GetAccount(t.Context(), 1)
		requireErrorIs(t, err, api.ErrFork)
		if after, err := os.ReadFile(path); err != nil || !bytes.Equal(before, after) {
			t.Errorf("the file has changed from %d to %d bytes: %v", len(before), len(after), err)
		}
	})
}

func TestProposalFromAnotherChainIsNotSubmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, fork := apitest.Start(t, 2), apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		requireNoError(t, submitAction(t, office, issueAction))
		proof, err := office.Client.GetRoles(t.Context())
		requireNoError(t, err)
		proposal := approveAction(t, network.Genesis, issueAction)
		proposal.RoleProof = proof.Encode()
		fork.AdvanceBlocks(3)
		_, err = connectOffice(fork, "registrar").SubmitProposal(t.Context(), proposal)
		requireErrorIs(t, err, api.ErrFork)
		requireBalance(t, fork, 1, 0)
	})
}
