package node

// signal wakes one goroutine. It needs a capacity of 1, and notifications that wait are merged.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
