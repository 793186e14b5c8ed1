package peerwatch

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// endpointEdits are the changes after which two validators are connected only once both have the block.
var endpointEdits = map[string]func(*chain.Member){
	"link_key": func(member *chain.Member) { member.LinkKey[1]++ },
	"address":  func(member *chain.Member) { member.Address = "127.0.0.1:1" },
}

func (n *testNode) editMember(t *testing.T, id chain.ValidatorID, edit func(*chain.Member)) {
	members := slices.Clone(n.roster.Members)
	edit(&members[id])
	roster, err := chain.NewRoster(n.roster.Epoch+1, members, n.roster.Protocol)
	if err != nil {
		t.Fatal(err)
	}
	n.SetRoster(roster)
}

// Validator 0 catches up with a block that changed a member long ago. Their link then takes 1 s to connect.
func TestChangedMemberIsNotSuspectedBeforeItCanAnswer(t *testing.T) {
	const changedID = 6
	for name, edit := range endpointEdits {
		for _, offset := range []time.Duration{500 * time.Millisecond, 6500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", offset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					nodes := startNodes(t, make([]time.Duration, changedID+1)...)
					nodes[changedID].down.Store(true)
					time.Sleep(30*time.Second + offset)
					requireCondition(t, nodes[:1], changedID, Silent)
					nodes[0].editMember(t, changedID, edit)
					for range 20 {
						time.Sleep(time.Second)
						nodes[changedID].down.Store(false)
						requireCondition(t, nodes[:1], changedID, Healthy)
					}
				})
			})
		}
	}
}

func TestNewMemberThatDoesNotRunIsSuspectedBeforeTheNextBlock(t *testing.T) {
	const newID = 6
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, newID+1)...)
		time.Sleep(34 * time.Second)
		nodes[newID].down.Store(true)
		nodes[0].editMember(t, newID, endpointEdits["link_key"])
		time.Sleep(4 * time.Second)
		requireCondition(t, nodes[:1], newID, Silent)
	})
}

// A peer ignores validator 0 until it has the block that changed that validator.
func TestChangedMemberGivesItsPeersOneSlotToSaveTheChange(t *testing.T) {
	const lateID = 6
	for name, edit := range endpointEdits {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, lateID+1)...)
				time.Sleep(32 * time.Second)
				nodes[lateID].down.Store(true)
				nodes[0].editMember(t, 0, edit)
				time.Sleep(6 * time.Second)
				requireCondition(t, nodes[:1], lateID, Healthy)
				time.Sleep(10 * time.Second)
				requireCondition(t, nodes[:1], lateID, Silent)
			})
		})
	}
}
