package circuit

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// evenAfter is how long a call waits before the machine offers the relay its head, which the relay may need to judge it.
	evenAfter = 500 * time.Millisecond
	// slowDial is the time after which a dial that was given up counts against the relay.
	slowDial = time.Second
	// joinWithin is how long an end waits to be joined.
	joinWithin = 10 * time.Second
)

var errNotJoined = errors.New("the relay did not join the call")

// An end only moves forward through these states.
type state uint8

const (
	// dialling has links to one or more of the relay's addresses, and none is open.
	dialling state = iota
	// waiting has sent its Call.
	waiting
	joined
	closed
)

// An end is this machine's half of a circuit. It is in Ends.byLocal until it is closed.
type end struct {
	ends   *Ends
	relay  trust.Relay
	record *record
	call   wire.Call
	local  netip.AddrPort
	state  state
	began  time.Duration

	dial *Dial
	// link and address are set from waiting on, and name from joined on.
	link    node.Link
	address netip.AddrPort
	name    string
	// step leads to evening out, and limit to giving up.
	step, limit node.Timer

	// inlet is set while the nested link is open. Early holds what that link sent before the other end came.
	inlet node.Inlet
	early []*wire.Spliced

	// used says that the end is one of the paths to the slot peer.
	used bool
	peer uint32
}

func (s *Ends) newEnd(relay trust.Relay, call wire.Call) *end {
	s.made++
	e := &end{ends: s, relay: relay, record: s.recordOf(relay.Machine.Slot), call: call, began: s.Uptime(), local: lane.StandIn(s.made)}
	s.byLocal[e.local] = e
	e.limit = s.After(joinWithin, func() { e.close(errNotJoined) })
	return e
}

func stop(timer node.Timer) {
	if timer != nil {
		timer.Stop()
	}
}

// nest begins the link to the other end. Without a handler it is an accepted one.
func (e *end) nest(peer trust.PublicKey, h node.Handler) (link node.Link) {
	nesting := node.Nesting{Local: e.local, Remote: e.address, Send: e.splice}
	if addresses := e.ends.addressesOf(e.relay); !e.address.IsValid() && len(addresses) > 0 {
		nesting.Remote = addresses[0]
	}
	link, e.inlet = e.ends.Nest(nesting, peer, h)
	return link
}

func (e *end) splice(piece *wire.Spliced) {
	if e.state == joined {
		node.Send(e.link, piece)
	} else if e.state != closed {
		e.early = append(e.early, piece)
	}
	if piece.End {
		e.inlet = nil
		e.closeIfUnneeded()
	}
}

// Opened implements node.Handler.
func (*end) Opened(node.Link) {}

// Reached implements RelayHandler.
func (e *end) Reached(link node.Link, address netip.AddrPort) {
	e.link, e.address, e.state = link, address, waiting
	own := e.ends.cfg.Own()
	if own == nil {
		e.close(errNotJoined)
		return
	}
	e.call.Credential = *own
	node.Send(link, &e.call)
	e.step = e.ends.After(evenAfter, func() { e.ends.cfg.Feed().Attach(link, feed.Quick) })
}

// Received implements node.Handler.
func (e *end) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Joined:
		if e.state == waiting {
			e.join(m)
		}
	case *wire.Declined:
		e.close(m)
	case *wire.Spliced:
		if e.state == joined && e.inlet != nil {
			e.inlet.Take(m)
		}
	case *wire.Carried:
		if e.used {
			e.ends.cfg.Tunnel.Deliver(lane.StandIn(uint64(e.peer)), Carriable(m.Datagrams))
		}
	default:
		if e.state == waiting {
			e.ends.cfg.Feed().Handle(link, message)
		}
	}
}

func (e *end) join(m *wire.Joined) {
	e.stopWaiting()
	e.state = joined
	if m.Relay.Target() == e.relay.Machine && e.ends.cfg.Head().Showing(&m.Relay) != nil {
		e.name = m.Relay.Name
	}
	if e.call.Ticket != 0 {
		e.nest(trust.PublicKey{}, nil)
	}
	for _, piece := range e.early {
		node.Send(e.link, piece)
	}
	e.early = nil
}

// stopWaiting is called once, when the end is joined or is closed before that.
func (e *end) stopWaiting() {
	stop(e.step)
	stop(e.limit)
	if e.link != nil {
		e.ends.cfg.Feed().Detach(e.link)
	}
	e.record.answering = slices.DeleteFunc(e.record.answering, func(ticket uint64) bool { return ticket == e.call.Ticket })
}

// Closed implements node.Handler.
func (e *end) Closed(_ node.Link, cause error) { e.close(cause) }

func (e *end) closeIfUnneeded() {
	if e.inlet == nil && !e.used {
		e.close(errEnded)
	}
}

func (e *end) close(cause error) {
	s, was := e.ends, e.state
	if was == closed {
		return
	}
	e.state = closed
	delete(s.byLocal, e.local)
	if was != joined {
		e.stopWaiting()
	}
	if was == dialling && (!errors.Is(cause, errEnded) || s.Uptime()-e.began >= slowDial) {
		e.record.shunnedUntil = s.Uptime() + shunFor
	}
	e.dial.Cancel()
	if e.link != nil {
		e.link.Close()
	}
	cause = fmt.Errorf("through a relay: %w", cause)
	if e.inlet != nil {
		e.inlet.Cut(cause)
	}
	if e.used {
		s.setPaths(e.peer, slices.DeleteFunc(slices.Clone(s.paths[e.peer]), func(other *end) bool { return other == e }))
		if s.current(e.peer) == nil {
			s.cfg.Lost(e.peer, cause)
		}
	}
}
