package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// AnnouncementLead is the number of epochs between a mix key's announcement and its first use: one
// epoch to collect announcements and one for phones to download the table.
const AnnouncementLead = 2

// MixKeyTable holds the mix keys of one epoch, indexed by ValidatorID. It is immutable.
type MixKeyTable struct {
	Epoch uint32
	Keys  []Key
}

// Append appends the binary form.
func (t MixKeyTable) Append(buffer []byte) []byte {
	return wire.AppendList(binary.BigEndian.AppendUint32(buffer, t.Epoch), t.Keys)
}

// ReadMixKeyTable reads a MixKeyTable.
func ReadMixKeyTable(reader *wire.Reader) MixKeyTable {
	return MixKeyTable{reader.Uint32(), wire.ReadList(reader, MaxValidators, ReadKey)}
}

// Hash returns the value of Header.MixKeysHash or Header.NextMixKeysHash.
func (t MixKeyTable) Hash() Hash { return ComputeHash("mix keys", t.Append(nil)) }

// GetKey returns the mix key of member id in the table's epoch.
func (t MixKeyTable) GetKey(roster *Roster, id ValidatorID) Key {
	member := &roster.Members[id]
	if int(id) < len(t.Keys) && t.Epoch >= member.FirstTableEpoch && t.Keys[id] != (Key{}) {
		return t.Keys[id]
	}
	return member.MixKey
}

func (t MixKeyTable) replaceKey(id ValidatorID, key Key) MixKeyTable {
	keys := make([]Key, max(len(t.Keys), int(id)+1))
	copy(keys, t.Keys)
	keys[id] = key
	return MixKeyTable{t.Epoch, keys}
}

// Directory is the chain's state about validators after one block. It is immutable.
type Directory struct {
	Roster *Roster
	Live   Bitmap
	// LossyHops holds each member's latest HopReport, without trailing empty ones. CutLinks follows from it, later
	// if CutDebt limits the rate of its changes.
	LossyHops []Bitmap
	CutLinks  CutLinks
	CutDebt   uint8
	// Active is in use, Next follows it, and Pending collects announcements. A validator that
	// announces nothing keeps its previous key.
	Active, Next, Pending MixKeyTable
	Announced             Bitmap // members with an announcement in Pending
	Equivocators          Bitmap // members against whom a block holds Evidence
	Governance            Governance
}

// Append appends the binary form.
func (d *Directory) Append(buffer []byte) []byte {
	buffer = d.appendTables(d.appendLiveAndCuts(d.Roster.Append(buffer)))
	if d.Roster.Format >= Format5 {
		buffer = d.Governance.Append(buffer)
	}
	return buffer
}

func (d *Directory) appendTables(buffer []byte) []byte {
	buffer = d.Pending.Append(d.Next.Append(d.Active.Append(buffer)))
	return d.Equivocators.Append(d.Announced.Append(buffer))
}

// ReadDirectory reads a Directory of the network of g.
func (g *Genesis) ReadDirectory(reader *wire.Reader) *Directory {
	d := g.readHashedDirectory(reader)
	d.Governance.readContents(reader)
	return d
}

// ReadCertifiedDirectory reads the extension of header and its Directory from an untrusted source. It checks their
// hashes before it decodes the contents of the proposals, which take many times their encoded size.
func (g *Genesis) ReadCertifiedDirectory(reader *wire.Reader, header Header) (HeaderExtension, *Directory, error) {
	extension, d := ReadHeaderExtension(reader), g.readHashedDirectory(reader)
	if err := reader.Err(); err != nil {
		return extension, nil, err
	}
	if extension.Hash() != header.ExtensionHash || d.Hash() != extension.DirectoryHash {
		return extension, nil, errors.New("the directory does not match the certified header")
	}
	d.Governance.readContents(reader)
	return extension, d, reader.Err()
}

// readHashedDirectory reads the part of a Directory that Hash needs.
func (g *Genesis) readHashedDirectory(reader *wire.Reader) *Directory {
	d := &Directory{Roster: g.ReadRoster(reader)}
	d.readLiveAndCuts(reader)
	d.Active, d.Next, d.Pending = ReadMixKeyTable(reader), ReadMixKeyTable(reader), ReadMixKeyTable(reader)
	d.Announced, d.Equivocators = ReadBitmap(reader), ReadBitmap(reader)
	if d.Roster != nil && d.Roster.Format >= Format5 {
		d.Governance = readGovernanceSummary(reader)
	}
	return d
}

// Hash returns the value of HeaderExtension.DirectoryHash.
func (d *Directory) Hash() Hash {
	rosterHash := d.Roster.hash
	content := d.appendTables(d.appendLiveAndCuts(rosterHash[:]))
	if d.Roster.Format >= Format5 {
		content = d.Governance.appendSummary(content)
	}
	return ComputeHash("directory", content)
}

// FillHeader sets the fields of header that describe the directory.
func (d *Directory) FillHeader(header *Header) {
	header.RosterEpoch, header.RosterHash, header.Live, header.CutLinks = d.Roster.Epoch, d.Roster.hash, d.Live, d.CutLinks
	header.MixKeyEpoch, header.MixKeysHash, header.NextMixKeysHash = d.Active.Epoch, d.Active.Hash(), d.Next.Hash()
}

// GetView returns the part of the directory that routing needs.
func (d *Directory) GetView() View { return View{d.Roster, d.Live, d.Active, d.CutLinks} }

// Apply verifies the actions of the block first proposed at height and round, and returns the directory after it.
func (d *Directory) Apply(scheme Scheme, genesis *Genesis, height uint64, round uint32, actions Actions) (*Directory, error) {
	return d.ApplyAfterExecution(scheme, genesis, height, round, actions, false)
}

// ApplyAfterExecution is Apply for a block whose transactions have changed the role keys if changesRoles is set.
func (d *Directory) ApplyAfterExecution(
	scheme Scheme, genesis *Genesis, height uint64, round uint32, actions Actions, changesRoles bool,
) (*Directory, error) {
	chainID, next := genesis.ID(), *d
	var reporters Bitmap
	for _, report := range actions.Reports {
		message := BuildReportSignBytes(chainID, height, round, report.Suspects)
		if reporters.Intersect(report.Signers) != (Bitmap{}) ||
			!d.Roster.VerifyAggregate(scheme, report.Signers, message, report.Signature) {
			return nil, errors.New("liveness report repeats a signer or has an invalid signature")
		}
		reporters = reporters.Union(report.Signers)
	}
	lossyHops, err := d.applyHopReports(scheme, chainID, height, round, actions.HopReports)
	if err != nil {
		return nil, err
	}
	next.Live, next.LossyHops = d.ComputeLive(actions.Reports), lossyHops
	for _, announcement := range actions.MixKeys {
		if err := next.CheckAnnouncement(scheme, chainID, announcement); err != nil {
			return nil, err
		}
		next.Pending = next.Pending.replaceKey(announcement.Validator, announcement.Key)
		next.Announced.Set(announcement.Validator)
	}
	for _, evidence := range actions.Evidence {
		if err := next.CheckEvidence(scheme, chainID, evidence); err != nil {
			return nil, err
		}
		next.Equivocators.Set(evidence.Validator)
	}
	if height%genesis.Parameters.MixKeyEpochBlocks == 0 {
		next.Active, next.Next, next.Announced = next.Next, next.Pending, Bitmap{}
		next.Pending.Epoch++
	}
	next.Governance.startBlock(height, d.Roster)
	if err := next.applyMotions(scheme, chainID, d, actions); err != nil {
		return nil, err
	}
	if changesRoles && d.Roster.Format >= Format6 {
		next.Governance.closeProposals(ProposalSuperseded, func(open OpenProposal) bool {
			return open.Proposal.Roles != nil && !open.Proposal.IgnoresRoleChanges
		})
	}
	if actions.Change != nil {
		var roster *Roster
		if round == RestartRound {
			roster, err = next.checkRestart(scheme, height, *actions.Change)
		} else {
			roster, err = next.applyChange(scheme, chainID, height, *actions.Change)
		}
		if err != nil {
			return nil, err
		}
		next.replaceRoster(roster)
	}
	next.CutLinks, next.CutDebt = next.DeriveCutLinks(d)
	if next.Roster.Format >= Format5 {
		next.finishBlock()
	} else {
		next.Governance = Governance{}
	}
	return &next, nil
}

// ComputeLive returns the live set after verified reports with disjoint signers. A member leaves it when
// a third of the stake suspects it. It returns when a third of the stake reaches it and less suspects it.
func (d *Directory) ComputeLive(reports []LivenessReport) Bitmap {
	live, reportedStake := d.Live, uint64(0)
	suspectingStake := make([]uint64, len(d.Roster.Members))
	for _, report := range reports {
		stake := d.Roster.SumStake(report.Signers)
		reportedStake += stake
		for id := range report.Suspects.Intersect(d.Roster.occupied).All() {
			suspectingStake[id] += stake
		}
	}
	for id := range d.Roster.occupied.All() {
		if d.Roster.IncludesHonest(suspectingStake[id]) {
			live.Clear(id)
		} else if d.Roster.IncludesHonest(reportedStake - suspectingStake[id]) {
			live.Set(id)
		}
	}
	return live
}

// CheckAnnouncement returns an error unless the next block may hold announcement.
func (d *Directory) CheckAnnouncement(scheme Scheme, chainID Hash, announcement MixKeyAnnouncement) error {
	id := announcement.Validator
	if announcement.Epoch != d.Pending.Epoch || d.Announced.Has(id) {
		return fmt.Errorf("mix key of validator %d for epoch %d is repeated, or not for epoch %d", id, announcement.Epoch, d.Pending.Epoch)
	}
	// No packet can be built for such a key, so an entry's phones would send nothing and never notice a loss.
	if curve.IsLowOrder(announcement.Key) {
		return fmt.Errorf("mix key of validator %d has low order", id)
	}
	if !d.Roster.VerifySignature(scheme, id, announcement.SignBytes(chainID, d.Roster), announcement.Signature) {
		return fmt.Errorf("mix key of validator %d has an invalid signature", id)
	}
	return nil
}

// CheckEvidence returns an error unless the next block may hold evidence. A restart round gives none, since an honest
// validator that has lost its disk may vote twice in it.
func (d *Directory) CheckEvidence(scheme Scheme, chainID Hash, evidence Evidence) error {
	id, first, second := evidence.Validator, evidence.Votes[0], evidence.Votes[1]
	if d.Equivocators.Has(id) {
		return fmt.Errorf("evidence against validator %d is already recorded", id)
	}
	if first.Type != second.Type || first.Height != second.Height || first.Round != second.Round || first.Block == second.Block ||
		first.Round == RestartRound || first.Round > RestartRound && d.Roster.Format >= Format3 {
		return fmt.Errorf("votes of validator %d do not conflict", id)
	}
	for index, vote := range evidence.Votes {
		if !d.Roster.VerifySignature(scheme, id, vote.SignBytes(chainID), evidence.Signatures[index]) {
			return fmt.Errorf("evidence against validator %d has an invalid signature", id)
		}
	}
	return nil
}

// CheckChange returns the roster after change, without its ChangeHeight, or an error unless the next block may hold it.
func (d *Directory) CheckChange(scheme Scheme, chainID Hash, change CertifiedChange) (*Roster, error) {
	next := *d
	next.Governance.startBlock(d.Governance.Height+1, d.Roster)
	return next.applyChange(scheme, chainID, 0, change)
}

// applyChange returns the roster after change, and records its authorization in d.Governance.
func (d *Directory) applyChange(scheme Scheme, chainID Hash, height uint64, change CertifiedChange) (*Roster, error) {
	if change.Change.RestartHeight != 0 {
		return nil, errors.New("roster change: a restart cannot be proposed")
	}
	roster, err := d.Roster.Apply(change.Change, height, d.Active.Epoch)
	if err == nil {
		err = d.useAuthorization(scheme, chainID, change)
	}
	if err == nil {
		err = VerifyPossessions(scheme, change.Change.Upsert)
	}
	if err != nil {
		return nil, fmt.Errorf("roster change: %w", err)
	}
	return roster, nil
}

// useAuthorization returns an error unless change is authorized. It closes the proposal that change carries out, or
// charges a move to its rate limits.
func (d *Directory) useAuthorization(scheme Scheme, chainID Hash, change CertifiedChange) error {
	if change.Signers == (Bitmap{}) && change.Signature == (Signature{}) {
		if !d.useApprovals(change.Change) {
			return errors.New("no approved proposal has this effect")
		}
		return nil
	}
	if change.Change.Upgrade != nil {
		if err := d.CheckUpgradeSigners(change.Signers); err != nil {
			return err
		}
	}
	message := change.Change.SignBytes(chainID)
	id, isMove := d.Roster.FindMover(change)
	if !isMove || d.Roster.IsQuorum(d.Roster.Members[id].Stake) {
		return d.Roster.VerifyQuorum(scheme, change.Signers, message, change.Signature)
	}
	if err := d.CheckMoveRate(id); err != nil {
		return err
	}
	if !d.Roster.VerifySignature(scheme, id, message, change.Signature) {
		return fmt.Errorf("move of validator %d has an invalid signature", id)
	}
	d.Governance.chargeMove(d.Roster, id)
	return nil
}

// checkRestart returns the roster after the change in a restart block. The block's certificate approves it.
func (d *Directory) checkRestart(scheme Scheme, height uint64, change CertifiedChange) (*Roster, error) {
	if change.Change.RestartHeight != height || change.Signers != (Bitmap{}) || change.Signature != (Signature{}) {
		return nil, fmt.Errorf("restart of height %d is in block %d, or has a signature of its own", change.Change.RestartHeight, height)
	}
	if err := VerifyPossessions(scheme, change.Change.Upsert); err != nil {
		return nil, err
	}
	return d.Roster.Apply(change.Change, height, d.Active.Epoch)
}

// replaceRoster resets the state of every ID whose keys changed. Such a member is live once its peers report it.
func (d *Directory) replaceRoster(roster *Roster) {
	for index, before := range d.Roster.Members {
		id, after := ValidatorID(index), roster.Members[index]
		if after.VoteKey != before.VoteKey {
			d.Equivocators.Clear(id)
		}
		if after.MixKey != before.MixKey {
			d.Pending = d.Pending.replaceKey(id, Key{})
			d.Announced.Clear(id)
		}
		if after.MixKey != before.MixKey || after.LinkKey != before.LinkKey {
			d.Live.Clear(id)
		}
	}
	d.Governance.followRoster(d.Roster, roster)
	d.Roster = roster
}
