package filestore

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A Store is a stack of segments, as in a log-structured merge tree. wallet.data holds all records as
// of some commit, and wallet.data.1, wallet.data.2 and so on hold later changes. A commit merges its changes
// with the top segments and replaces one file atomically, so no file is ever partly written. A small wallet
// has wallet.data alone.
//
// Invariant: a segment counts only if its header names the nonce of the segment below. Replacing a file
// thus discards all above it.
//
// Invariant: a segment that can get one above it has terminatedKey, and a file above it from before it was written.
// That file is a terminator unless it counts. A lost segment is thus never taken for the end of the stack.

const (
	dataFileMagic = "mxlwdat\x02"
	// dataFileMagicV1 starts a wallet.data that never has segments above it.
	dataFileMagicV1 = "mxlwdat\x01"
	// terminatedKey is a member without a value, so it is no record.
	terminatedKey = "\x00terminated"

	// DataPadding hides the number of payments from someone who sees only the file's size.
	DataPadding = 64 << 10
	// mergeRatio is the least size of a segment, relative to the one above it or to DataPadding.
	mergeRatio = 4
	// minMergeInterval bounds, for a wallet of usual size, the commits for which deleted history stays in wallet.data.
	minMergeInterval = 256
)

type segmentNonce [chacha20poly1305.NonceSizeX]byte

type segment struct {
	nonce segmentNonce
	size  int             // of the unpadded plaintext
	keys  map[string]bool // that it sets or deletes; nil in wallet.data
}

func formatSegmentName(index int) string {
	if index == 0 {
		return dataFileName
	}
	return fmt.Sprintf("%s.%d", dataFileName, index)
}

// readSegments loads the records. The first commit then merges all segments.
func (s *Store) readSegments() error {
	isTerminated := false
	for index := 0; ; index++ {
		name := formatSegmentName(index)
		file, err := vfs.ReadFile(s.files, name)
		switch {
		case index > 0 && !isTerminated && errors.Is(err, fs.ErrNotExist):
			return nil
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %s is missing; restore the wallet from its recovery phrase", ErrCorrupt, name)
		case err != nil:
			return fmt.Errorf("%w: read %s: %w", ErrCorrupt, name, err)
		}
		s.fileCount = index + 1
		header := s.buildHeader(index)
		var changes map[string][]byte
		plaintext, ok := openBlob(s.aead, len(header), file)
		if !ok || json.Unmarshal(plaintext, &changes) != nil {
			return fmt.Errorf("%w: %s fails authentication; restore the wallet from its recovery phrase", ErrCorrupt, name)
		}
		switch {
		case bytes.HasPrefix(file, header) || index == 0 && bytes.HasPrefix(file, []byte(dataFileMagicV1)):
		case index == 0:
			return fmt.Errorf("%w: %s has an unsupported format version", ErrCorrupt, name)
		default:
			return nil
		}
		_, isTerminated = changes[terminatedKey]
		ApplyChanges(s.records, changes)
		s.segments = append(s.segments, segment{nonce: segmentNonce(file[len(header):])})
	}
}

func (s *Store) buildHeader(index int) []byte {
	if index == 0 {
		return []byte(dataFileMagic)
	}
	return append([]byte(dataFileMagic), s.segments[index-1].nonce[:]...)
}

// selectSegment returns the index of the lowest segment that a commit of changes rewrites.
func (s *Store) selectSegment(changes map[string][]byte) int {
	if s.commitsUntilMerge <= 0 {
		return 0
	}
	index, size := len(s.segments), 0
	for key, value := range changes {
		size += len(key) + base64.StdEncoding.EncodedLen(len(value))
	}
	for ; index > 0; index-- {
		below := s.segments[index-1].size
		if below >= mergeRatio*max(size, DataPadding) || index > 1 && below >= max(mergeRatio*size, DataPadding) {
			break
		}
		size += below
	}
	return index
}

// writeSegment makes changes durable. After an error the next commit merges all segments.
func (s *Store) writeSegment(changes map[string][]byte) error {
	index := s.selectSegment(changes)
	written, unchanged := segment{nonce: segmentNonce(generateNonce())}, maps.Keys(s.records)
	if index > 0 {
		written.keys = make(map[string]bool)
		for _, merged := range s.segments[index:] {
			maps.Copy(written.keys, merged.keys)
		}
		unchanged = maps.Keys(written.keys)
	}
	plaintext := s.buffer[:0]
	plaintext = append(plaintext, '{')
	for key := range unchanged {
		if _, isChanged := changes[key]; !isChanged {
			plaintext = appendMember(plaintext, key, s.records[key])
		}
	}
	for key, value := range changes {
		if index > 0 {
			written.keys[key] = true
		}
		if index > 0 || value != nil {
			plaintext = appendMember(plaintext, key, value)
		}
	}
	fileCount, previousFileCount := index+1, s.fileCount
	if index > 0 || len(plaintext) >= mergeRatio*DataPadding {
		fileCount++
		plaintext = appendMember(plaintext, terminatedKey, nil)
	}
	if fileCount > max(s.fileCount, 1) {
		if err := s.writeTerminator(index + 1); err != nil {
			s.commitsUntilMerge = 0
			return err
		}
		s.fileCount = fileCount
	}
	plaintext = append(bytes.TrimSuffix(plaintext, []byte(",")), '}')
	written.size = len(plaintext)
	// JSON allows trailing white space.
	plaintext = append(plaintext, bytes.Repeat([]byte{' '}, DataPadding-len(plaintext)%DataPadding)...)
	header, name := s.buildHeader(index), formatSegmentName(index)
	s.buffer = s.aead.Seal(plaintext[:0], written.nonce[:], plaintext, header)
	if err := vfs.WriteFileAtomic(s.files, name, header, written.nonce[:], s.buffer); err != nil {
		s.commitsUntilMerge = 0
		return fmt.Errorf("client: write %s: %w", name, err)
	}
	if index == 0 || index+1 < len(s.segments) {
		// The files above no longer count, and the next merge tries again to erase them.
		if fileCount > index+1 && previousFileCount > index+1 {
			_ = s.writeTerminator(index + 1)
		}
		_ = removeSegments(s.files, fileCount)
		s.fileCount = fileCount
	}
	if s.commitsUntilMerge--; index == 0 {
		s.commitsUntilMerge = max(minMergeInterval, len(s.records)/8)
	}
	s.segments = append(s.segments[:index], written)
	return nil
}

// writeTerminator writes an empty segment that names no segment below it.
func (s *Store) writeTerminator(index int) error {
	header, name := append([]byte(dataFileMagic), new(segmentNonce)[:]...), formatSegmentName(index)
	if err := vfs.WriteFileAtomic(s.files, name, sealBlob(s.aead, header, []byte("{}"))); err != nil {
		return fmt.Errorf("client: write %s: %w", name, err)
	}
	return nil
}

// removeSegments removes the segments from firstIndex on, and all temporary files of segments.
func removeSegments(files vfs.FS, firstIndex int) error {
	names, err := files.ListFiles()
	for index := range firstIndex {
		names = slices.DeleteFunc(names, func(name string) bool { return name == formatSegmentName(index) })
	}
	for _, name := range names {
		suffix, isData := strings.CutPrefix(strings.TrimSuffix(name, vfs.TemporarySuffix), dataFileName)
		if isData && strings.Trim(suffix, ".0123456789") == "" {
			err = errors.Join(err, files.Remove(name))
		}
	}
	return err
}

// appendMember appends one member of a JSON object and a comma. A commit must fit Config.PrepareTime, and
// json.Marshal of the map sorts and allocates too much (journal/interface-timing.md).
func appendMember(buffer []byte, key string, value []byte) []byte {
	quotedKey, _ := json.Marshal(key) // A string always encodes.
	if buffer = append(buffer, quotedKey...); value == nil {
		return append(buffer, `:null,`...)
	}
	return append(base64.StdEncoding.AppendEncode(append(buffer, `:"`...), value), `",`...)
}
