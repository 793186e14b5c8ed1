package egress

// Class is a traffic class. A lower value has strict priority over a higher one.
type Class uint8

// The traffic classes, in order of priority.
const (
	ClassMix  Class = iota // onions, phone frames, acknowledgements and handshakes
	ClassVote              // votes, certificates and proposals
	ClassBulk              // shards for their relays, and large hand-offs
	// A relay sends a block's shards first to the exits, which execute it while the rest of a quorum gets it. Replies
	// follow, since they are of no use before the commit.
	ClassExitShard
	ClassQuorumShard
	ClassReply
	ClassRestShard // for the validators that the commit does not wait for, and repairs
	ClassSync      // catch-up, and responses that need no credential
)

// ClassCount is the number of classes.
const ClassCount = 8

// String returns the name of the class in lower case.
func (c Class) String() string {
	if c >= ClassCount {
		return "invalid"
	}
	return [ClassCount]string{"mix", "vote", "bulk", "exit_shard", "quorum_shard", "reply", "rest_shard", "sync"}[c]
}
