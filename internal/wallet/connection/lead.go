package connection

import "time"

// checkForMissedSlot reads the tag of a slot's frame, which is 0 if the entry forwarded no packet of this phone.
// The frame of a slot whose packet has not been sent, or has only just been sent, says nothing about it.
func (c *Connection) checkForMissedSlot(now time.Time, source *session, tag uint8) {
	state, genesis := &c.schedule, c.genesis
	sinceBoundary := source.ToNetworkTime(now).Sub(genesis.GetSlotStart(state.lastSlot))
	if state.lastSession != source || sinceBoundary < genesis.Parameters.BlockInterval*lateProofPercent/100 {
		return
	}
	if state.lastSession = nil; tag == 0 {
		state.extension.RecordMiss(state.lastSlot)
	}
}
