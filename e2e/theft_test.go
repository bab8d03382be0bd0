package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/userspace"
	"meshlock/internal/lab/brake"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/role/agent"
)

// A theft is a network in which a stolen laptop sends a byte to a till every
// millisecond. The till follows the roots of its depot. Each node's disk has a brake.
type theft struct {
	*localnet.Network
	t      testing.TB
	ctx    context.Context
	till   *localnet.Node
	roots  []*localnet.Node
	brakes sync.Map

	arrived atomic.Pointer[time.Time] // the laptop's last byte
	ended   chan struct{}             // closed when the till ends the connection
}

// newTheft runs this build, unless another binary is named.
func newTheft(t testing.TB, binary string) *theft {
	s := &theft{t: t, ctx: harness.Context(t), ended: make(chan struct{})}
	s.Network = harness.Start(t, localnet.Config{Binary: binary, Replicas: 3, Signers: 4,
		Launch: func(node *localnet.Node, cmd *exec.Cmd) error { return s.disk(node).Start(cmd) }})
	sink := harness.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { sink.Close() })
	s.roots = []*localnet.Node{s.join("root1", "shop"), s.join("root2", "shop")}
	s.till = s.join("till", "shop", "--expose", "80="+sink.Addr().String())
	laptop := s.join("laptop", "road")
	harness.Must(0, harness.Settle(s.ctx, s.Network))(t)
	harness.Must(laptop.Run(s.ctx, "", "ping", s.machine(s.till).MeshIP.String()))(t)

	sending := harness.Must(s.steal(laptop).Dial(s.ctx, netip.AddrPortFrom(s.machine(s.till).MeshIP, 80)))(t)
	receiving := harness.Must(sink.Accept())(t)
	go func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = sending.Write([]byte{0})
		}
	}()
	harness.Must(receiving.Read(make([]byte, 1)))(t)
	go func() {
		defer close(s.ended)
		defer receiving.Close()
		for err, bytes := error(nil), make([]byte, 4096); err == nil; _, err = receiving.Read(bytes) {
			s.arrived.Store(new(time.Now()))
		}
	}()
	return s
}

func (s *theft) disk(node *localnet.Node) *brake.Brake {
	b, _ := s.brakes.LoadOrStore(node, new(brake.Brake))
	return b.(*brake.Brake)
}

func (s *theft) join(name, depot string, flags ...string) *localnet.Node {
	return harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], name, depot, flags...))(s.t)
}

func (s *theft) status(node *localnet.Node) control.Status {
	return harness.Must(node.Client().Status(s.ctx))(s.t)
}

func (s *theft) machine(node *localnet.Node) *control.Machine { return s.status(node).Agent.Machine }

// steal replaces an agent with bare WireGuard under its key. The agent would
// obey its own revocation, and so hide a till that did not.
func (s *theft) steal(node *localnet.Node) *userspace.Stack {
	own, till := s.machine(node), s.machine(s.till)
	node.Kill()
	keys := harness.Must(os.ReadFile(filepath.Join(node.Dir.Data(), "keys")))(s.t)
	for agent.PublicNodeKey([32]byte(keys)) != own.NodeKey {
		keys = keys[1:]
	}
	time.Sleep(50 * time.Millisecond) // WireGuard ignores a handshake just after another
	wireGuard := func(m *control.Machine) netip.AddrPort {
		return netip.AddrPortFrom(m.Address.Addr(), m.Address.Port()+1)
	}
	stack := harness.Must(userspace.New())(s.t)
	bare := harness.Must(tunnel.New(tunnel.Config{Device: stack, Listen: wireGuard(own)}))(s.t)
	s.t.Cleanup(func() { bare.Close() })
	harness.Must(0, errors.Join(bare.SetIdentity([32]byte(keys), own.MeshIP),
		bare.AddPeer(tunnel.Peer{Key: till.NodeKey, Address: till.MeshIP, Endpoint: wireGuard(till)})))(s.t)
	return stack
}

// admit adds machines that are only in the log.
func (s *theft) admit(count int) {
	network := s.status(s.Signers[1]).Network
	for ; count > 0; count -= 100 {
		applications := make([]trust.Application, min(count, 100))
		for i := range applications {
			identity := trust.GenerateKey(rand.Reader)
			applications[i] = trust.NewApplication(network, identity, "new-"+rand.Text(), "new", trust.NodeKey(identity.Public()), nowhere)
		}
		harness.Must(control.AdmitRoute.Call(s.ctx, s.Signers[1].Client(), applications))(s.t)
	}
}

// revoke starts the command on the first signer. Without a receipt it may never succeed.
func (s *theft) revoke() {
	go func() { _, _ = s.Signers[0].Run(s.ctx, "", "revoke", "--yes", "laptop") }()
}

func (s *theft) leader() *localnet.Node {
	for {
		for _, replica := range s.Replicas {
			if status := s.status(replica).Replica; status != nil && status.Leader {
				return replica
			}
		}
	}
}
