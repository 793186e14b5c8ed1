package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/bilvana/mixledger/internal/consensus/signer"
)

// A restored backup has the contents of a directory that was merely offline, but the file system shows that its files
// were created or overwritten since. A snapshot of the volume leaves no such trace, so only peers can detect it.

const (
	// originFile identifies the files that were last known to be current. An earlier release's directory has neither it
	// nor originMarkerFile, and counts as the original.
	originFile = KeysDirectory + "/origin"
	// originMarkerFile is never modified, so its change time shows a restore in place.
	originMarkerFile = DataDirectory + "/origin.marker"
	// originRefreshInterval lets a running validator accept changes of metadata, such as those of a backup tool.
	originRefreshInterval = 10 * time.Second
)

type fileIdentity struct {
	Inode      uint64 `json:"inode"`
	BirthTime  int64  `json:"birth_time_ns"`
	ChangeTime int64  `json:"change_time_ns"`
	// Access holds the owner, group and mode. A change of those explains a new ChangeTime.
	Access [3]uint32 `json:"access"`
}

// listFileIdentities omits the files that do not exist.
func listFileIdentities(directory string) map[string]fileIdentity {
	identities := make(map[string]fileIdentity)
	for name, isConstant := range map[string]bool{
		KeysDirectory + "/" + identityFile: true, originMarkerFile: true,
		DataDirectory + "/" + signer.FileName + ".0": false, DataDirectory + "/" + signer.FileName + ".1": false,
	} {
		if identity, err := readFileIdentity(filepath.Join(directory, name)); err == nil {
			if !isConstant {
				identity.ChangeTime = 0
			}
			identities[name] = identity
		}
	}
	return identities
}

func readOrigin(directory string) (recorded map[string]fileIdentity, err error) {
	data, err := os.ReadFile(filepath.Join(directory, originFile))
	if err == nil {
		err = json.Unmarshal(data, &recorded)
	}
	return recorded, err
}

// DetectCopy reports whether a file of a node directory has been replaced or overwritten since RecordOrigin.
func DetectCopy(directory string) bool {
	current := listFileIdentities(directory)
	recorded, err := readOrigin(directory)
	for name, expected := range recorded {
		if actual := current[name]; actual.Inode != expected.Inode || actual.BirthTime != expected.BirthTime ||
			actual.ChangeTime != expected.ChangeTime && actual.Access == expected.Access {
			return true
		}
	}
	_, hasMarker := current[originMarkerFile]
	return err != nil && (hasMarker || !errors.Is(err, fs.ErrNotExist))
}

// RecordOrigin declares that the files of a node directory are current.
func RecordOrigin(directory string) error {
	_, dataErr := os.Stat(filepath.Join(directory, DataDirectory))
	if _, err := os.Stat(filepath.Join(directory, originMarkerFile)); err != nil && dataErr == nil {
		if err := writeFile(directory, originMarkerFile, []byte("see keys/origin\n")); err != nil {
			return err
		}
	}
	current := listFileIdentities(directory)
	if recorded, err := readOrigin(directory); err == nil && maps.Equal(recorded, current) {
		return nil
	}
	data, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return writeFile(directory, originFile, data)
}

// recordTrustedOrigin makes the directory the original once the replica trusts its disk. It stops following the files
// if one is replaced, since the replica still writes to the old one.
func (n *Node) recordTrustedOrigin(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-n.diskTrusted:
	}
	err := RecordOrigin(n.directory)
	trusted := listFileIdentities(n.directory)
	isSameFile := func(a, b fileIdentity) bool { return a.Inode == b.Inode && a.BirthTime == b.BirthTime }
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(originRefreshInterval):
		}
		if maps.EqualFunc(trusted, listFileIdentities(n.directory), isSameFile) {
			err = RecordOrigin(n.directory)
		}
	}
	return err
}
