package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	manifestExtension = "manifest"
	proofsExtension   = "proofs"
	columnExtension   = "column-%03d"
)

// share is this validator's part of the coded segments: for each a manifest, the block proofs and some columns.
//
// Invariant: a file is listed only once it is durable, and no file is ever deleted. A damaged one is unlisted and
// later replaced, and its intact pieces are served until then. The methods are safe for concurrent use, with one
// writer for each file.
type share struct {
	fs        vfs.FS
	pieceSize int64
	// chainID is zero if the files of any chain are accepted.
	chainID chain.Hash

	mutex    sync.Mutex
	segments map[uint64]segmentFiles
}

// segmentFiles lists the files of one segment that are not known to be damaged.
type segmentFiles struct {
	hasManifest, hasProofs bool
	columns                columnSet
	// manifestID is zero until the manifest has been read.
	manifestID chain.Hash
	// scrubbedAt is when this process last read all the files.
	scrubbedAt time.Time
}

func (f segmentFiles) hasIndex() bool { return f.hasManifest && f.hasProofs }

func formatFileName(start uint64, extension string) string {
	return fmt.Sprintf("%020d.%s", start, extension)
}

func formatColumnName(start uint64, column int) string {
	return formatFileName(start, fmt.Sprintf(columnExtension, column))
}

// listShare changes nothing in fs, so another process may be writing to it.
func listShare(fs vfs.FS, pieceSize int64) (s *share, temporaryNames []string, err error) {
	names, err := fs.ListFiles()
	s = &share{fs: fs, pieceSize: pieceSize, segments: make(map[uint64]segmentFiles)}
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TemporarySuffix) {
			temporaryNames = append(temporaryNames, name)
		} else {
			s.listFile(name)
		}
	}
	return s, temporaryNames, err
}

func openShare(fs vfs.FS, pieceSize int64, chainID chain.Hash) (*share, error) {
	s, temporaryNames, err := listShare(fs, pieceSize)
	s.chainID = chainID
	for _, name := range temporaryNames {
		err = errors.Join(err, fs.Remove(name))
	}
	// A killed process may have renamed a file without making the name durable.
	return s, errors.Join(err, fs.SyncDirectory())
}

// listFile ignores a name that is not one of a share.
func (s *share) listFile(name string) {
	var start uint64
	var extension string
	var column uint8
	if _, err := fmt.Sscanf(name, "%d.%s", &start, &extension); err != nil || name != formatFileName(start, extension) {
		return
	}
	_, _ = fmt.Sscanf(extension, columnExtension, &column) // The comparison of the name decides.
	s.updateFiles(start, func(files *segmentFiles) {
		files.hasManifest = files.hasManifest || extension == manifestExtension
		files.hasProofs = files.hasProofs || extension == proofsExtension
		if name == formatColumnName(start, int(column)) {
			files.columns.add(int(column))
		}
	})
}

func (s *share) getFiles(start uint64) segmentFiles {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.segments[start]
}

func (s *share) updateFiles(start uint64, update func(*segmentFiles)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := s.segments[start]
	update(&files)
	s.segments[start] = files
}

// A manifest or proofs file is the SHA-256 hash of its name and of the remainder, the chain ID, and the contents.
func computeFileChecksum(name string, contents []byte) []byte {
	checksum := sha256.New()
	checksum.Write([]byte(name))
	checksum.Write(contents)
	return checksum.Sum(nil)
}

func (s *share) writeChecksummed(name string, contents []byte) error {
	contents = slices.Concat(s.chainID[:], contents)
	err := vfs.WriteFileAtomic(s.fs, name, computeFileChecksum(name, contents), contents)
	if err == nil {
		s.listFile(name)
	}
	return err
}

func (s *share) readChecksummed(name string) ([]byte, error) {
	data, err := vfs.ReadFile(s.fs, name)
	if err != nil {
		return nil, err
	}
	if len(data) < sha256.Size || !bytes.Equal(data[:sha256.Size], computeFileChecksum(name, data[sha256.Size:])) {
		return nil, fmt.Errorf("%s: %w", name, store.ErrCorrupt)
	}
	reader := wire.NewReader(data[sha256.Size:])
	if chainID := chain.ReadHash(reader); chainID != s.chainID && s.chainID != (chain.Hash{}) {
		return nil, fmt.Errorf("%s belongs to chain %s: %w", name, chainID, store.ErrCorrupt)
	}
	return reader.Rest(), reader.Err()
}

func (s *share) saveManifest(m *manifest) error {
	if err := s.writeChecksummed(formatFileName(m.start, manifestExtension), m.encode()); err != nil {
		return err
	}
	_, err := s.loadManifest(m.start)
	return err
}

func (s *share) loadManifest(start uint64) (*manifest, error) {
	if !s.getFiles(start).hasManifest {
		return nil, fmt.Errorf("manifest of segment %d: %w", start, store.ErrNotFound)
	}
	var m *manifest
	encoded, err := s.readChecksummed(formatFileName(start, manifestExtension))
	if err == nil {
		m, err = decodeManifest(encoded, start, s.pieceSize)
	}
	s.updateFiles(start, func(files *segmentFiles) {
		files.hasManifest, files.manifestID = err == nil, computeManifestID(encoded)
	})
	return m, err
}

// encodeProofs concatenates encoded block proofs, each after its length.
func encodeProofs(proofs [][]byte) (data []byte) {
	for _, proof := range proofs {
		data = wire.AppendSized(data, proof)
	}
	return data
}

func decodeProofs(data []byte, count int) ([][]byte, error) {
	return wire.Decode(data, func(reader *wire.Reader) [][]byte {
		proofs := make([][]byte, count)
		for index := range proofs {
			proofs[index] = reader.Sized(len(data))
		}
		return proofs
	})
}

func (s *share) saveProofs(start uint64, proofs [][]byte) error {
	return s.writeChecksummed(formatFileName(start, proofsExtension), encodeProofs(proofs))
}

func (s *share) loadProofs(start uint64) (proofs [][]byte, err error) {
	if !s.getFiles(start).hasProofs {
		return nil, fmt.Errorf("proofs of segment %d: %w", start, store.ErrNotFound)
	}
	data, err := s.readChecksummed(formatFileName(start, proofsExtension))
	if err == nil {
		proofs, err = decodeProofs(data, countBlocks(start))
	}
	if err != nil {
		s.updateFiles(start, func(files *segmentFiles) { files.hasProofs = false })
	}
	return proofs, err
}

// A column file is the proven pieces of all rows, in order.
func (s *share) getPieceOffset(row int) int64 { return int64(row) * (pathSize + s.pieceSize) }

// readPiece returns an unverified proven piece, or nil if it cannot be read.
func (s *share) readPiece(id rowID, column int) []byte {
	file, err := s.fs.OpenReadOnly(formatColumnName(id.start, column))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }() // Closing a read-only file cannot lose data.
	size, err := file.GetSize()
	offset := s.getPieceOffset(id.row)
	if err != nil || offset >= size {
		return nil
	}
	provenPiece := make([]byte, min(size-offset, pathSize+s.pieceSize))
	if _, err := file.ReadAt(provenPiece, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil
	}
	return provenPiece
}

// readVerifiedPiece returns nil, and unlists the column, unless the piece is intact.
func (s *share) readVerifiedPiece(m *manifest, row, column int) []byte {
	provenPiece := s.readPiece(rowID{m.start, row}, column)
	if m.verifyPiece(row, column, provenPiece) {
		return provenPiece
	}
	s.updateFiles(m.start, func(files *segmentFiles) { files.columns.remove(column) })
	return nil
}

// scrubSegment reads all files of a segment, unlists the damaged ones, and returns the number of bytes read.
func (s *share) scrubSegment(start uint64, pause func() error) (size int64, err error) {
	proofs, _ := s.loadProofs(start) // An error unlists the file.
	size = int64(len(encodeProofs(proofs)))
	if m, _ := s.loadManifest(start); m != nil {
		for column := range s.getFiles(start).columns.all() {
			for row := range m.rowRoots {
				if err := pause(); err != nil {
					return size, err
				}
				size += int64(len(s.readVerifiedPiece(m, row, column)))
			}
		}
		s.updateFiles(start, func(files *segmentFiles) { files.scrubbedAt = time.Now() })
	}
	return size, nil
}

// columnWriter writes the proven pieces of one row, by column. Rows may be written concurrently.
type columnWriter func(row int, provenPieces map[int][]byte) error

// saveColumns durably replaces each of columns with the pieces that produce writes.
func (s *share) saveColumns(start uint64, columns columnSet, produce func(columnWriter) error) (err error) {
	files := make(map[int]vfs.File)
	defer func() {
		for column, file := range files {
			err = errors.Join(err, file.Close(), s.fs.Remove(formatColumnName(start, column)+vfs.TemporarySuffix))
		}
	}()
	for column := range columns.all() {
		file, err := s.fs.OpenReadWrite(formatColumnName(start, column) + vfs.TemporarySuffix)
		if err != nil {
			return err
		}
		files[column] = file
	}
	err = produce(func(row int, provenPieces map[int][]byte) error {
		for column, provenPiece := range provenPieces {
			if _, err := files[column].WriteAt(provenPiece, s.getPieceOffset(row)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for column := range columns.all() {
		file, name := files[column], formatColumnName(start, column)
		if err := file.Sync(); err != nil {
			return err
		}
		delete(files, column)
		if err := errors.Join(file.Close(), s.fs.Rename(name+vfs.TemporarySuffix, name)); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDirectory(); err != nil {
		return err
	}
	for column := range columns.all() {
		s.listFile(formatColumnName(start, column))
	}
	return nil
}
