package chain

import (
	"fmt"
	"regexp"

	"github.com/bilvana/mixledger/internal/base/wire"
)

// Invariant: after the block that holds an Upgrade, validators vote only in the restart rounds. The next restart block
// ends that. From format 6 on, it starts the upgrade's format or a later one.

const (
	// MaxUpgradeBinaries bounds the platforms of an Upgrade.
	MaxUpgradeBinaries = 8
	// MaxVersionSize bounds the name of a release.
	MaxVersionSize = 40
)

var versionPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.+_-]*$`)

// IsValidVersion reports whether version can name a release.
func IsValidVersion(version string) bool {
	return len(version) <= MaxVersionSize && versionPattern.MatchString(version)
}

// Upgrade names the release that continues the chain.
type Upgrade struct {
	Version string `json:"version"`
	Format  Format `json:"format"` // the release's CurrentFormat
	// Binaries holds the SHA-256 of the release's executable for each platform.
	Binaries []Hash `json:"binaries"`
}

// Append appends the binary form.
func (u Upgrade) Append(buffer []byte) []byte {
	buffer = append(wire.AppendSized(buffer, []byte(u.Version)), byte(u.Format), byte(len(u.Binaries)))
	for _, hash := range u.Binaries {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

// ReadUpgrade reads an Upgrade.
func ReadUpgrade(reader *wire.Reader) Upgrade {
	return Upgrade{string(reader.Sized(MaxVersionSize)), Format(reader.Uint8()), wire.ReadList(reader, MaxUpgradeBinaries, ReadHash)}
}

// Validate returns an error unless a chain in format can schedule the upgrade.
func (u Upgrade) Validate(format Format) error {
	switch {
	case format < Format5:
		return fmt.Errorf("upgrade: a chain of format %d is upgraded only by a restart", format)
	case !IsValidVersion(u.Version):
		return fmt.Errorf("upgrade: version %q must have 1 to %d letters, digits, '.', '+', '_' or '-'", u.Version, MaxVersionSize)
	case u.Format <= format:
		return fmt.Errorf("upgrade: version %s has format %d, expected more than the chain's format %d; "+
			"a release of the same format needs only a restart of each validator", u.Version, u.Format, format)
	case len(u.Binaries) == 0 || len(u.Binaries) > MaxUpgradeBinaries:
		return fmt.Errorf("upgrade: it names %d binaries, expected 1 to %d", len(u.Binaries), MaxUpgradeBinaries)
	}
	return nil
}

// ComputeUpgradeStake returns the stake that must approve an Upgrade. It is over four-fifths, and not a quorum, because
// only the approvers run the next release, and they must tolerate further failures.
func (r *Roster) ComputeUpgradeStake() uint64 { return 4*r.totalStake/5 + 1 }

// CheckUpgradeSigners returns an error unless signers have the stake and the mixes to continue alone. Whether they
// still vote is for each validator to check before it votes for the change, since a voter on standby is not live.
func (d *Directory) CheckUpgradeSigners(signers Bitmap) error {
	roster, live := d.Roster, signers.Intersect(d.Live)
	if stake, required := roster.SumStake(signers), roster.ComputeUpgradeStake(); stake < required {
		return fmt.Errorf("stake %d of %d has staged the upgrade, which needs %d", stake, roster.totalStake, required)
	}
	for layer := LayerEntry; layer <= LayerExit; layer++ {
		if live.Intersect(roster.GetLayerSet(layer)) == (Bitmap{}) {
			return fmt.Errorf("no live member of layer %d has staged the upgrade", layer)
		}
	}
	return nil
}
