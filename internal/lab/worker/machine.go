package worker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/edge/forwarder"
	"meshlock/internal/edge/host"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/layout"
	"meshlock/internal/lab/netem"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent"
)

// idleAfter is shorter than an agent's default. A WireGuard device with a peer
// is a hundred goroutines, and one host cannot keep 40,000 of those.
const idleAfter = 10 * time.Second

// restartPause follows a start that a full disk has failed.
const restartPause = time.Second

// A machine is a disk and an address, and a life while it has power.
type machine struct {
	Place
	ailments
	worker   *Worker
	role     record.Role
	disk     disk.Disk
	identity trust.PublicKey
	// run stands for /run, where the agent keeps a second copy of what it enforces. A power cut empties it, under power.
	run *disktest.Memory

	life       atomic.Pointer[life]
	credential atomic.Pointer[trust.Credential] // the last that it showed
	skew       atomic.Int64
	// dismissed is set while it is revoked or suspended, and resumed for good once a suspension ends.
	dismissed, resumed atomic.Bool
	rotations          rotations
	receipted          sync.Once // of its join
	booted             atomic.Bool
	// storedPages belongs to the callbacks of its lives.
	storedPages provedPages

	power sync.Mutex
	cuts  int    // power cuts in force, counting the one before the first boot
	token string // with which it is joining

	mu      sync.Mutex
	changed chan struct{} // closed when a life begins or ends, or the credential changes
}

// A life is one run of the agent, from power to power cut.
type life struct {
	*machine
	sockets *netem.Life
	fuse    *fusedDisk
	// volatile is this life's view of run. It ends with the life, and no fault on the disk touches it.
	volatile *fusedDisk
	host     *host.Host
	env      *crowdedHost
	endpoint *endpoint
	agent    *agent.Agent
	// forwarder is nil unless the machine is a traffic relay.
	forwarder *forwarder.Forwarder

	observed
	key      atomic.Pointer[trust.NodeKey]
	upstream atomic.Pointer[Upstream] // when it was last asked
}

func (m *machine) powerOn() error {
	m.power.Lock()
	defer m.power.Unlock()
	if m.cuts--; m.cuts > 0 {
		return nil
	}
	err := m.boot()
	for errors.Is(err, syscall.ENOSPC) && remote.Sleep(m.worker.ctx, restartPause) {
		err = m.boot()
	}
	return err
}

// powerOff loses whatever the disk has not synced, and tells no peer.
func (m *machine) powerOff() {
	m.power.Lock()
	defer m.power.Unlock()
	if m.cuts++; m.cuts > 1 {
		return
	}
	m.halt()
	m.worker.record.Add(record.Stop{Machine: m.ID, At: m.worker.clock.Now()})
	m.run = disktest.NewMemory()
	if memory, is := m.disk.(*disktest.Memory); is {
		memory.Crash()
	}
}

func (m *machine) halt() {
	m.life.Swap(nil).end()
	m.signal()
}

// haltCleanly stops the agent at a moment when its disk has all that it enforces.
func (m *machine) haltCleanly() {
	const retry = 20 * time.Millisecond
	l := m.life.Load()
	stopIfFlushed := func() {
		news := l.news
		l.agent.Flush(func() {
			if l.news == news && !l.ailing() {
				l.fuse.blow()
			}
		})
	}
	for m.worker.ctx.Err() == nil && l.host.Do(stopIfFlushed) == nil {
		remote.Sleep(m.worker.ctx, retry)
	}
	m.halt()
}

// end returns once nothing of this life can touch the disk.
func (l *life) end() {
	l.fuse.blow()
	l.volatile.blow()
	_ = l.endpoint.Close()
	l.host.Stop()
	if l.forwarder != nil {
		l.forwarder.Close()
	}
	l.fuse.betweenCalls(l.fuse.closeFiles)
	l.volatile.betweenCalls(l.volatile.closeFiles)
}

// boot wires an agent as the daemon does, on the lab's sockets and clock.
func (m *machine) boot() error {
	w := m.worker
	l := &life{machine: m, sockets: m.net.PowerOn()}
	l.fuse = &fusedDisk{Disk: m.disk, ailments: &m.ailments, power: l.sockets}
	l.volatile = &fusedDisk{Disk: m.run, ailments: new(ailments), power: l.sockets, onBlow: func() {}}
	l.sockets.Runs() // a frozen machine starts at its thaw
	l.upstream.Store(new(Upstream))
	l.key.Store(new(trust.NodeKey))
	identity, err := agent.Identity(l.fuse, rand.Reader)
	if err != nil {
		return fmt.Errorf("machine %d cannot start: %w", m.ID, err)
	}
	network, log := l.sockets, w.log.With("machine", m.ID)
	l.endpoint, err = w.newEndpoint(tunnel.Config{Listen: layout.Second(m.listen()), Network: network, IdleAfter: idleAfter, Log: log}, l.describe)
	if err != nil {
		return fmt.Errorf("machine %d: %w", m.ID, err)
	}
	clock := func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) }
	if l.host, err = host.New(host.Config{Key: identity, Listen: m.listen().String(), Network: network, Clock: clock, Log: log, Step: m.processor.step}); err != nil {
		return fmt.Errorf("machine %d: %w", m.ID, errors.Join(err, l.endpoint.Close()))
	}
	l.fuse.onBlow = func() { l.host.Fail(disktest.ErrPowerOff) }
	if stopped := l.host.Do(func() { err = l.startAgent() }); err != nil || stopped != nil {
		l.end()
		return fmt.Errorf("machine %d cannot start: %w", m.ID, errors.Join(err, stopped))
	}
	m.life.Store(l)
	m.booted.Store(true)
	l.holdIfFrozen()
	m.signal()
	return nil
}

func (l *life) startAgent() (err error) {
	w := l.worker
	start := record.Start{Machine: l.ID, At: w.clock.Now()}
	l.env = &crowdedHost{Host: l.host, turns: w.turns, stalls: &l.stalls, newcomer: l.token != ""}
	l.env.tracer.tag = wire.BroadcastTag(w.network)
	config := agent.Config{
		Disk: l.fuse, Volatile: l.volatile, Tunnel: watchedTunnel{l.endpoint.tappedTunnel, l},
		Address: l.listen(), Direct: w.setup.Direct, Pool: w.pool, Observer: l.observer(),
	}
	if len(w.setup.Handhelds) > 0 {
		l.showUnderlay(&config)
	}
	if l.Relaying.IsValid() {
		l.forwarder = forwarder.New(l.host)
		l.forwarder.Network, config.Forwarder = l.sockets, l.forwarder
	}
	l.agent, err = agent.Start(l.env, config)
	if err != nil {
		return err
	}
	status := l.agent.Status()
	start.Key = *l.key.Load()
	if head := l.agent.Head(); head != nil { // the status has none while the disk cannot sync
		if start.Height = head.Whole().Height(); head.Height() > start.Height {
			start.Proved = head.Height()
		}
	}
	if status.Credential != nil {
		l.credential.Store(status.Credential)
		start.Credential = codec.Encode(status.Credential)
	}
	w.record.Add(start)
	return nil
}

func (l *life) describe() record.End {
	return record.End{Machine: l.ID, At: l.worker.clock.Now(), Height: l.enforced.Load()}
}

// watchedTunnel learns a machine's node key from what WireGuard is given, not from the agent's word.
type watchedTunnel struct {
	*tappedTunnel
	life *life
}

// SetEvents lets a contact begin while the machine still waits to verify blocks.
func (t watchedTunnel) SetEvents(events tunnel.Events) {
	light := func(tell func(netip.Addr)) func(netip.Addr) {
		return func(address netip.Addr) { t.life.env.postLight(func() { tell(address) }) }
	}
	events.Need, events.Silent, events.Idle = light(events.Need), light(events.Silent), light(events.Idle)
	take := events.Datagram // like a link's frame or a probe, it waits for no turn
	events.Datagram = func(from lane.Origin, datagram []byte, done func()) {
		t.life.env.postLight(func() { take(from, datagram, done) })
	}
	t.Tunnel.SetEvents(events)
}

// SetPaths lets the packets of a machine without UDP leave on their link without a turn, as those that come on it need none.
func (t watchedTunnel) SetPaths(standIn netip.AddrPort, paths []lane.Path) {
	paths = slices.Clone(paths)
	for i, path := range paths {
		if path.Carry == nil {
			continue
		}
		paths[i].Carry = func(datagrams [][]byte) {
			copies := make([][]byte, len(datagrams))
			for j, datagram := range datagrams {
				copies[j] = slices.Clone(datagram)
			}
			t.life.env.postLight(func() { path.Carry(copies) })
		}
	}
	t.tappedTunnel.SetPaths(standIn, paths)
}

func (t watchedTunnel) SetIdentity(private [32]byte, address netip.Addr) error {
	err := t.tappedTunnel.SetIdentity(private, address)
	t.life.key.Store(new(agent.PublicNodeKey(private)))
	return err
}

// hasSource reports whether the machine follows another or a replica.
func (l *life) hasSource() (has bool, err error) {
	err = l.host.Do(func() {
		status := l.agent.Status().Relay
		address, _ := netip.ParseAddrPort(status.Source) // a name is no machine's
		l.upstream.Store(&Upstream{Source: address, RelayLinks: status.Relays})
		has = status.Source != ""
	})
	if l.fuse.blown.Load() {
		return true, nil
	}
	return has, err
}

func (m *machine) signal() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changed != nil {
		close(m.changed)
		m.changed = nil
	}
}

// waitFor returns once a condition on the life or the credential holds, or else false when ctx ends.
func (m *machine) waitFor(ctx context.Context, condition func() bool) bool {
	for {
		m.mu.Lock()
		if m.changed == nil {
			m.changed = make(chan struct{})
		}
		changed := m.changed
		m.mu.Unlock()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// awaitLife returns the machine's life once it has power, or nil if ctx ends first.
func (m *machine) awaitLife(ctx context.Context) (l *life) {
	m.waitFor(ctx, func() bool {
		l = m.life.Load()
		return l != nil && !l.fuse.blown.Load()
	})
	if ctx.Err() != nil {
		return nil
	}
	return l
}
