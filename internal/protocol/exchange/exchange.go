// Package exchange is the work of a machine that the log names as a relay: it joins callers to
// callees, and passes on what they send each other. Package circuit has their side.
//
// An Exchange decides who is served, and reads nothing that it passes on. Both ends of a circuit
// must pass the machine's own gate, at the start and at every later head or denial. Datagrams
// between two ends that have UDP never reach it: it only gives the Forwarder their routes.
//
//	intake.go     opening requests, and shedding them
//	pace.go       how many calls are begun in an overload
//	requests.go   which requests are served
//	bridge.go     one call, from its ring to the end of its traffic
//	carrier.go    the link of a machine without UDP
//	line.go       one end of a circuit that carries a link
//	forwarder.go  what the sockets hand over
//	rings.go      how often to ring
//	doors.go      where to ring
//	onward.go     rings that go by way of another relay
//	depots.go     how long to wait for an answer
package exchange

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/meet/greeting"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// One caller may begin callRate calls a second after the first callBurst, and hold maxCircuits.
	callRate, callBurst, maxCircuits = 200, 1024, 8192
	// The relay opens strayRate requests a second that are no member's, after the first strayBurst. Beyond that it opens none, and callers use links.
	strayRate, strayBurst = 2000, 256
	// maxUnjudged bounds the calls from one IP address that have not passed the gate.
	maxUnjudged = 64
	// reopenAfter is the pause before ports that could not be opened are tried again.
	reopenAfter = 5 * time.Second
)

// A Forwarder has a relay's sockets. None of its methods waits for the network.
type Forwarder interface {
	// Open takes links on exactly these ports. Datagrams come to the first.
	Open(ports []uint16, events lane.Events) error
	SetRoute(lane.Tag, lane.Route)
	// DropRoute stops a tag's datagrams.
	DropRoute(lane.Tag)
	// Send may keep the datagrams.
	Send(to lane.Origin, datagrams [][]byte)
}

// Config is what an Exchange knows of its machine.
type Config struct {
	// Forwarder may be nil. The relay is then reached only at the machine's own port, and only by TLS.
	Forwarder Forwarder
	// Limit is the bytes a second that any one machine may send through the relay, or zero for no limit.
	Limit    int64
	Feed     *feed.Feed
	Identity trust.PrivateKey
	// Own returns the machine's credential, or nil while it is no member.
	Own func() *trust.Credential
	// Gate returns a function that judges a credential at the view of the moment.
	Gate func(*trust.Credential) func() error
	// Rung gets the rings for the machine's own depot.
	Rung func(wire.Message)
	// Doors returns the quiet links that depots' doors keep to the machine.
	Doors func() []node.Link
	// CatchesUp asks for the entry that a slot has at a height, and reports whether it may come soon.
	CatchesUp func(slot uint32, height uint64) bool
	// Ports, if set, turns the ports that the head names into those to listen on. No call is carried unless the head names some.
	Ports func(named []uint16) []uint16
}

// An Exchange carries no call until a head names its machine.
type Exchange struct {
	env   node.Env
	cfg   Config
	queue circuit.Queue

	// ports is empty unless the machine is a relay. Trouble is why some of them are not open.
	ports   []uint16
	trouble error
	reopen  node.Timer
	// listening is the same as ports, unless the machine has lost the head that made it a relay.
	listening []uint16

	made                  uint64
	lines                 map[uint64]*line   // by number
	ringing               map[uint64]*line   // by ticket
	circuits              int                // the pairs of joined lines
	callers               map[uint32]*caller // by slot
	unjudged              map[netip.Addr]int
	strays, repeats       *rate.Limiter
	doors                 doorIndex
	mobile                map[uint32]node.Link // by slot; these are nobody else's way in
	totals                lane.Totals
	calls, callsOverLimit uint64
	opened                uint64

	// These are for calls in datagrams, and are unset until the machine is a relay.
	party        *greeting.Party
	opener       *greeting.Opener
	intake       intake
	requests     requests
	held         []*heldRequest
	depots       map[roster.Depot]depotRecord
	bridges      map[uint64]*bridge // by ticket
	bridgeByTag  map[lane.Tag]*bridge
	bridgeByCall map[callKey]*bridge // the latest for each
	// unanswered has those that are not joined, by the tags of their tickets.
	unanswered    map[lane.Tag]*bridge
	bridgesBySlot map[uint32]map[*bridge]bool
}

// A caller is one machine's allowance. It is kept, so that hanging up does not renew it.
type caller struct {
	calls    *rate.Limiter
	circuits int
	meter    *lane.Meter
}

// New returns an Exchange. The machine must call Rejudge and Review after each head and each denial.
func New(env node.Env, cfg Config) *Exchange {
	return &Exchange{env: env, cfg: cfg, lines: map[uint64]*line{}, ringing: map[uint64]*line{},
		callers: map[uint32]*caller{}, depots: map[roster.Depot]depotRecord{}, unjudged: map[netip.Addr]int{}, strays: rate.NewLimiter(strayRate, strayBurst),
		repeats: rate.NewLimiter(wideRate, wideBurst), intake: intake{size: 1}, doors: doorIndex{owed: map[node.Link]time.Duration{}}, mobile: map[uint32]node.Link{}}
}

// Status describes a relay's work.
type Status struct {
	Relaying bool
	Circuits int
	// These count since the start. The bytes are those of datagrams.
	Calls, CallsOverLimit, Bytes, BytesOverLimit uint64
	// Opened counts the requests that have cost a key exchange.
	Opened uint64
	// Trouble is why a port is not open.
	Trouble error
}

// Status returns the relay's state.
func (x *Exchange) Status() Status {
	return Status{Relaying: len(x.ports) > 0, Circuits: x.circuits + len(x.bridgeByTag)/2, Trouble: x.trouble, Opened: x.opened,
		Calls: x.calls, CallsOverLimit: x.callsOverLimit, Bytes: x.totals.Passed.Load(), BytesOverLimit: x.totals.OverLimit.Load()}
}

// Review starts or stops relaying, ends the circuits of machines that the gate now refuses, and lets waiting calls go on.
func (x *Exchange) Review() {
	if ports := x.namedPorts(); !slices.Equal(ports, x.ports) {
		x.closeAll()
		x.ports = ports
		x.party = &greeting.Party{Network: x.cfg.Feed.Sight().Network, Identity: x.cfg.Identity, Entropy: x.env.Entropy()}
		x.opener, x.bridges, x.bridgeByTag = x.party.Opener(), map[uint64]*bridge{}, map[lane.Tag]*bridge{}
		x.bridgeByCall, x.unanswered, x.bridgesBySlot = map[callKey]*bridge{}, map[lane.Tag]*bridge{}, map[uint32]map[*bridge]bool{}
	}
	x.listen()
	x.reviewHeld()
	var due []*line
	for _, l := range x.lines {
		if l.state == unjudged || l.gate() != nil {
			due = append(due, l)
		}
	}
	slices.SortFunc(due, func(a, b *line) int { return int(a.number) - int(b.number) })
	for _, l := range due {
		if l.state == unjudged {
			l.judge()
		} else {
			l.decline(wire.NotServed)
		}
	}
}

// CarryOver keeps the circuits of the machines that a new head has vouched for again. It comes before that head's Review.
func (x *Exchange) CarryOver(revouched []trust.Credential) {
	if len(revouched) == 0 {
		return
	}
	carry := func(old *trust.Credential, gate func() error) func() error {
		if gate() == nil {
			return gate
		}
		for i := range revouched {
			if k := &revouched[i]; k.Slot == old.Slot && k.Target() == old.Target() && k.NodeKey == old.NodeKey && k.Revised() > old.Revised() {
				*old, gate = *k, x.cfg.Gate(old)
			}
		}
		return gate
	}
	for _, l := range x.lines {
		l.gate = carry(&l.call.Credential, l.gate)
	}
	for _, b := range x.bridges {
		for i, end := range b.ends {
			if end.gate != nil {
				b.ends[i].gate = carry(end.credential, end.gate)
			}
		}
	}
}

func (x *Exchange) namedPorts() (ports []uint16) {
	own := x.cfg.Own()
	if own == nil {
		return nil
	}
	if relay, _ := circuit.Named(x.cfg.Feed.Sight(), own.Slot); relay.Machine == own.Target() {
		for _, address := range relay.Addresses {
			if !slices.Contains(ports, address.Port()) {
				ports = append(ports, address.Port())
			}
		}
	}
	return ports
}

func (x *Exchange) closeAll() {
	for _, b := range x.bridges {
		b.close()
	}
	for _, number := range slices.Sorted(maps.Keys(x.lines)) {
		if l := x.lines[number]; l != nil {
			l.decline(wire.NotRelaying)
		}
	}
}

func (x *Exchange) listen() {
	ports := x.ports
	if x.cfg.Ports != nil && x.cfg.Own() != nil {
		ports = x.cfg.Ports(ports)
	}
	if !slices.Equal(ports, x.listening) {
		x.listening = ports
		x.open()
	}
}

func (x *Exchange) open() {
	if x.reopen != nil {
		x.reopen.Stop()
	}
	if x.cfg.Forwarder == nil {
		return
	}
	known := x.trouble != nil
	x.trouble = x.cfg.Forwarder.Open(x.listening, x.events())
	if x.trouble == nil {
		return
	}
	if !known {
		x.env.Log().Warn("cannot open a port for relaying; retrying", "error", x.trouble)
	}
	x.reopen = x.env.After(reopenAfter, x.open)
}

// clock is the uptime as a limiter wants it.
func (x *Exchange) clock() time.Time { return time.Time{}.Add(time.Hour + x.env.Uptime()) }

// allow takes one call from the allowance of the machine in a slot, if any is left.
func (x *Exchange) allow(slot uint32) bool {
	c := x.callerIn(slot)
	if c.circuits >= maxCircuits || !c.calls.AllowN(x.clock(), 1) {
		x.callsOverLimit++
		return false
	}
	x.calls++
	return true
}

func (x *Exchange) callerIn(slot uint32) *caller {
	if x.callers[slot] == nil {
		x.callers[slot] = &caller{calls: rate.NewLimiter(callRate, callBurst), meter: lane.NewMeter(&x.totals, x.cfg.Limit)}
	}
	return x.callers[slot]
}
