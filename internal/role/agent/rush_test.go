package agent_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/child"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

var (
	rushCalls  = flag.Int("calls", 2000, "calls a second in BenchmarkRush")
	rushRedial = flag.Bool("redial", true, "whether a caller in BenchmarkRush dials again, as an agent does")
	rushLinks  = flag.Bool("links", false, "whether BenchmarkRush makes its contacts on links, and not in datagrams")
	rushTarget = flag.String("rush-target", "", "makes the process BenchmarkRush's callers of this address")
)

const (
	rushFleet = 30_000
	// The rush is measured once it has settled. A trickle of calls follows it.
	rushSettles, rushLasts, trickleLasts = 4 * time.Second, 10 * time.Second, 7 * time.Second
	trickleCalls                         = 100
	callPatience                         = 5 * time.Second
)

// A rushReport is what the callers saw. Served counts the calls that ended well while the rush was measured.
type rushReport struct {
	Served, Failed, Dials int
	Median, Recovery      time.Duration
}

// BenchmarkRush has another process call one real agent: a contact, WireGuard's handshake
// and a ping, each from another machine. Run it with -benchtime 1x -cpu 4 -calls 4000.
func BenchmarkRush(b *testing.B) {
	if *rushTarget != "" {
		must(child.Spread(0))
		debug.SetGCPercent(400)
		defer runtime.KeepAlive(warmHeap())
	}
	network := trusttest.New(1, 12)
	machines := network.Enrol(0, "north", rushFleet)
	if *rushTarget != "" {
		must(json.NewEncoder(os.Stderr).Encode(rush(network, machines[0], machines[1:])))
		return
	}
	h := startCallee(b, network, machines[0])
	output, input, err := os.Pipe()
	must(err)
	// WireGuard starts workers for each processor, which would make the callers dearer than their calls.
	callers := trusttest.Must(child.Start(child.Spec{Path: os.Args[0], Log: fmt.Sprint("/dev/fd/", input.Fd()), OneCPU: true, Args: []string{
		"-test.run=^$", "-test.bench=Rush$", "-test.benchtime=1x", fmt.Sprint("-test.cpu=", runtime.NumCPU()),
		fmt.Sprint("-calls=", *rushCalls), fmt.Sprint("-redial=", *rushRedial), fmt.Sprint("-links=", *rushLinks), "-rush-target=" + h.Address().String(),
	}}))
	input.Close()
	defer callers.Kill()
	said := json.NewDecoder(output)
	must(said.Decode(new(rushReport))) // an empty one marks the start
	time.Sleep(rushSettles)
	var worst time.Duration
	used := -processorTime()
	for end := time.Now().Add(rushLasts - rushSettles); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		must(h.Do(func() {}))
		worst = max(worst, time.Since(began))
	}
	used += processorTime()
	var report rushReport
	if err := said.Decode(&report); err != nil {
		rest, _ := io.ReadAll(io.LimitReader(io.MultiReader(said.Buffered(), output), 1<<10))
		b.Fatalf("the callers failed: %s", rest)
	}
	seconds := (rushLasts - rushSettles).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(report.Served)/seconds, "served/s")
	b.ReportMetric(float64(report.Failed), "failed")
	b.ReportMetric(float64(report.Dials)/seconds, "dials/s")
	b.ReportMetric(float64(used.Microseconds())/float64(report.Served), "cpu-µs/served")
	b.ReportMetric(used.Seconds()/seconds, "cores")
	b.ReportMetric(report.Median.Seconds()*1000, "p50-ms")
	b.ReportMetric(worst.Seconds()*1000, "worst-own-wait-ms")
	b.ReportMetric(report.Recovery.Seconds(), "recovery-s")
}

// warmHeap touches the memory that the callers will use, and returns a ballast that keeps it. Each
// starts a WireGuard device, whose first touch of its buffers would otherwise take seconds on a VM.
func warmHeap() (ballast []byte) {
	const pieces, piece = 32, 128 << 20
	ballast = make([]byte, pieces*piece/4)
	runtime.GC()
	touched := make([][]byte, pieces)
	parallel.For(pieces, func(i int) { touched[i] = bytes.Repeat([]byte{1}, piece) })
	runtime.GC()
	return ballast
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// answerOnly is a network on which a host sends nothing unasked, since the roster's addresses are made up.
type answerOnly struct {
	sockets.OS
	sockets.PacketConn
}

func (answerOnly) Dial(context.Context, netip.Addr, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

func (n answerOnly) ListenPacket(address netip.AddrPort) (_ sockets.PacketConn, err error) {
	n.PacketConn, err = n.OS.ListenPacket(address)
	return n, err
}

func (n answerOnly) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	if lane.TypeOf(p) == 0 || !to.Addr().IsLoopback() {
		return len(p), nil
	}
	return n.PacketConn.WriteToUDPAddrPort(p, to)
}

func tunnelAt(ip netip.Addr) *tunnel.Tunnel {
	return trusttest.Must(tunnel.New(tunnel.Config{
		Device: tunnel.NewPort(func(netip.Addr, []byte) {}), Listen: netip.AddrPortFrom(ip, 0), IdleAfter: 5 * time.Second,
	}))
}

func startCallee(b *testing.B, network *trusttest.Network, m *trusttest.Machine) *host.Host {
	d, wireguard := disktest.NewMemory(), tunnelAt(netip.MustParseAddr("127.0.0.1"))
	must(agent.ProvisionHead(d, network.State))
	must(agent.Provision(d, agent.Machine{Identity: m.Identity, NodeSecret: m.NodeSecret, Credential: network.Credential(m), Genesis: network.Genesis}))
	h := trusttest.Must(host.New(host.Config{Key: m.Identity, Listen: "127.0.0.1:0", Network: answerOnly{}}))
	b.Cleanup(func() { h.Stop(); wireguard.Close() })
	must(h.Do(func() {
		trusttest.Must(agent.Start(h, agent.Config{Disk: d, Tunnel: wireguard, Address: m.Application.Address}))
	}))
	return h
}

// rush makes the calls.
func rush(network *trusttest.Network, callee *trusttest.Machine, machines []*trusttest.Machine) (report rushReport) {
	must(call(machines[0], network.Credential(machines[0]), network.State.Height(), func() {})) // an agent that has just started waits for a while
	must(json.NewEncoder(os.Stderr).Encode(report))
	contact := func(m *trusttest.Machine, k *trust.Credential, dialling func()) error {
		if *rushLinks {
			return call(m, k, network.State.Height(), dialling)
		}
		return callInDatagrams(network.ID, m, k, network.Credential(callee), dialling)
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	var times []time.Duration
	began := time.Now()
	measured := func() bool { return time.Since(began) >= rushSettles && time.Since(began) < rushLasts }
	for i, due := 0, time.Duration(0); due < rushLasts+trickleLasts; i++ {
		if due < rushLasts {
			due += time.Second / time.Duration(*rushCalls)
		} else {
			due += time.Second / trickleCalls
		}
		time.Sleep(due - time.Since(began))
		m := machines[i%len(machines)]
		calls.Go(func() {
			err := contact(m, network.Credential(m), func() {
				mu.Lock()
				defer mu.Unlock()
				if measured() {
					report.Dials++
				}
			})
			took := time.Since(began) - due
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				report.Failed++
			} else if measured() {
				times = append(times, took)
			}
			if took > 250*time.Millisecond {
				report.Recovery = max(report.Recovery, due-rushLasts)
			}
		})
	}
	calls.Wait()
	if slices.Sort(times); len(times) > 0 {
		report.Served, report.Median = len(times), times[len(times)/2]
	}
	return report
}

func call(m *trusttest.Machine, k *trust.Credential, height uint64, dialling func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*callPatience)
	defer cancel()
	source := netip.AddrFrom4([4]byte{127, 200, byte(k.Slot >> 8), byte(k.Slot)})
	h := trusttest.Must(host.New(host.Config{Key: m.Identity, Source: source}))
	c := &redialler{env: h, pause: 1500 * time.Millisecond, dialling: dialling, hello: wire.Hello{Credential: *k, Height: height, Address: k.Address}, answer: make(chan *wire.Hello, 1)}
	defer func() {
		if h.Stop(); c.tunnel != nil {
			c.tunnel.Close()
		}
	}()
	h.Post(c.dial)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case theirs := <-c.answer:
		if theirs == nil {
			return node.ErrBusy
		}
		callee := tunnel.Peer{
			Key: theirs.Credential.NodeKey, Address: theirs.Credential.MeshAddress(),
			Endpoint: netip.AddrPortFrom(netip.MustParseAddrPort(*rushTarget).Addr(), theirs.TunnelPort),
		}
		must(errors.Join(c.tunnel.SetIdentity(m.NodeSecret, k.MeshAddress()), c.tunnel.AddPeer(callee)))
		_, err := c.tunnel.Ping(ctx, callee.Address)
		return err
	}
}

// callInDatagrams calls until it is answered, as an agent does while the callee says that it is busy.
func callInDatagrams(network trust.Hash, m *trusttest.Machine, k, callee *trust.Credential, dialling func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), callPatience)
	defer cancel()
	t, target := tunnelAt(netip.AddrFrom4([4]byte{127, 200, byte(k.Slot >> 8), byte(k.Slot)})), netip.MustParseAddrPort(*rushTarget)
	defer t.Close()
	answers := make(chan []byte, 1)
	t.SetEvents(tunnel.Events{Datagram: func(_ lane.Origin, datagram []byte, done func()) {
		if lane.TypeOf(datagram) == lane.Answer && len(answers) == 0 {
			answers <- datagram
		}
		done()
	}})
	must(t.SetIdentity(m.NodeSecret, k.MeshAddress()))
	party := &greeting.Party{Network: network, Identity: m.Identity, Verifier: new(trust.Verifier), Entropy: rand.Reader}
	outgoing := party.Call(greeting.Caller{Slot: k.Slot, Fingerprint: k.Fingerprint()}, callee.Fingerprint())
	for pause := 200 * time.Millisecond; ; pause *= 2 {
		dialling()
		t.SendDatagram(lane.Origin{From: target}, outgoing.Call)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		case answer := <-answers:
			theirs, channel := outgoing.ReadAnswer(answer)
			peer := tunnel.Peer{Key: callee.NodeKey, Address: callee.MeshAddress(), Endpoint: netip.AddrPortFrom(target.Addr(), theirs.TunnelPort)}
			t.SendDatagram(lane.Origin{From: peer.Endpoint}, channel.Confirm(&greeting.Greeting{Credential: *k, Summary: theirs.Summary}))
			must(t.AddPeer(peer))
			_, err := t.Ping(ctx, peer.Address)
			return err
		}
	}
}

// A redialler calls until it is greeted.
type redialler struct {
	env      node.Env
	pause    time.Duration
	dialling func()
	hello    wire.Hello
	answer   chan *wire.Hello
	tunnel   *tunnel.Tunnel
}

func (c *redialler) dial() {
	c.dialling()
	c.env.Dial(*rushTarget, trust.PublicKey{}, c)
}

func (c *redialler) Opened(link node.Link) {
	if c.tunnel == nil {
		c.tunnel = tunnelAt(link.Local().Addr())
		c.hello.TunnelPort = c.tunnel.Port()
	}
	node.Send(link, &wire.Introduce{Credentials: []trust.Credential{c.hello.Credential}})
	node.Send(link, &c.hello)
}

func (c *redialler) Received(link node.Link, message wire.Message) {
	if hello, is := message.(*wire.Hello); is {
		link.Close()
		c.answer <- hello
	}
}

func (c *redialler) Closed(node.Link, error) {
	if wait := node.Jitter(c.env, c.pause/3, c.pause); *rushRedial && c.env.Uptime()+wait < callPatience {
		c.pause = 3 * time.Second
		c.env.After(wait, c.dial)
	} else {
		c.answer <- nil
	}
}
