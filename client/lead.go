package client

import "time"

// checkForMissedSlot takes the report in a slot's frame: isMissed if this phone's packet was late or not forwarded.
// The frame of a slot whose packet has not been sent, or has only just been sent, says nothing about it.
func (c *connection) checkForMissedSlot(now time.Time, source *session, isMissed bool) {
	state, genesis := &c.schedule, c.genesis
	sinceBoundary := source.ToNetworkTime(now).Sub(genesis.GetSlotStart(state.lastSlot))
	if state.lastSession != source || sinceBoundary < genesis.Parameters.BlockInterval*lateProofPercent/100 {
		return
	}
	if state.lastSession = nil; isMissed {
		state.extension.RecordMiss(state.lastSlot)
	}
}
