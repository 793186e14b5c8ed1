package egress

// Class is a traffic class. A lower value has strict priority over a higher one.
type Class uint8

// The traffic classes, in order of priority.
const (
	ClassMix  Class = iota // onions, phone frames, acknowledgements and handshakes
	ClassVote              // votes, certificates and proposals
	ClassBulk              // hand-offs and shards
	// ClassReply follows the shards and votes, because a batch of replies is of no use before the block is committed.
	ClassReply
	ClassSync // catch-up
)

// ClassCount is the number of classes.
const ClassCount = 5

// String returns the name of the class in lower case.
func (c Class) String() string {
	if c >= ClassCount {
		return "invalid"
	}
	return [ClassCount]string{"mix", "vote", "bulk", "reply", "sync"}[c]
}
