package connection

// semaphore admits as many goroutines as its capacity, in the order of their arrival.
type semaphore chan struct{}

func (s semaphore) acquire() { s <- struct{}{} }

func (s semaphore) release() { <-s }
