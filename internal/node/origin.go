package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A restored backup has the contents of a directory that was merely offline, but it cannot restore a file's inode and
// birth time, and no change of metadata alters those. A snapshot of the volume keeps them, so only peers can detect it.

const (
	// originFile identifies the signing state, or unusedMarkerFile before there is one. A directory without it is a copy.
	originFile = KeysDirectory + "/origin"
	// originMarkerFile identifies itself, and a new file replaces it after each block. A restore over the old files
	// therefore writes the identity of an earlier file into it.
	originMarkerFile = DataDirectory + "/origin.marker"
)

// OriginKind says whether the files of a node directory are those that its validator wrote last.
type OriginKind string

// The kinds of origin.
const (
	OriginOriginal  OriginKind = "original"
	OriginCopy      OriginKind = "copy"
	OriginUnchecked OriginKind = "unchecked"
)

// Origin is the result of CheckOrigin.
type Origin struct {
	Kind OriginKind `json:"kind"`
	// Reason is empty for OriginOriginal.
	Reason string `json:"reason,omitempty"`
}

// fileIdentity is zero if it is unknown.
type fileIdentity struct {
	Inode     uint64 `json:"inode"`
	BirthTime int64  `json:"birth_time_ns"`
	// Generation tells apart the files that have had one inode. It is read only if BirthTime is unknown.
	Generation uint32 `json:"generation,omitempty"`
}

// originRecord is the content of originFile.
type originRecord struct {
	Files map[string]fileIdentity `json:"files"`
	// HasMarker is set only after originMarkerFile is durable.
	HasMarker bool `json:"has_marker"`
}

// originMarker is the content of originMarkerFile.
type originMarker struct {
	Self fileIdentity `json:"self"`
	// SigningHeight had been reached by the signing state. It exposes a restore that omits the marker.
	SigningHeight uint64 `json:"signing_height"`
}

// listFileIdentities omits the files that do not exist.
func listFileIdentities(directory string) map[string]fileIdentity {
	identities := make(map[string]fileIdentity)
	for _, name := range [...]string{
		KeysDirectory + "/" + unusedMarkerFile, DataDirectory + "/" + signer.FileName + ".0", DataDirectory + "/" + signer.FileName + ".1",
	} {
		path := filepath.Join(directory, name)
		if _, err := os.Stat(path); err == nil {
			identities[name], _ = readFileIdentity(path) // CheckOrigin reports an unknown identity.
		}
	}
	return identities
}

func readOriginFile[T any](directory, name string) (content T, err error) {
	data, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil {
		err = store.DecodeSmallFile(data, &content)
	}
	return content, err
}

// CheckOrigin reports whether a file of a node directory has been replaced or restored since RecordOrigin.
func CheckOrigin(directory string) Origin {
	record, recordErr := readOriginFile[originRecord](directory, originFile)
	marker, markerErr := readOriginFile[originMarker](directory, originMarkerFile)
	if errors.Is(markerErr, fs.ErrNotExist) && !record.HasMarker {
		markerErr = nil
	} else if markerErr == nil && recordErr == nil {
		record.Files = maps.Collect(maps.All(record.Files)) // It may be nil.
		record.Files[originMarkerFile] = marker.Self
	}
	origin := Origin{Kind: OriginOriginal}
	if err := cmp.Or(recordErr, markerErr); err != nil {
		// A file that is missing or damaged is evidence, and a failed system call is not.
		if _, isSystemError := errors.AsType[*fs.PathError](err); isSystemError && !errors.Is(err, fs.ErrNotExist) {
			return Origin{OriginUnchecked, err.Error()}
		}
		return Origin{OriginCopy, "an origin file is missing or damaged"}
	}
	for _, name := range slices.Sorted(maps.Keys(record.Files)) {
		path, expected := filepath.Join(directory, name), record.Files[name]
		_, statErr := os.Stat(path)
		switch actual, err := readFileIdentity(path); {
		case errors.Is(statErr, fs.ErrNotExist):
			return Origin{OriginCopy, name + " is missing"}
		case err != nil:
			origin = Origin{OriginUnchecked, err.Error()}
		case expected == fileIdentity{}:
			origin = Origin{OriginUnchecked, "the identity of " + name + " was unknown when it was recorded"}
		case actual != expected:
			return Origin{OriginCopy, name + " has been replaced"}
		}
	}
	return origin
}

// readMinSigningHeight returns originMarker.SigningHeight, or 0 if there is no readable marker.
func readMinSigningHeight(directory string) uint64 {
	marker, _ := readOriginFile[originMarker](directory, originMarkerFile)
	return marker.SigningHeight
}

// RecordOrigin declares that the files of a node directory are current.
func RecordOrigin(directory string) error { return recordOrigin(directory, 0) }

// recordOrigin never turns an original into a copy, at whichever write it is interrupted.
func recordOrigin(directory string, signingHeight uint64) error {
	_, markerErr := os.Stat(filepath.Join(directory, originMarkerFile))
	record := originRecord{Files: listFileIdentities(directory), HasMarker: markerErr == nil}
	if err := saveOriginRecord(directory, record); err != nil {
		return err
	}
	data, err := vfs.OpenOS(filepath.Join(directory, DataDirectory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := replaceOriginMarker(directory, data, signingHeight); err != nil {
		return err
	}
	record.HasMarker = true
	return saveOriginRecord(directory, record)
}

func saveOriginRecord(directory string, record originRecord) error {
	content, err := store.EncodeSmallFile(record)
	if saved, _ := os.ReadFile(filepath.Join(directory, originFile)); err != nil || bytes.Equal(saved, content) {
		return err
	}
	return writeFile(directory, originFile, content)
}

func replaceOriginMarker(directory string, data vfs.FS, signingHeight uint64) error {
	return vfs.StreamFileAtomic(data, filepath.Base(originMarkerFile), func(file *io.OffsetWriter) error {
		identity, _ := readFileIdentity(filepath.Join(directory, originMarkerFile+vfs.TemporarySuffix)) // CheckOrigin reports an unknown identity.
		content, err := store.EncodeSmallFile(originMarker{identity, signingHeight})
		if err == nil {
			_, err = file.Write(content)
		}
		return err
	})
}

// updateOrigin publishes the result of CheckOrigin for the status.
func (n *Node) updateOrigin() Origin {
	origin := CheckOrigin(n.directory)
	n.origin.Store(&origin)
	return origin
}

// isOnlyDamaged reports whether an origin file fails its checksums, which no restored one does, and the signing files
// still have the given identities.
func isOnlyDamaged(directory string, identities map[string]fileIdentity) bool {
	_, recordErr := readOriginFile[originRecord](directory, originFile)
	_, markerErr := readOriginFile[originMarker](directory, originMarkerFile)
	return errors.Is(errors.Join(recordErr, markerErr), store.ErrCorrupt) && maps.Equal(listFileIdentities(directory), identities)
}

// recordTrustedOrigin makes the directory the original once the replica trusts its disk, and then replaces the marker
// after each block and at the end. It stops if files are restored meanwhile, so that the next start checks them.
func (n *Node) recordTrustedOrigin(ctx context.Context) error {
	var identities map[string]fileIdentity
	for isRecorded := false; ; isRecorded = true {
		select {
		case <-ctx.Done():
			if !isRecorded {
				return ctx.Err()
			}
		case <-n.trustedTipChanged:
		}
		if isRecorded && !isOnlyDamaged(n.directory, identities) && n.updateOrigin().Kind == OriginCopy {
			n.logger.Warn("files of the node directory have been replaced; the next start treats it as a copy")
			return nil
		}
		if err := recordOrigin(n.directory, n.replicaStatus.Load().SigningHeight); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if identities = listFileIdentities(n.directory); !isRecorded {
			n.updateOrigin()
		}
	}
}
