package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const relayPort = 7413

// relay has till call a machine that nobody can dial. One host has no NAT, so two things stand in for it: the machine
// advertises an address at which nothing listens, and the way to the relay passes only TCP, so no hole can be punched.
func (d *demo) relay(ctx context.Context) error {
	way, err := net.Listen("tcp", fmt.Sprintf("%s:%d", d.network.SpareAddress(), relayPort))
	if err != nil {
		return err
	}
	defer way.Close()
	go forwardStreams(way, d.server.At(relayPort))
	if err := d.approve(ctx, "relay", "add", d.server.Name, "--address", way.Addr().String()); err != nil {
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
	return d.approve(ctx, "relay", "add", d.server.Name) // at its own address, which outlasts the demo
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

// forwardStreams joins each stream that a listener accepts to an address, until the listener closes.
func forwardStreams(listener net.Listener, address string) {
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // the ends see a failure as the stream's end
		to.Close()
	}
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		far, err := net.Dial("tcp", address)
		if err != nil {
			near.Close()
			continue
		}
		go pass(near, far)
		go pass(far, near)
	}
}
