package demo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// barePatience is a few hundred times what an honest ping takes on loopback.
const barePatience = time.Second

// An intruder knows everything public and claims to be the laptop, with keys
// that no signer has vouched for.
type intruder struct {
	identity   trust.PrivateKey
	nodeSecret [32]byte
	credential trust.Credential
	address    netip.AddrPort
	verdict    chan error
}

var errLetIn = errors.New("the server accepted the intruder")

func (d *demo) intrude(ctx context.Context) error {
	status, err := d.server.Client().Status(ctx)
	if err != nil {
		return err
	}
	laptop := d.machines[d.laptop]
	in := &intruder{identity: trust.GenerateKey(rand.Reader), verdict: make(chan error, 1)}
	in.address = netip.MustParseAddrPort(d.network.NewNode(home.Agent, "intruder").Listen())
	rand.Read(in.nodeSecret[:])
	claim := trust.NewApplication(status.Network, in.identity, laptop.Name, laptop.Depot, agent.PublicNodeKey(in.nodeSecret), in.address)
	forged := trust.Admission{Application: claim, Vouch: in.identity.Sign(claim.VouchStatement(status.Network))}
	in.credential = *forged.Credential(0, laptop.Admitted, laptop.Slot)

	server := d.machines[d.server]
	refusal := in.greet(ctx, server.Address, status.Height)
	if _, refused := errors.AsType[trust.Refusal](refusal); !refused {
		return refusal
	}
	wireGuard := netip.AddrPortFrom(server.Address.Addr(), server.Address.Port()+1)
	if err := in.pingBare(ctx, tunnel.Peer{Key: server.NodeKey, Address: server.MeshIP, Endpoint: wireGuard}); err != nil {
		return err
	}
	d.Say("server turned away an intruder that posed as laptop (%v), and ignored its WireGuard handshake.", refusal)
	return nil
}

// greet shows the forged credential, and returns the server's refusal.
func (in *intruder) greet(ctx context.Context, server netip.AddrPort, height uint64) error {
	h, err := host.New(host.Config{Key: in.identity, Source: in.address.Addr()})
	if err != nil {
		return err
	}
	defer h.Stop()
	h.Post(func() {
		link := h.Dial(server.String(), trust.PublicKey{}, in)
		node.Send(link, &wire.Hello{Credential: in.credential, Height: height, TunnelPort: in.address.Port() + 1, Address: in.address})
	})
	select {
	case verdict := <-in.verdict:
		return verdict
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (in *intruder) decide(verdict error) {
	select {
	case in.verdict <- verdict:
	default:
	}
}

func (in *intruder) Opened(node.Link) {}

func (in *intruder) Received(_ node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Hello:
		in.decide(errLetIn)
	case *wire.TurnedAway:
		if m.Refusal == 0 {
			in.decide(fmt.Errorf("the server did not run its gate: %s", m.Reason))
		}
		in.decide(m.Refusal)
	}
}

func (in *intruder) Closed(_ node.Link, cause error) {
	in.decide(fmt.Errorf("the server gave no answer: %w", cause))
}

// pingBare skips the introduction, and speaks WireGuard to the server at once.
func (in *intruder) pingBare(ctx context.Context, server tunnel.Peer) error {
	t, err := tunnel.New(tunnel.Config{
		Device: tunnel.NewPort(func(netip.Addr, []byte) {}),
		Listen: netip.AddrPortFrom(in.address.Addr(), in.address.Port()+1),
	})
	if err != nil {
		return err
	}
	defer t.Close()
	if err := errors.Join(t.SetIdentity(in.nodeSecret, in.credential.MeshAddress()), t.AddPeer(server)); err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, barePatience)
	defer cancel()
	if _, err := t.Ping(patience, server.Address); err == nil {
		return errLetIn
	} else if patience.Err() == nil {
		return err
	}
	return ctx.Err()
}
