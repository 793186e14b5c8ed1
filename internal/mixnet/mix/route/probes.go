package route

// An exit can drop the packets of one account, so the fate of a packet that may be real must never move a phone.
// A phone judges its entry by probes instead: payload packets that are always cover, sent beside the slot's packet in
// random order. The entry cannot tell which of the two is the probe. See journal/reply-dropping.md.
const (
	// MinProbeInterval and MaxProbeInterval bound the payload packets from one probe to the next. While the loss
	// score is positive, every packet has one.
	MinProbeInterval = 20
	MaxProbeInterval = 26
	// ProbeShare is the mean share of slots with a probe. An entry that delivers in fewer loses the phone.
	ProbeShare = 2.0 / (MinProbeInterval + MaxProbeInterval)
	// MaxLostProbes in a row, from a loss score of 0, make a phone leave. If malicious mixes lose half of all packets,
	// one probe in a thousand starts such a series.
	MaxLostProbes = 10
	// AnsweredProbeWeight is what a reply takes off the entry's loss score, and a missing one adds 1. The phone leaves
	// at MaxLossScore, so if fewer than a third are answered. With a third of the middles and exits faulty, an honest
	// entry answers 44%, and one that forwards only what it knows to be a probe 21% (journal/bugs/censoring-entry.md).
	AnsweredProbeWeight = 2
	MaxLossScore        = 32
)
