package main

import (
	"crypto/ed25519"
	"fmt"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

type keyCommand struct {
	Create keyCreateCommand `cmd:"" help:"Create a role key and print its public key, for genesis."`
	Show   keyShowCommand   `cmd:"" help:"Print a role key's public key."`
}

type keyCreateCommand struct {
	File string `arg:"" help:"Key file to create."`
}

func (c *keyCreateCommand) Run() error {
	_, key, err := ed25519.GenerateKey(nil)
	if err == nil {
		err = keyfile.Write(c.File, key)
	}
	if err == nil {
		fmt.Println(office.GetPublicKey(key))
	}
	return err
}

type keyShowCommand struct {
	File string `arg:"" help:"Key file."`
}

func (c *keyShowCommand) Run() error {
	key, err := keyfile.Read(c.File)
	if err == nil {
		fmt.Println(office.GetPublicKey(key))
	}
	return err
}
