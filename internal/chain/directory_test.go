package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func newNetwork(t testing.TB, count int) *chaintest.Network {
	parameters := chain.GetDefaultParameters("")
	parameters.MixKeyEpochBlocks = 4
	return chaintest.NewNetwork(t, count, parameters)
}

func signReport(t *testing.T, network *chaintest.Network, round uint32, suspects, signers chain.Bitmap) chain.LivenessReport {
	message := chain.BuildReportSignBytes(network.Genesis.ID(), network.Proof.Header.Height+1, round, suspects)
	return chain.LivenessReport{Suspects: suspects, Signers: signers, Signature: network.Sign(t, signers, message)}
}

func TestCertificateNeedsMoreThanTwoThirds(t *testing.T) {
	network := newNetwork(t, 6)
	for signers, expected := range map[chain.Bitmap]bool{chaintest.NewBitmap(0, 1, 2, 3): false, chaintest.NewBitmap(0, 1, 2, 3, 5): true} {
		err := network.Certify(t, chain.Header{Height: 1}, signers).Verify(network.Scheme, network.Genesis.ID(), network.Directory.Roster)
		if (err == nil) != expected {
			t.Errorf("%d of 6 signers: error is %v", signers.Count(), err)
		}
	}
}

func TestLessThanAThirdCannotRemoveOrRestoreAMix(t *testing.T) {
	network, victim := newNetwork(t, 7), chaintest.NewBitmap(6)
	minority, third := chaintest.NewBitmap(0, 1), chaintest.NewBitmap(0, 1, 2)
	for index, step := range []struct {
		suspects, signers chain.Bitmap
		expectedLive      bool
	}{{victim, minority, true}, {victim, third, false}, {chain.Bitmap{}, minority, false}, {chain.Bitmap{}, third, true}} {
		network.Commit(t, chain.Actions{Reports: []chain.LivenessReport{signReport(t, network, 0, step.suspects, step.signers)}})
		if network.Directory.Live.Has(6) != step.expectedLive {
			t.Fatalf("step %d: live is not %v", index, step.expectedLive)
		}
	}
}

func TestApplyRefusesInvalidActions(t *testing.T) {
	network := newNetwork(t, 4)
	report := signReport(t, network, 0, chaintest.NewBitmap(3), chaintest.NewBitmap(0))
	announcement := network.Announce(t, 1, chain.Key{9})
	forged := announcement
	forged.Validator = 2
	vote := chain.Vote{Type: chain.Prevote, Height: 1}
	signature := network.Sign(t, chaintest.NewBitmap(0), vote.SignBytes(network.Genesis.ID()))
	change := chain.RosterChange{Remove: []string{"v3"}}
	half := chaintest.NewBitmap(0, 1)
	rogue := chaintest.NewValidator("rogue").Member
	rogue.Possession = signature
	lowOrder := chaintest.NewValidator("low-order").Member
	lowOrder.MixKey = chain.Key{1}
	for name, actions := range map[string]chain.Actions{
		"repeated signer":         {Reports: []chain.LivenessReport{report, report}},
		"report of another round": {Reports: []chain.LivenessReport{signReport(t, network, 1, chaintest.NewBitmap(3), half)}},
		"repeated announcement":   {MixKeys: []chain.MixKeyAnnouncement{announcement, announcement}},
		"forged announcement":     {MixKeys: []chain.MixKeyAnnouncement{forged}},
		"equal votes as evidence": {Evidence: []chain.Evidence{{Votes: [2]chain.Vote{vote, vote}, Signatures: [2]chain.Signature{signature, signature}}}},
		"change without a quorum": {Change: &chain.CertifiedChange{Change: change, Signers: half, Signature: network.Sign(t, half, change.SignBytes(network.Genesis.ID()))}},
		"rogue key":               {Change: network.Approve(t, chain.RosterChange{Upsert: []chain.Member{rogue}})},
		"low-order mix key":       {Change: network.Approve(t, chain.RosterChange{Upsert: []chain.Member{lowOrder}})},
		"low-order announcement":  {MixKeys: []chain.MixKeyAnnouncement{network.Announce(t, 1, chain.Key{1})}},
		"empty layer":             {Change: network.Approve(t, chain.RosterChange{Remove: []string{"v2", "v3"}})},
	} {
		if _, err := network.Directory.Apply(network.Scheme, network.Genesis, 1, 0, actions); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

func TestReplacedMemberDoesNotInheritMixKeys(t *testing.T) {
	network := newNetwork(t, 3)
	network.Commit(t, chain.Actions{MixKeys: []chain.MixKeyAnnouncement{network.Announce(t, 1, chain.Key{7})}})
	for network.Directory.Active.Epoch < chain.AnnouncementLead {
		network.Commit(t, chain.Actions{})
	}
	if view := network.Directory.GetView(); view.GetMixKey(1) != (chain.Key{7}) {
		t.Fatal("announced key is not active after two rotations")
	}
	successor := network.GetValidator("successor").Member
	network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Remove: []string{"v1"}, Upsert: []chain.Member{successor}})})
	for range 12 {
		if view := network.Directory.GetView(); view.GetMixKey(1) != successor.MixKey || view.Live.Has(1) {
			t.Fatalf("height %d: successor has its predecessor's key or liveness", network.Proof.Header.Height)
		}
		network.Commit(t, chain.Actions{})
	}
}

func TestChangesKeepLayersBalancedWithFewestMoves(t *testing.T) {
	network := newNetwork(t, 30)
	rapid.Check(t, func(t *rapid.T) {
		before := network.Directory.Roster
		var change chain.RosterChange
		remaining := [chain.LayerCount]int{10, 10, 10}
		for _, id := range rapid.SliceOfNDistinct(rapid.IntRange(0, 29), 1, 20, rapid.ID).Draw(t, "removed") {
			change.Remove = append(change.Remove, fmt.Sprint("v", id))
			remaining[id%3]--
		}
		for index := range rapid.IntRange(0, 5).Draw(t, "added") {
			change.Upsert = append(change.Upsert, network.GetValidator(fmt.Sprint("new", index)).Member)
		}
		after, err := before.Apply(change, 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		total, moveCount, excess, layersAboveFloor := after.Occupied().Count(), 0, 0, 0
		for id, member := range before.Members {
			if after.Members[id].Name == member.Name && after.Members[id].Layer != member.Layer {
				moveCount++
			}
		}
		for index, count := range remaining {
			if size := len(after.Layer(index + 1)); size != total/3 && size != (total+2)/3 {
				t.Fatalf("layer %d has %d of %d members", index+1, size, total)
			}
			if count > total/3 {
				excess, layersAboveFloor = excess+count-total/3, layersAboveFloor+1
			}
		}
		if expected := excess - min(layersAboveFloor, total%3); moveCount != expected {
			t.Fatalf("%d members moved, expected %d", moveCount, expected)
		}
	})
}

func TestDeadEntriesGetDistinctLiveBackups(t *testing.T) {
	network := newNetwork(t, 36)
	rapid.Check(t, func(t *rapid.T) {
		view := network.Directory.GetView()
		dead := rapid.SliceOfNDistinct(rapid.SampledFrom(view.Roster.Layer(chain.LayerEntry)), 1, 11, rapid.ID).Draw(t, "dead")
		view.Live = view.Live.Subtract(chaintest.NewBitmap(dead...))
		var backups chain.Bitmap
		for _, home := range dead {
			backups.Set(view.GetAssignedEntry(home, 0))
		}
		if backups.Subtract(view.Live).Count() > 0 || backups.Count() != min(len(dead), 12-len(dead)) {
			t.Fatalf("%d dead entries have %d backups, or one that is down", len(dead), backups.Count())
		}
	})
}

func TestHomeEntriesAreUniform(t *testing.T) {
	view, counts := newNetwork(t, 24).Directory.GetView(), make(map[chain.ValidatorID]int)
	for seed := range uint64(8000) {
		counts[view.GetHomeEntry(seed)]++
	}
	for _, entry := range view.Roster.Layer(chain.LayerEntry) {
		if counts[entry] < 880 || counts[entry] > 1120 { // four standard deviations
			t.Errorf("entry %d has %d of 8000 phones, expected about 1000", entry, counts[entry])
		}
	}
}

func TestModifiedGenesisIsRefused(t *testing.T) {
	genesis := newNetwork(t, 3).Genesis
	data, err := genesis.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := chain.DecodeGenesis(data); err != nil || decoded.ID() != genesis.ID() {
		t.Fatalf("genesis does not survive its encoding; error %v", err)
	}
	if _, err := chain.DecodeGenesis([]byte(strings.Replace(string(data), `"stake": 1`, `"stake": 9`, 1))); err == nil {
		t.Fatal("modified genesis is accepted")
	}
}
