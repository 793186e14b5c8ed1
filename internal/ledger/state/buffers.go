package state

// resetBuffer returns an empty slice with room for count elements. It reuses buffer if that is large enough, and
// otherwise allocates with a margin, so that blocks of about one size cause no allocation and no copy.
func resetBuffer[T any](buffer []T, count int) []T {
	if cap(buffer) >= count {
		return buffer[:0]
	}
	return make([]T, 0, count+count/8)
}
