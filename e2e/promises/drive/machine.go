package drive

import (
	"bytes"
	"context"
	crypto "crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

const (
	secretPrefix = "meshlock-secret-1-"
	guestPrefix  = "guest"
	// A resident takes the usual ports of its address, and a guest beside it the ones from guestPorts.
	residentPorts = 7411
	guestPorts    = 7421
)

// A machine is an agent, with an echo server behind it and a talker in front.
type machine struct {
	*client
	socks, echo string
	// peers are the residents that it talks to.
	peers []string
	// echoed has, for each peer, when the last line that came back was sent.
	echoed    sync.Map
	rotateNow chan struct{}
	// token is the one that admitted it.
	token token
	// meshIP is set once it has joined.
	meshIP string
}

func newMachine(node *localnet.Node, role string, out *record.Writer, peers []string) *machine {
	port, local := uint16(residentPorts), node.IP
	if role == record.Guest {
		port = guestPorts
	}
	if !local.IsLoopback() {
		local = netip.MustParseAddr("127.0.0.1")
	}
	m := &machine{peers: peers, rotateNow: make(chan struct{}, 1)}
	m.socks, m.echo = netip.AddrPortFrom(local, port+3).String(), netip.AddrPortFrom(local, port+4).String()
	m.client = newClient(node, role, out, "--listen", node.At(port), "--socks", m.socks, "--expose", echoPort+"="+m.echo)
	return m
}

// serve watches, echoes and talks until the context ends.
func (m *machine) serve(ctx context.Context, group *sync.WaitGroup) error {
	listener, err := net.Listen("tcp", m.echo)
	if err != nil {
		return err
	}
	group.Go(func() { m.serveEchoes(ctx, listener) })
	group.Go(func() { m.watch(ctx) })
	group.Go(func() { m.noteStalls(ctx) })
	m.talkToAll(ctx, group)
	if i := slices.Index(m.peers, m.Name); i >= 0 {
		group.Go(func() { m.stream(ctx, m.peers[(i+1)%len(m.peers)]) })
	}
	return nil
}

func (m *machine) talkToAll(ctx context.Context, group *sync.WaitGroup) {
	for _, peer := range m.peers {
		if peer != m.Name {
			group.Go(func() { m.talk(ctx, peer) })
		}
	}
}

// join repeats the command until it succeeds.
func (m *machine) join(ctx context.Context, tokenFile string) error {
	if err := m.AwaitUp(ctx); err != nil {
		return err
	}
	for ; ; pause(ctx, statusEvery) {
		if err := m.tryToJoin(ctx, tokenFile); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (m *machine) tryToJoin(ctx context.Context, tokenFile string) error {
	return command(ctx, m.client, record.Join, m.Name, func(k machineJSON) record.Event {
		m.meshIP = k.MeshIP
		return record.Event{Height: k.Admitted, Generation: k.Generation, NodeKey: k.NodeKey}
	}, "join", "--name", m.Name, "--token-file", tokenFile)
}

func (m *machine) mustRotate(ctx context.Context) error {
	return persist(ctx, "a rotation", func() bool { return m.rotate(ctx) == nil })
}

func (m *machine) rotate(ctx context.Context) error {
	return command(ctx, m.client, record.Rotate, m.Name, func(k machineJSON) record.Event {
		return record.Event{Generation: k.Generation, NodeKey: k.NodeKey}
	}, "rotate")
}

// reside rotates every few seconds, tries secrets that were never listed, and pings.
func (m *machine) reside(ctx context.Context, r *rand.Rand) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.rotateNow:
		case <-time.After(upTo(r, 6*time.Second)):
		}
		_ = m.rotate(ctx) // recorded
		var guess [32]byte
		crypto.Read(guess[:])
		_ = m.disable(ctx, secretPrefix+hex.EncodeToString(guess[:])) // recorded
		if peer := pick(r, m.peers); peer != m.Name && r.IntN(4) == 0 {
			m.ping(ctx, peer)
		}
	}
}

func (m *machine) askToRotate() {
	select {
	case m.rotateNow <- struct{}{}:
	default:
	}
}

// disable presents a secret, and records it by the hash that trust.HashOf documents.
func (c *client) disable(ctx context.Context, secret string) error {
	raw, err := hex.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), secretPrefix))
	if err != nil {
		return err
	}
	hash := sha256.Sum256(append([]byte("meshlock/1 disablement\x00"), raw...))
	file, err := os.CreateTemp("", "secret-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(secret)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return command(ctx, c, record.Disable, hex.EncodeToString(hash[:]), noResult, "disable", "--secret-file", file.Name())
}

// visit is a guest's life. It joins and rotates, which invites the signers to
// revoke it, and keeps talking to the end.
func (m *machine) visit(ctx context.Context, r *rand.Rand, tokenFile string) error {
	if err := m.start(); err != nil {
		return err
	}
	defer m.kill()
	if m.join(ctx, tokenFile) != nil {
		return nil // the run is over
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := m.serve(ctx, &group); err != nil {
		return err
	}
	_ = m.rotate(ctx) // recorded
	since := record.Now()
	await(ctx, 2*time.Second, func() bool { return m.heard(m.peers[0], since) })
	switch r.IntN(5) {
	case 0:
		_ = command(ctx, m.client, record.Leave, m.Name, noResult, "leave") // recorded
	case 1:
		for i := 0; i < 8 && m.rotate(ctx) == nil; i++ {
			pause(ctx, upTo(r, statusEvery))
		}
	default:
		// It sleeps through its revocation, and wakes with live tunnels and lines waiting to go.
		if err := m.freeze(ctx, 2*time.Second+upTo(r, time.Second)); err != nil {
			return err
		}
	}
	pause(ctx, 3*statusEvery)
	return nil
}

func (c *client) freeze(ctx context.Context, d time.Duration) error {
	thaw, err := freezeAll(c)
	pause(ctx, d)
	return errors.Join(err, thaw())
}

// awaitFrozen waits until every thread of the node has stopped, or waits for its disk.
func (c *client) awaitFrozen(ctx context.Context) error {
	running := func(path string) bool {
		stat, _ := os.ReadFile(path) // the thread may have ended
		return bytes.Contains(stat, []byte(") R ")) || bytes.Contains(stat, []byte(") S "))
	}
	if !await(ctx, check.Reach, func() bool {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", c.pid.Load())) // the pattern is good
		return !slices.ContainsFunc(threads, running)
	}) {
		return fmt.Errorf("%s does not stop", c.Name)
	}
	return nil
}

func freezeAll(nodes ...*client) (thaw func() error, err error) {
	for _, c := range nodes {
		c.down(record.Freeze)
		err = errors.Join(err, c.Signal(syscall.SIGSTOP))
	}
	return func() (err error) {
		for _, c := range nodes {
			err = errors.Join(err, c.Signal(syscall.SIGCONT))
			c.up()
		}
		return err
	}, err
}
