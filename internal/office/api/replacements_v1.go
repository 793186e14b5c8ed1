package api

import (
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// format1Replacements indexes the key replacements of format 1 blocks by the replaced key. The state of that format
// did not keep retired keys, so only the blocks have them.
type format1Replacements struct {
	mutex        sync.Mutex
	transactions map[chain.Key]ledger.Transaction // immutable once isComplete
	isComplete   bool
}

// load returns an error if a block is unreadable, and tries all blocks again in the next call. The result then has the
// replacements of the earlier blocks.
func (r *format1Replacements) load(
	source ledgerstate.BlockSource, log []system.Record,
) (map[chain.Key]ledger.Transaction, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isComplete {
		return r.transactions, nil
	}
	r.transactions = make(map[chain.Key]ledger.Transaction)
	for index := 0; index < len(log) && !log[index].HasOutcomes(); index++ {
		height := log[index].Height
		if index > 0 && height == log[index-1].Height {
			continue
		}
		if err := r.addBlock(source, height); err != nil {
			return r.transactions, fmt.Errorf("search block %d for replaced keys: %w", height, err)
		}
	}
	r.isComplete = true
	return r.transactions, nil
}

func (r *format1Replacements) addBlock(source ledgerstate.BlockSource, height uint64) error {
	body, results, err := source.ReadBlock(height)
	if err != nil {
		return err
	}
	sections, err := ledger.SplitResults(results)
	if err != nil {
		return err
	}
	return sections.VisitOutcomes(body, func(transaction ledger.Transaction, contents *ledger.UnsignedTransaction, rejection ledger.OutcomeSummary) {
		if contents.Kind == ledger.KindReplaceKey && len(rejection) == 0 {
			r.transactions[contents.Keys[0]] = append(ledger.Transaction(nil), transaction...)
		}
	})
}
