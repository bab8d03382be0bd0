package demo

import (
	"context"
	"errors"
	"fmt"
	"net"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// tcpOnlyPort is the relay's during the demo, which holds it for UDP.
const tcpOnlyPort = 7415

// relay has till call a machine that nobody can dial. One host has no NAT, so two things stand in for it: the machine
// advertises an address at which nothing listens, and the relay has only TCP, so no hole can be punched.
func (d *demo) relay(ctx context.Context) error {
	held, err := net.ListenPacket("udp", d.server.At(tcpOnlyPort))
	if err != nil {
		return err
	}
	defer held.Close()
	if err := d.approve(ctx, "relay", "add", d.server.Name, "--address", d.server.At(tcpOnlyPort)); err != nil {
		return err
	}
	token, err := d.network.Token(ctx, "--depot", "vans")
	if err != nil {
		return err
	}
	van := d.network.NewNode(home.Agent, "van")
	if _, err := van.Join(ctx, token, "--userspace", "--advertise", fmt.Sprintf("%s:7411", d.network.SpareAddress())); err != nil {
		return err
	}
	pongs, err := localnet.Ask[[]control.Pong](ctx, d.till, "ping", van.Name)
	if err != nil {
		return err
	}
	if pongs[0].Relay == nil {
		return errors.New("the call did not use the relay")
	}
	d.Say("till called van, which nobody can dial, through %s as a relay. A ping takes %s.", pongs[0].Relay.Name, milliseconds(pongs[0].RoundTrip))
	if !d.Keep {
		return nil
	}
	if err := d.approve(ctx, "relay", "add", d.server.Name); err != nil { // at the usual port, where it has UDP too
		return err
	}
	return d.addSecondRelay(ctx)
}

// addSecondRelay leaves a kept network well: a depot that nobody can dial needs two relays.
func (d *demo) addSecondRelay(ctx context.Context) error {
	token, err := d.network.Token(ctx, "--depot", "leeds")
	if err != nil {
		return err
	}
	hub := d.network.NewNode(home.Agent, "hub")
	if _, err := hub.Join(ctx, token, "--userspace"); err != nil {
		return err
	}
	return d.approve(ctx, "relay", "add", hub.Name)
}

// approve proposes a change, and has signers approve it until it is sealed.
func (d *demo) approve(ctx context.Context, command ...string) error {
	review, err := localnet.Ask[control.Review](ctx, d.network.Signers[0], append(command, "--yes")...)
	if review.Missing == 0 {
		return err
	}
	for _, signer := range d.network.Signers[1:][:review.Missing] {
		if _, err := signer.Run(ctx, "", "approve", "--yes", review.ID); err != nil {
			return err
		}
	}
	return nil
}
