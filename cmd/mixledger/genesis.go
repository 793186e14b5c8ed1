package main

import (
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node/operator"
)

type genesisCommands struct {
	Assemble genesisAssembleCommand `cmd:"" help:"Build a network's genesis from the operators' descriptors."`
	Verify   genesisVerifyCommand   `cmd:"" help:"Check a genesis and print what it fixes."`
	Install  genesisInstallCommand  `cmd:"" help:"Verify a genesis and install it in a node directory."`
}

type genesisAssembleCommand struct {
	Descriptors    []string    `arg:"" type:"existingfile" help:"Each validator's descriptor.json."`
	Out            string      `required:"" placeholder:"DIRECTORY" help:"Where to write genesis.json and allocation.bin."`
	Name           string      `required:"" help:"Name of the network."`
	Start          time.Time   `required:"" placeholder:"2027-01-31T09:00:00Z" help:"Time of the first slot."`
	Currency       string      `help:"Currency code."`
	Decimals       uint8       `default:"2" help:"Digits of the currency's minor unit."`
	Approver       []chain.Key `required:"" placeholder:"KEY" help:"Public key of an approver; at least two."`
	Registrar      []chain.Key `required:"" placeholder:"KEY" help:"Public key of a registrar."`
	Auditor        []chain.Key `placeholder:"KEY" help:"Public key that may read blocks and accounts."`
	Payer          []chain.Key `placeholder:"KEY" help:"Public key that may submit approved payouts."`
	TokenAuthority chain.Key   `required:"" placeholder:"KEY" help:"Public key that certifies device token keys."`
	Schedule       string      `default:"slotted" enum:"slotted,poisson" help:"Sending schedule. poisson reveals an account's phone after a few dozen payments."`
	Parameters     string      `type:"existingfile" placeholder:"FILE" help:"JSON object that overrides keys of the parameters in genesis.json. The guarantees are measured with the defaults."`
}

func (c *genesisAssembleCommand) Run() error {
	members, err := operator.ReadEach[chain.Member](c.Descriptors)
	if err != nil {
		return err
	}
	genesis := &chain.Genesis{
		Name: c.Name, Time: c.Start, Currency: chain.Currency{Code: c.Currency, Decimals: c.Decimals},
		Parameters: chain.GetDefaultParameters(chain.Schedule(c.Schedule)), Members: members,
		Roles: chain.Roles{Approvers: c.Approver, Registrars: c.Registrar, Auditors: c.Auditor, Payers: c.Payer, TokenAuthority: c.TokenAuthority},
	}
	if c.Parameters != "" {
		if err := operator.ReadJSONInto(c.Parameters, &genesis.Parameters); err != nil {
			return err
		}
		if err := genesis.Parameters.CheckRetired(new(chain.Parameters)); err != nil {
			return err
		}
	}
	if err := operator.AssembleGenesis(genesis, c.Out); err != nil {
		return err
	}
	fmt.Fprint(standardOutput, operator.DescribeGenesis(genesis))
	return nil
}

type genesisVerifyCommand struct {
	Network string `arg:"" type:"existingdir" help:"Directory with genesis.json and allocation.bin."`
}

func (c *genesisVerifyCommand) Run() error {
	genesis, err := operator.VerifyGenesis(c.Network)
	if err == nil {
		fmt.Fprint(standardOutput, operator.DescribeGenesis(genesis))
	}
	return err
}

type genesisInstallCommand struct {
	Network   string `arg:"" type:"existingdir" help:"Directory with genesis.json and allocation.bin."`
	Directory string `arg:"" type:"existingdir" help:"Node directory."`
}

func (c *genesisInstallCommand) Run() error {
	genesis, isMember, err := operator.InstallGenesis(c.Network, c.Directory)
	if err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "installed chain", genesis.ID())
	if !isMember {
		fmt.Fprintln(standardOutput, "This validator is not in genesis. It joins when a roster change adds it.")
	}
	return nil
}
