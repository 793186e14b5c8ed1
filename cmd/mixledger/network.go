package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"

	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/networkpage"
)

type loginCommand struct {
	Directory string `arg:"" help:"Directory of a running validator."`
}

func (c *loginCommand) Run() error {
	config, err := node.LoadConfig(c.Directory)
	if err != nil {
		return err
	}
	token, err := node.ReadAdminToken(c.Directory)
	if err != nil {
		return err
	}
	address := netip.MustParseAddrPort(config.AdminAddress) // LoadConfig has validated it.
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	fmt.Fprintf(standardOutput, "http://%s/network#token=%s\n", address, node.DerivePageToken(token))
	return nil
}

type officeNetworkCommand struct {
	Listen netip.AddrPort `default:"127.0.0.1:8471" placeholder:"IP:PORT" help:"Address of the page and its metrics. Whoever reaches it can read them."`
	Host   []string       `placeholder:"NAME" help:"Host names under which it may be read, besides localhost and IP addresses."`
	roleFlags
	consoleAPIFlag
}

func (c *officeNetworkCommand) Run(ctx context.Context) error {
	if err := c.loadRole(ctx); err != nil {
		return err
	}
	client, err := api.Connect(ctx, c.genesis, c.key, c.API, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen.String())
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "The network's page is at http://%s/network\n", listener.Addr())
	return page.Serve(ctx, listener, networkpage.NewHandler(client, c.Host))
}
