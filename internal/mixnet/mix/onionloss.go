package mix

import (
	"slices"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// applyOnionLoss removes the onions that Config.DrawOnionLoss selects: phones' packets and relayed probes at an entry,
// packets at a middle or an exit, and guard layers, which become padding.
func (c *core) applyOnionLoss(arrivals []arrival) []arrival {
	drawLoss := c.config.DrawOnionLoss
	if drawLoss == nil {
		return arrivals
	}
	return slices.DeleteFunc(arrivals, func(item arrival) bool {
		switch content := item.content.(type) {
		case message.Uplink:
			return content.Kind != message.UplinkDirectory && drawLoss()
		case message.Packet, message.Probe:
			return drawLoss()
		case message.GuardRequests:
			for index := range content.Items {
				if drawLoss() {
					content.Items[index] = message.GuardItem{}
				}
			}
		}
		return false
	})
}
