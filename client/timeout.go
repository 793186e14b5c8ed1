package client

import "time"

// readUnconfirmedTimeout returns unconfirmed_after_ns of the latest verified roster. It is called with the wallet's mutex held.
func (c *connection) readUnconfirmedTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getParameters().UnconfirmedAfter
}
