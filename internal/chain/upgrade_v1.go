package chain

import "time"

// FitToBlockInterval returns the parameters with which a format 1 network continues after its restart. They are p,
// unless the conversion has left it invalid. The times within a slot are then the defaults, scaled to p.BlockInterval.
func (p *Parameters) FitToBlockInterval() *Parameters {
	if p.Validate() == nil {
		return p
	}
	fitted, defaults := *p, GetDefaultParameters(p.Schedule)
	scale := func(duration time.Duration) time.Duration {
		return duration * (p.BlockInterval / time.Millisecond) / (defaults.BlockInterval / time.Millisecond)
	}
	fitted.MeanHopDelay = min(scale(defaults.MeanHopDelay), defaults.MeanHopDelay)
	fitted.HandoffOffset = scale(defaults.HandoffOffset)
	fitted.AnswerDeadline, fitted.ReplyDrain = scale(defaults.AnswerDeadline), scale(defaults.ReplyDrain)
	return &fitted
}
