package fairqueue

import (
	"net/netip"
	"slices"
	"testing"
)

func popAll(queue *Queue[string]) (values []string) {
	for value, found := queue.Pop(); found; value, found = queue.Pop() {
		values = append(values, value)
	}
	return values
}

func TestHostsAndTheirSourcesTakeTurnsAndTheLargestIsEvicted(t *testing.T) {
	sources := map[byte]netip.AddrPort{
		'a': netip.MustParseAddrPort("[2001:db8:1:1::1]:1"),
		'b': netip.MustParseAddrPort("[2001:db8:1:2::1]:1"), // the same host as a
		'c': netip.MustParseAddrPort("192.0.2.1:1"),
		'd': netip.MustParseAddrPort("192.0.2.2:1"),
	}
	var queue Queue[string]
	var evicted []string
	for _, value := range []string{"c1", "a1", "a2", "a3", "a4", "b1", "c2", "d1"} {
		if old, isEvicted := queue.Push(sources[value[0]], value, 7); isEvicted {
			evicted = append(evicted, old)
		}
	}
	queue.Remove(sources['a'], func(value string) bool { return value == "a3" })
	queue.Remove(sources['d'], func(string) bool { return false })
	if !slices.Equal(evicted, []string{"a1"}) || queue.CountHosts() != 3 || queue.CountValues(sources['a']) != 2 {
		t.Errorf("evicted %q and kept %d hosts, expected a1 and 3", evicted, queue.CountHosts())
	}
	if values, expected := popAll(&queue), []string{"c1", "b1", "d1", "c2", "a2", "a4"}; !slices.Equal(values, expected) {
		t.Errorf("the order is %q, expected %q", values, expected)
	}
	if count := queue.Len() + len(queue.hosts) + len(queue.byHost) + len(queue.bySource); count != 0 {
		t.Errorf("an empty queue holds %d entries", count)
	}
}
