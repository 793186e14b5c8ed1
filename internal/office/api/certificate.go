package api

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// Certificates are self-signed containers for an Ed25519 key; TLS proves possession of it. A caller's key is a role
// key. A validator's key is ephemeral, and an extension holds the vote key and its signature of that key.

// voteKeyExtension lies in the arc that ITU-T X.660 reserves for examples, since no other software reads it.
var voteKeyExtension = asn1.ObjectIdentifier{2, 999, 1}

func buildCertificateSignBytes(chainID chain.Hash, key chain.Key) []byte {
	return chain.BuildSignBytes(chainID, "api certificate", key[:])
}

func createCertificate(key ed25519.PrivateKey, extensions ...pkix.Extension) (tls.Certificate, error) {
	template := &x509.Certificate{NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), ExtraExtensions: extensions}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

func createValidatorCertificate(chainID chain.Hash, signer chain.Signer) (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	voteKey, signature := signer.PublicKey(), signer.Sign(buildCertificateSignBytes(chainID, chain.Key(publicKey)))
	return createCertificate(privateKey, pkix.Extension{Id: voteKeyExtension, Value: slices.Concat(voteKey[:], signature[:])})
}

func getPeerKey(state tls.ConnectionState) (chain.Key, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return chain.Key(key), nil
		}
	}
	return chain.Key{}, errors.New("peer has no Ed25519 certificate")
}

// verifyValidator returns an error unless a member of roster has signed the peer's key.
func verifyValidator(state tls.ConnectionState, scheme chain.Scheme, chainID chain.Hash, roster *chain.Roster) error {
	key, err := getPeerKey(state)
	if err != nil {
		return err
	}
	for _, extension := range state.PeerCertificates[0].Extensions {
		if !extension.Id.Equal(voteKeyExtension) {
			continue
		}
		var voteKey chain.VoteKey
		reader := wire.NewReader(extension.Value)
		reader.Fill(voteKey[:])
		signature := chain.ReadSignature(reader)
		id, isMember := roster.FindVoteKey(voteKey)
		if reader.Finish() == nil && isMember && roster.VerifySignature(scheme, id, buildCertificateSignBytes(chainID, key), signature) {
			return nil
		}
	}
	return errors.New("server is not a validator of the network in this genesis file")
}
