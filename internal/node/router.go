package node

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

// This file names the routers' faults that the mesh cannot work around. Only the status uses the result.

const (
	hairpinProblem = "it has this validator's public address, and the router may lack NAT hairpinning; " +
		"set lan_addresses on both validators"
	doubleNATProblem = "both are behind a NAT that changes the source port; forward the port of one of them, and then restart its router"
)

func (n *Node) listTranslatedPeers(reachable chain.Bitmap) (translated chain.Bitmap) {
	for id := range reachable.All() {
		if n.transport.mesh.GetPeerState(uint16(id)).IsPortTranslated {
			translated.Set(id)
		}
	}
	return translated
}

// markTranslatedPorts sets PortTranslated.
func markTranslatedPorts(members []MemberStatus, roster *chain.Roster, reports []linkReport) {
	stakes := make([]uint64, len(reports))
	for _, reporter := range members {
		for id := range reports[reporter.ID].translated.Intersect(roster.Occupied()).All() {
			stakes[id] += reporter.Stake
		}
	}
	for index := range members {
		members[index].PortTranslated = roster.IncludesHonest(stakes[members[index].ID])
	}
}

// diagnoseRouters sets PortTranslated and LinkProblem.
func (n *Node) diagnoseRouters(members []MemberStatus, self chain.ValidatorID, roster *chain.Roster, reports []linkReport) {
	markTranslatedPorts(members, roster, reports)
	isSelfTranslated := slices.ContainsFunc(members, func(m MemberStatus) bool { return m.ID == self && m.PortTranslated })
	neighbours := n.transport.listNeighbours()
	for index := range members {
		member := &members[index]
		if member.State != MemberUnreachable {
			continue
		}
		switch unlistedHost := n.transport.mesh.GetPeerState(uint16(member.ID)).UnlistedHost; {
		case neighbours.Has(member.ID):
			member.LinkProblem = hairpinProblem
		case isSelfTranslated && member.PortTranslated:
			member.LinkProblem = doubleNATProblem
		case unlistedHost.IsValid():
			member.LinkProblem = fmt.Sprintf("it sends from %v, which is not its address in the roster; "+
				"that address has changed, or its provider uses a NAT", unlistedHost)
		}
	}
}

// listNeighbours returns the members that share an IP address with this validator, other than a loopback address.
func (t *transport) listNeighbours() (neighbours chain.Bitmap) {
	peers := t.peers.Load()
	if peers == nil {
		return neighbours
	}
	selfIndex := slices.IndexFunc(*peers, func(peer mesh.Peer) bool { return peer.LinkKey == t.linkKey })
	isShared := func(address netip.AddrPort) bool {
		return selfIndex >= 0 && !address.Addr().IsLoopback() && (*peers)[selfIndex].FindAddress(address.Addr()).IsValid()
	}
	for _, peer := range *peers {
		if slices.ContainsFunc(peer.ListAddresses(), isShared) {
			neighbours.Set(chain.ValidatorID(peer.ID))
		}
	}
	return neighbours
}

func (s *Status) listRouterRows() (rows []ReportRow) {
	for _, member := range s.Members {
		if member.Name == s.Name && member.PortTranslated {
			rows = append(rows, ReportRow{"Router", "a NAT changes this validator's source port; " +
				"without a port forward, neither phones nor validators behind such a NAT reach it", false})
		} else if member.LinkProblem != "" && len(rows) < maxListedNames {
			rows = append(rows, ReportRow{"Router", "no link to " + member.Name + ": " + member.LinkProblem, true})
		}
	}
	return rows
}
