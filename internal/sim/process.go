package sim

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"meshlock/internal/protocol/node"
)

// A process is one run of a node's program, and that run's Env.
type process struct {
	node    *Node
	world   *World
	started time.Duration
	entropy *rand.ChaCha8
	rand    *rand.Rand
	log     *slog.Logger

	accept node.Handler
	probes func(netip.AddrPort, []byte)
	links  []*link
	// patient is set during Patiently.
	patient bool

	paused bool
	lanes
	// blockedUntil is when the last callback returns, if that is still to come.
	blockedUntil time.Duration

	chores []*chore // the first is under way
	urgent []*chore // likewise
	apart  []*chore // likewise
}

func newProcess(n *Node) *process {
	w := n.world
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], w.rand.Uint64())
	p := &process{node: n, world: w, started: w.now, entropy: rand.NewChaCha8(seed)}
	p.rand = rand.New(rand.NewPCG(w.rand.Uint64(), 0))
	p.log = slog.New(slog.DiscardHandler)
	if w.LogTo != nil {
		options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: w.virtualTime}
		p.log = slog.New(slog.NewTextHandler(w.LogTo, options)).With("node", n.Name)
	}
	return p
}

func (w *World) virtualTime(groups []string, a slog.Attr) slog.Attr {
	if len(groups) == 0 && a.Key == slog.TimeKey {
		return slog.Duration(slog.TimeKey, w.now.Truncate(time.Microsecond))
	}
	return a
}

// lead is how far a callback that has blocked is ahead of the world.
func (p *process) lead() time.Duration { return max(0, p.blockedUntil-p.world.now) }

func (p *process) Now() time.Time        { return Epoch.Add(p.world.now + p.lead()).Add(p.node.Skew) }
func (p *process) Uptime() time.Duration { return p.world.now + p.lead() - p.started }
func (p *process) Rand() *rand.Rand      { return p.rand }
func (p *process) Log() *slog.Logger     { return p.log }

func (p *process) Accept(h node.Handler)                       { p.accept = h }
func (p *process) AcceptProbes(f func(netip.AddrPort, []byte)) { p.probes = f }

func (p *process) alive() bool { return p.node.process == p }

type timer struct{ f func() }

func (t *timer) Stop() { t.f = nil }

func (t *timer) fire() {
	if t.f != nil {
		t.f()
	}
}

func (p *process) After(d time.Duration, f func()) node.Timer {
	t := &timer{f}
	p.world.After(p.lead()+max(d, 0), func() {
		if t.f != nil {
			p.call(t.fire)
		}
	})
	return t
}

func (p *process) Fail(err error) {
	if !p.alive() {
		return
	}
	p.log.Error("program failed", "error", err)
	n := p.node
	n.Err = err
	n.Crash()
	changes := n.changes
	p.world.After(supervisorDelay, func() {
		if n.changes == changes {
			n.Restart()
		}
	})
}
