package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

type keyCommand struct {
	Create  keyCreateCommand  `cmd:"" help:"Create a role key under a passphrase and print its public key."`
	Show    keyShowCommand    `cmd:"" help:"Print a role key's public key. Needs no passphrase."`
	Encrypt keyEncryptCommand `cmd:"" help:"Put a key file under a passphrase, or change its passphrase."`
}

// readKeyPassphrase is readPassphrase for the key file at path.
func readKeyPassphrase(ctx context.Context, path string, isNew bool) (string, error) {
	if _, isSet := os.LookupEnv("MIXLEDGER_PASSPHRASE"); !isSet && console.IsInteractive() {
		fmt.Fprintf(os.Stderr, map[bool]string{false: "Opening %s.\n", true: "Choose a passphrase for %s.\n"}[isNew], path)
	}
	passphrase, err := readPassphrase(ctx, isNew)
	if err != nil {
		return "", fmt.Errorf("key file %s needs a passphrase (a script sets MIXLEDGER_PASSPHRASE): %w", path, err)
	}
	return passphrase, nil
}

// readRoleKey asks for a passphrase only if the file is encrypted.
func readRoleKey(ctx context.Context, path string) (ed25519.PrivateKey, error) {
	file, err := keyfile.Open(path)
	if err != nil {
		return nil, err
	}
	var passphrase string
	if file.IsEncrypted {
		if passphrase, err = readKeyPassphrase(ctx, path, false); err != nil {
			return nil, err
		}
	}
	key, err := file.Decrypt(passphrase)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

type keyCreateCommand struct {
	File string `arg:"" help:"Key file to create."`
}

func (c *keyCreateCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.File); err == nil {
		return fmt.Errorf("%s exists; a key file is never replaced", c.File)
	}
	passphrase, err := readKeyPassphrase(ctx, c.File, true)
	if err != nil {
		return err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = keyfile.WriteSecret(c.File, keyfile.EncodeEncrypted(key, passphrase))
	}
	if err == nil {
		fmt.Fprintln(standardOutput, office.GetPublicKey(key))
	}
	return err
}

type keyShowCommand struct {
	File string `arg:"" help:"Key file."`
}

func (c *keyShowCommand) Run() error {
	file, err := keyfile.Open(c.File)
	if err == nil {
		fmt.Fprintln(standardOutput, chain.Key(file.PublicKey))
	}
	return err
}

type keyEncryptCommand struct {
	File string `arg:"" help:"Key file to replace. A script that changes a passphrase writes the old and the new one to standard input."`
}

func (c *keyEncryptCommand) Run(ctx context.Context) error {
	if file, err := keyfile.Open(c.File); err != nil {
		return err
	} else if _, isSet := os.LookupEnv("MIXLEDGER_PASSPHRASE"); isSet && file.IsEncrypted {
		return fmt.Errorf("%s is encrypted already; to change its passphrase, unset MIXLEDGER_PASSPHRASE", c.File)
	}
	key, err := readRoleKey(ctx, c.File)
	if err != nil {
		return err
	}
	passphrase, err := readKeyPassphrase(ctx, c.File, true)
	if err == nil {
		err = vfs.ReplaceFileData(c.File, keyfile.EncodeEncrypted(key, passphrase))
	}
	if err == nil {
		fmt.Fprintf(standardOutput, "%s is encrypted. Earlier copies of it still open as before.\n", c.File)
	}
	return err
}
