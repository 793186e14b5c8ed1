package chain

import "time"

// FitToBlockInterval returns the parameters with which a network continues after its upgrade. They are p, unless the
// current format refuses it. CollectorCount is then limited. If that does not suffice, the times within a slot become the
// defaults, scaled to p.BlockInterval.
func (p *Parameters) FitToBlockInterval() *Parameters {
	if p.Validate() == nil {
		return p
	}
	fitted, defaults := *p, GetDefaultParameters(p.Schedule)
	if fitted.CollectorCount = min(p.CollectorCount, MaxValidators); fitted.Validate() == nil {
		return &fitted
	}
	scale := func(duration time.Duration) time.Duration {
		return duration * (p.BlockInterval / time.Millisecond) / (defaults.BlockInterval / time.Millisecond)
	}
	fitted.MeanHopDelay = min(scale(defaults.MeanHopDelay), defaults.MeanHopDelay)
	fitted.HandoffOffset = scale(defaults.HandoffOffset)
	fitted.AnswerDeadline, fitted.ReplyDrain = scale(defaults.AnswerDeadline), scale(defaults.ReplyDrain)
	for _, duration := range fitted.listDurations() {
		*duration.value = min(*duration.value, maxDuration)
	}
	return &fitted
}
