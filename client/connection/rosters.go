package connection

import (
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// VerifyRosters returns an error unless rosters is a valid Config.Rosters.
func (n *Network) VerifyRosters(rosters []byte) error {
	return addRosters(chain.NewLightClient(n.verifier), rosters)
}

// addRosters verifies and adopts the transitions of a Config.Rosters that lightClient lacks.
func addRosters(lightClient *chain.LightClient, rosters []byte) error {
	if rosters == nil {
		return nil
	}
	transitions, err := wire.Decode(rosters, func(reader *wire.Reader) []chain.Transition {
		return wire.ReadList(reader, reader.Len(), chain.ReadTransition)
	})
	for epoch := len(lightClient.ListTransitions()); err == nil && epoch < len(transitions); epoch++ {
		err = lightClient.AddTransition(transitions[epoch].Append(nil))
	}
	return err
}
