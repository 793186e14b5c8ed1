package route

// MaxConsecutiveLosses is the number of packets in a row, real or cover, that get no reply before a phone leaves its
// entry. The move is visible, so malicious mixes must not be able to force it on one account's phone; with a limit of
// 6 they can (journal/reply-dropping.md).
const MaxConsecutiveLosses = 30
