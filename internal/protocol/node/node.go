// Package node is the edge between a role's logic and the world.
//
// A replica, a signer and an agent are each a single-threaded program that
// reacts to messages and timers. They start no goroutine and reach the clock,
// randomness and the network only through an Env. Package host provides the
// real one, and package sim one that a seed decides.
package node

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Env is one node's world. It runs the node's callbacks one at a time, and
// never from inside a call that the node made. Only the three Posts may be called
// from outside a callback.
//
// A node that is behind takes denials first, then its other events, and calls last. No kind starves another.
type Env interface {
	// Now is the wall clock. It may be wrong and may jump.
	Now() time.Time
	// Uptime never goes back. Every timeout is measured with it.
	Uptime() time.Duration
	// Rand is for jitter and sampling.
	Rand() *rand.Rand
	// Entropy is for keys and nonces. Reading it never fails.
	Entropy() io.Reader
	Log() *slog.Logger

	// After calls f once, after d.
	After(d time.Duration, f func()) Timer
	// Post calls f soon, after the messages that have already been read.
	// So work posted by the first message of a burst covers the whole burst.
	Post(f func())
	// PostFirst is Post for work on denials. It waits only for the denials that have already been read.
	PostFirst(f func())
	// PostLast is Post for work on calls. It waits with the datagrams of Calls. Heads and timers run between two such callbacks.
	PostLast(f func())
	// Arrived is the uptime at which the running callback began to wait: when its message or datagram was read, or it was posted.
	Arrived() time.Duration
	// Beside runs work off the loop, and then done as a callback. A node's work
	// runs one piece at a time, in order, and may take as long as a disk does. It
	// must touch neither the Env nor anything that callbacks touch before done.
	// If the node ends, work that has not started is dropped.
	Beside(work, done func())
	// Urgently is Beside in a lane of its own, which never waits for that one. It is for storing denials, so done goes first.
	Urgently(work, done func())
	// Apart is a third lane, for work that must go on while the disk holds up both of those.
	// It is for opening datagrams: like a datagram, done may run ahead of posted work and of links' messages.
	Apart(work, done func())

	// Dial opens a link to a host:port. Unless peer is zero, the other end
	// must prove that key. The link accepts frames at once; h then gets
	// Opened, or Closed if the attempt fails or is silent for a few seconds.
	Dial(address string, peer trust.PublicKey, h Handler) Link
	// Patiently calls dial, whose dials may be silent for twice as long, and so bear twice the round trip.
	Patiently(dial func())
	// Nest opens a link whose bytes the node itself carries, inside another link. With a handler
	// it is like Dial. Without one it is the answering end, which goes to Accept's handler, and the Link is nil.
	Nest(nesting Nesting, peer trust.PublicKey, h Handler) (Link, Inlet)
	// Knock finds out whether anything listens at a host:port, and costs it no
	// handshake. Done is called within a few seconds.
	Knock(address string, done func(listening bool))
	// Accept hands h the links that others open to this node's address.
	Accept(h Handler)

	// SendProbe sends one datagram of at most MaxProbe bytes, which may be
	// lost. Probes are not authenticated, so they only prompt a link.
	SendProbe(to netip.AddrPort, probe []byte)
	// SendProbes sends the same datagram to many addresses, in few system calls. It keeps neither slice.
	SendProbes(to []netip.AddrPort, probe []byte)
	// AcceptProbes hands f each datagram, with the source that it claims. f must not keep the slice.
	AcceptProbes(f func(from netip.AddrPort, probe []byte))
	// PreferProbes says that the datagrams which start with a tag hold denials.
	PreferProbes(tag []byte)

	// Fail ends the node as a crash would: its links close and no more of its
	// callbacks run. Its supervisor starts it again from its disk.
	Fail(err error)
}

// ErrBusy is the cause of a dial that a node shed, because it has more callers than it can serve. So a
// node is at that address, and the caller should only try again later. Anyone on the path can claim it.
var ErrBusy = errors.New("the other end has too many callers")

// MaxProbe is the largest probe, in bytes.
const MaxProbe = 1200

// MaxUrgent holds the largest denial.
const MaxUrgent = 64 << 10

// A Timer is a pending call. After Stop it is not made.
type Timer interface{ Stop() }

// A Link is an ordered, encrypted stream of messages between two nodes that
// have each proved a key. Links are comparable.
type Link interface {
	// Send queues a frame and never blocks. A link whose queue outgrows its
	// limit is closed.
	Send(frame wire.Frame)
	// SendFirst is Send for a frame of up to MaxUrgent bytes that must not wait. It passes the
	// frames that a slow path is holding up, even one that is half sent.
	SendFirst(frame wire.Frame)
	// Silence is the time since any bytes arrived, or else since the dial. A
	// link is alive while they do, however long a handshake or a frame takes.
	Silence() time.Duration
	// RoundTrip is the time that one took in the handshake. It is known from Opened on.
	RoundTrip() time.Duration
	// Arriving reports whether part of a frame is here, and the rest is not.
	Arriving() bool
	// Backlog is the number of bytes queued.
	Backlog() int
	// Close sends what is queued, if that is quick, and ends the link. The
	// handler hears no more of it, not even Closed.
	Close()
	// Handle directs the link's later events to h.
	Handle(h Handler)
	// Peer, Local and Remote are known from Opened on.
	Peer() trust.PublicKey
	Local() netip.AddrPort
	Remote() netip.AddrPort
}

// A Handler receives the events of links.
type Handler interface {
	Opened(link Link)
	Received(link Link, message wire.Message)
	Closed(link Link, cause error)
}

// Send encodes one message and queues it.
func Send(link Link, message wire.Message) { link.Send(wire.Encode(message)) }

// An Aside is an Env that can make and send a probe on another goroutine. It drops the probe if too many wait.
type Aside interface {
	SendAside(to netip.AddrPort, probe func() []byte)
}
