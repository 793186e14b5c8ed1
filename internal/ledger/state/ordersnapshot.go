package state

import (
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// getUnitSize returns the bytes in which a snapshot counts a generation.
func (t *orderTable) getUnitSize() int {
	if t.hasEntries {
		return 1
	}
	return recordSize
}

// logReader reads the generations of many accounts in ascending order, with one read of the file for each page.
type logReader struct {
	table *orderTable
	// imageEnd is 1 + the index of the page that table.image holds, or 0.
	imageEnd int
	records  recordList
}

// readGeneration is orderTable.readGeneration. The table must not be used between two calls for one page.
func (r *logReader) readGeneration(account uint32, generationIndex int) recordList {
	t, pageIndex := r.table, int(account/orderPageSize)
	if t.getGeneration(account, generationIndex).size == 0 {
		return nil
	}
	isRead := t.runRead(func() (err error) {
		page, isLoaded := t.getPage(account), r.imageEnd == pageIndex+1
		if r.imageEnd = 0; !isLoaded {
			if err := t.loadImage(page); err != nil {
				return err
			}
		}
		slot := page.findSlot(account, generationIndex)
		inRegion, pending, storedSize := t.image.getParts(page, slot)
		if r.records, err = t.completeStored(slotID{pageIndex, slot}, append(r.records[:0], inRegion...), storedSize); err == nil {
			r.records, r.imageEnd = append(r.records, pending...), pageIndex+1
		}
		return err
	})
	if !isRead {
		return nil
	}
	return r.records
}

// writeTo writes the logs of job's accounts.
func (t *orderTable) writeTo(file codec.FileWriter, job *snapshotJob) error {
	reader := logReader{table: t}
	for job.nextAccount < job.accountCount && t.err == nil {
		end := min(job.nextAccount+orderPageSize, job.accountCount)
		for account := job.nextAccount; account < end; account++ {
			for generationIndex := range newerGeneration + 1 {
				records := job.readGeneration(reader.readGeneration, account, generationIndex)
				file.WriteBytes(binary.AppendUvarint(file.AvailableBuffer(), uint64(len(records)/t.getUnitSize())))
				file.WriteBytes(records)
			}
		}
		job.finishPage(end)
		if err := job.endFullStep(); err != nil {
			return err
		}
	}
	return t.err
}

// readFrom inverts writeTo.
func (t *orderTable) readFrom(reader *wire.Reader, accountCount int) {
	readRecords := func() recordList {
		unitSize := t.getUnitSize()
		return reader.Bytes(unitSize * codec.ReadCount(reader, maxGenerationSize/unitSize, unitSize))
	}
	var chains chainExtender
	var spare pendingList
	for account := uint32(0); int(account) < accountCount && t.err == nil; account++ {
		if older, newer := readRecords(), readRecords(); len(older)+len(newer) > 0 {
			if page := t.editPage(account); page.pending == nil {
				page.pending, spare = spare[:0], nil
			}
			if !t.restoreLog(account, older, newer, &chains) {
				reader.Fail("the order entries of account %d are malformed", account)
			}
		}
		page, pageIndex := t.getPage(account), int(account/orderPageSize)
		isLast := (account+1)%orderPageSize == 0 || int(account)+1 == accountCount
		if len(page.pending) < regionSize && !isLast || page == &emptyOrderPage {
			continue
		}
		chains.computeAccumulators(entryHashTag)
		t.pageDigests[pageIndex], spare = page.digests.computeDigest(), page.pending
		if len(page.pending) <= meanPendingSize {
			page.pending = append(pendingList(nil), page.pending...)
		} else if err := t.loadImage(page); err != nil {
			t.recordFailure(fmt.Errorf("ledger: read the order records: %w", err))
		} else {
			t.storeImage(pageIndex)
		}
	}
	t.image, t.buffer = pageImage{}, nil
}

// restoreLog adds a log, and leaves the rest of its digest to chains. It reports whether that covers all of newer.
func (t *orderTable) restoreLog(account uint32, older, newer recordList, chains *chainExtender) bool {
	t.appendRecords(account, olderGeneration, older)
	t.appendRecords(account, newerGeneration, newer)
	digest := t.getPage(account).digests.getDigest(account)
	if *digest = hashGeneration(older); !t.hasEntries {
		*digest = extendDigest(*digest, newer)
		return true
	}
	size, unhashedCount := 0, uint32(0)
	for entry := range newer.listEntries() {
		chains.addExtension(digest, &unhashedCount, append(chains.entries, entry...))
		if size += len(entry); entry.isHorizon() {
			t.getLog(account).horizon = entry.readHorizon()
		}
	}
	return size == len(newer)
}
