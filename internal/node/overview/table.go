package overview

import (
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// maxLeadSlots allows for the error of network time.
const maxLeadSlots = 1

// Table holds one summary for each member. The link authenticates a summary's sender, so a Table checks no signature,
// and no member can make it compute a pairing. The zero value is empty, and is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	entries chain.ValidatorTable[tableEntry]
}

type tableEntry struct {
	linkKey chain.Key // a later member can take the same ID
	summary Summary
}

// AddSummary stores the summary that member id of roster has sent in slot. It ignores one that follows the previous
// one by less than PeriodSlots, which bounds the Prometheus series that changing versions create.
func (t *Table) AddSummary(roster *chain.Roster, id chain.ValidatorID, slot uint64, data []byte) error {
	summary, err := wire.Decode(data, ReadSummary)
	if err != nil {
		return err
	} else if summary.Slot > slot+maxLeadSlots {
		return fmt.Errorf("summary is of slot %d, expected at most %d", summary.Slot, slot+maxLeadSlots)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, linkKey := t.entries.Get(id), roster.Members[id].LinkKey
	// A stored slot is in the future after network time has stepped back.
	if entry.linkKey != linkKey || summary.Slot >= entry.summary.Slot+PeriodSlots || entry.summary.Slot > slot+maxLeadSlots {
		*entry = tableEntry{linkKey, summary}
	}
	return nil
}

// GetSummary returns the latest encoded summary of member id of roster, or nil.
func (t *Table) GetSummary(roster *chain.Roster, id chain.ValidatorID) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.entries.Get(id); entry.linkKey == roster.Members[id].LinkKey {
		return entry.summary.Append(nil)
	}
	return nil
}
