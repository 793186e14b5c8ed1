package ledger

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// VerifySystemCommitment returns an error unless extension belongs to header and commitment opens its system root.
func VerifySystemCommitment(header chain.Header, extension chain.HeaderExtension, commitment SystemCommitment) error {
	if extension.Hash() != header.ExtensionHash || commitment.ComputeRoot() != extension.SystemRoot {
		return fmt.Errorf("state does not match the certified block at height %d", header.Height)
	}
	return nil
}

// RoleProof shows offline, from genesis, who had which role at one height.
type RoleProof struct {
	Transitions []chain.Transition
	Block       chain.BlockProof
	Extension   chain.HeaderExtension
	Commitment  SystemCommitment
	Roles       RoleTable
}

// Encode returns the binary form.
func (p *RoleProof) Encode() []byte {
	return p.Roles.Append(p.Commitment.Append(p.Extension.Append(p.Block.Append(wire.AppendList(nil, p.Transitions)))))
}

// VerifyRoleProof returns the roles that encoded proves, or those of genesis if it is empty.
func VerifyRoleProof(genesis *chain.Genesis, scheme chain.Scheme, encoded []byte) (RoleTable, error) {
	if len(encoded) == 0 {
		return NewRoleTable(&genesis.Roles), nil
	}
	proof, err := DecodeRoleProof(genesis, scheme, encoded)
	return proof.Roles, err
}

// DecodeRoleProof inverts RoleProof.Encode, and verifies the result against genesis.
func DecodeRoleProof(genesis *chain.Genesis, scheme chain.Scheme, encoded []byte) (RoleProof, error) {
	proof, err := wire.Decode(encoded, func(reader *wire.Reader) RoleProof {
		return RoleProof{
			wire.ReadList(reader, reader.Len(), chain.ReadTransition), chain.ReadBlockProof(reader), chain.ReadHeaderExtension(reader),
			ReadSystemCommitment(reader), ReadRoleTable(reader),
		}
	})
	if err == nil {
		err = proof.verify(genesis, scheme)
	}
	if err != nil {
		return RoleProof{}, fmt.Errorf("proof of the role keys: %w", err)
	}
	return proof, nil
}

func (p *RoleProof) verify(genesis *chain.Genesis, scheme chain.Scheme) error {
	if err := genesis.VerifyHeader(scheme, p.Block, p.Transitions); err != nil {
		return err
	}
	if p.Roles.ComputeDigest() != p.Commitment.Roles {
		return errors.New("role keys do not match the certified state")
	}
	return VerifySystemCommitment(p.Block.Header, p.Extension, p.Commitment)
}
