// Package host is the real node.Env: TLS links, UDP probes and timers.
//
// Whatever happens to a node becomes an event in its Host's queue, and one
// goroutine at a time runs that queue: on a machine, usually the one that has
// just read the message or datagram. An idle Host has no goroutine of its
// own but those that wait on its sockets, so a process can hold tens of
// thousands of Hosts.
//
// A Host knows nothing of who is trusted. It proves its own key, learns the
// other end's, and bounds what a stranger can cost: see Limits.
package host

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/sockets"
	"meshlock/internal/protocol/node"
)

// ErrStopped is the Err of a Host that Stop ended.
var ErrStopped = errors.New("node stopped")

// Config describes a Host. Only Key is required.
type Config struct {
	// Key is what this end of every link proves.
	Key trust.PrivateKey
	// Listen is the host:port for links (TCP) and probes (UDP). Port 0 picks a
	// free one. A Host without it only dials.
	Listen string
	// Source is the address that links are dialled from. The default is the
	// listener's address, if that is a specific one.
	Source netip.Addr
	// Server says that the node is a signer or a replica, whose dials go first in a replica's lobby.
	Server bool
	// Network defaults to the operating system's.
	Network sockets.Network
	// Clock is the wall clock, by default time.Now. No timeout reads it.
	Clock func() time.Time
	// Log defaults to discarding.
	Log    *slog.Logger
	Limits Limits
	// Step, if set, is called before each event and each piece of work apart, and what it returns afterwards. The lab slows a node with it.
	Step func() (end func())
}

// A Host runs one node. Post, Do, Stop, Done, Err, Address and Stats may be
// called from any goroutine, and the other methods only from a callback.
type Host struct {
	config   Config
	started  time.Time
	random   *rand.Rand
	identity identity
	address  netip.AddrPort
	listener net.Listener
	done     chan struct{}

	// greeters holds a token for each greeting that is being answered, and dialling for each dial under way.
	greeters, dialling chan struct{}

	// These belong to callbacks.
	acceptor  node.Handler
	onProbe   func(netip.AddrPort, []byte)
	waiting   waitingRooms
	lent      map[*byte]bool // the large frames that this round has sent to strangers
	held      []*link        // whose frames leave when the running callback returns
	patient   bool           // during Patiently
	asker     *link          // whose message is being handled
	arrivedAt time.Duration
	busy      bool // with a round of ordinary events
	// rushed is how long denials had lately kept other events waiting, at the uptime rushedAt.
	rushed, rushedAt time.Duration

	probesOut      atomic.Int32 // waiting to be sent
	passing        atomic.Bool  // first or arrived has events
	writers        writers
	aside          aside
	sent, received atomic.Uint64
	owed           atomic.Int64 // to all strangers
	ended          atomic.Bool

	mu           sync.Mutex
	err          error
	queue, spare []event
	// first is the lane of denials, whose datagrams start with firstTag, and last that of calls. Other datagrams wait in arrived.
	first, arrived, last fifo
	firstTag             []byte
	running              bool
	closed               bool // it has ended, and its sockets are closed
	probes               sockets.PacketConn
	timers               timers
	links                linkTable
	lobby                lobby
	shedBy               recent
	intake               intake
	pace                 pace
	chores               []chore // the first is running
	urgent               []chore // likewise
	apart                []chore // likewise
}

var _ node.Env = (*Host)(nil)

// New opens a Host's sockets. Start the node on it with Do.
func New(config Config) (*Host, error) {
	if config.Key == (trust.PrivateKey{}) {
		return nil, errors.New("a host needs a key")
	}
	if config.Network == nil {
		config.Network = sockets.OS{}
	}
	if config.Clock == nil {
		config.Clock = time.Now
	}
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	config.Limits.fillDefaults()
	h := &Host{
		config:   config,
		started:  time.Now(),
		random:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		identity: identity{key: config.Key},
		done:     make(chan struct{}),
		lobby:    newLobby(config.Limits),
		greeters: make(chan struct{}, maxGreeters),
		dialling: make(chan struct{}, config.Limits.Dials),
	}
	h.intake.room.L, h.pace = &h.mu, pace{}
	if config.Listen != "" {
		if err := h.listen(); err != nil {
			return nil, fmt.Errorf("cannot listen on %s: %w", config.Listen, err)
		}
	}
	return h, nil
}

// quick reports whether the node's callbacks never wait, so that they can do its reading and writing in passing. A server's wait for its store.
func (h *Host) quick() bool { return !h.config.Server }

// Address is where the Host listens. It is unset if it only dials.
func (h *Host) Address() netip.AddrPort { return h.address }

// Now implements node.Env.
func (h *Host) Now() time.Time { return h.config.Clock() }

// Uptime implements node.Env.
func (h *Host) Uptime() time.Duration { return time.Since(h.started) }

// Rand implements node.Env.
func (h *Host) Rand() *rand.Rand { return h.random }

// Entropy implements node.Env.
func (h *Host) Entropy() io.Reader { return crand.Reader }

// Log implements node.Env.
func (h *Host) Log() *slog.Logger { return h.config.Log }

// Do runs f as a callback and waits for it. If the node ends before f starts,
// Do returns Err. A callback must not call it.
func (h *Host) Do(f func()) error {
	if h.doAtOnce(f) {
		return nil
	}
	ran := make(chan struct{})
	h.Post(func() {
		f()
		close(ran)
	})
	select {
	case <-ran:
	case <-h.done:
	}
	select {
	case <-ran:
		return nil
	default:
		return h.Err()
	}
}

// Fail implements node.Env. Unlike Stop it does not wait, and it may be called
// from anywhere.
func (h *Host) Fail(err error) {
	if err == nil {
		err = ErrStopped
	}
	h.mu.Lock()
	if h.err != nil {
		h.mu.Unlock()
		return
	}
	h.err = err
	h.ended.Store(true)
	h.timers.clear()
	h.queue, h.first, h.arrived, h.last = nil, fifo{}, fifo{}, fifo{}
	h.intake.room.Broadcast()
	links, probes := h.links.list(), h.probes
	h.mu.Unlock()

	if h.listener != nil {
		h.listener.Close()
	}
	if probes != nil {
		probes.Close()
	}
	for _, l := range links {
		l.abort(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	h.finishLocked()
}

// finishLocked closes Done after the last callback, once the ports are free and no work is running.
func (h *Host) finishLocked() {
	if h.closed && len(h.chores)+len(h.urgent)+len(h.apart) == 0 {
		h.enqueueLocked(event{call: func() { close(h.done) }, final: true})
	}
}

// Stop ends the node as a crash would, and waits until its ports are free and
// no callback or work is running. A callback must use Fail instead.
func (h *Host) Stop() {
	h.Fail(ErrStopped)
	<-h.done
}

// Done is closed once the node has ended and its last callback and work have returned.
func (h *Host) Done() <-chan struct{} { return h.done }

// Err says why the node ended. It is nil until then.
func (h *Host) Err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.err
}

// Stats counts a Host's links and traffic.
type Stats struct {
	// Links includes those that are still opening. PeakLinks is its maximum.
	Links, PeakLinks int
	// Refused counts connections shed, or turned away or evicted at the limit.
	Refused uint64
	// SentBytes and ReceivedBytes cover TLS records and probes.
	SentBytes, ReceivedBytes uint64
}

// Stats returns the counts since New.
func (h *Host) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Stats{
		Links: len(h.links.all), PeakLinks: h.links.peak, Refused: h.links.refused,
		SentBytes: h.sent.Load(), ReceivedBytes: h.received.Load(),
	}
}
