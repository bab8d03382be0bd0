package agent

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

const (
	// wantLimit is how long a want lasts. The tunnel holds packets as long, and
	// asks again if more come.
	wantLimit = 5 * time.Second
	// redialDelay is the first pause before a peer is dialled again. It doubles.
	redialDelay = 300 * time.Millisecond
	// searchAfter is how long dials may go unanswered before the peer's keepers are asked where
	// it is. It is well above a handshake across a WAN: asking costs six more, three in its depot.
	searchAfter = 1500 * time.Millisecond
	// recontactRest is the least time between contacts with a live peer.
	recontactRest = time.Second
	maxWants      = 1024
)

var (
	// ErrUnknownName reports a name that the coordinator does not list.
	ErrUnknownName = errors.New("the coordinator knows no machine of that name")
	// ErrOwnAddress reports an attempt to reach the machine itself.
	ErrOwnAddress = errors.New("that is this machine's own address")
)

// A want is the attempt to make the machine in one slot a peer. It dials every
// address that the machine may be at, and ends with the first contact that works.
type want struct {
	agent    *Agent
	slot     uint32
	began    time.Duration
	contacts map[netip.AddrPort]*contact
	// missed is set once a dial has come to nothing.
	dialled, missed, searched bool
	// vacant says that the roster lacked the machine at the last dial, and guessed that its page had not come.
	vacant, guessed bool

	pause   time.Duration
	timer   node.Timer
	problem error
	// met says that it is over because the machine became a peer.
	over, met bool
	waiters   []func(Peer, error)
}

// ErrUnreachable means that no link to a peer could be made.
var ErrUnreachable = errors.New("cannot reach")

// Reach makes the machine at a mesh address a peer, or says within a few
// seconds why it cannot be one.
func (a *Agent) Reach(address netip.Addr, done func(Peer, error)) {
	slot, ok := trust.SlotOf(address)
	if !ok {
		done(Peer{}, fmt.Errorf("%s is not a mesh address", address))
	} else if peer, live := a.PeerAt(address); live && a.denied() == nil {
		done(peer, nil)
	} else if w, err := a.wantSlot(slot); err != nil {
		done(Peer{}, err)
	} else {
		w.waiters = append(w.waiters, done)
	}
}

// PeerAt returns the live peer that has a mesh address.
func (a *Agent) PeerAt(address netip.Addr) (Peer, bool) {
	slot, ok := trust.SlotOf(address)
	if p := a.peers.at(slot); ok && p != nil {
		return p.Peer, true
	}
	return Peer{}, false
}

// redial soon contacts machines that were peers until now.
func (a *Agent) redial(slots []uint32) {
	for _, slot := range slots {
		a.env.Post(func() { _, _ = a.wantSlot(slot) })
	}
}

// needed contacts a machine that the tunnel lacks, or a live peer that has gone
// silent and may have restarted or moved.
func (a *Agent) needed(slot uint32) {
	if p := a.peers.at(slot); p == nil || a.env.Uptime()-p.contacted >= recontactRest {
		_, _ = a.wantSlot(slot) // the tunnel asks again
	}
}

func (a *Agent) wantSlot(slot uint32) (*want, error) {
	switch err := a.ready(); {
	case err != nil && (a.self.credential == nil || !errors.Is(err, ErrNotReady)):
		return nil, err
	case slot == a.self.credential.Slot:
		return nil, ErrOwnAddress
	}
	if i := slices.IndexFunc(a.wants, func(w *want) bool { return w.slot == slot }); i >= 0 {
		return a.wants[i], nil
	}
	if len(a.wants) >= maxWants {
		return nil, errCrowded
	}
	w := &want{agent: a, slot: slot, began: a.env.Uptime(), contacts: map[netip.AddrPort]*contact{}, pause: redialDelay}
	a.wants = append(a.wants, w)
	w.timer = a.env.After(w.pause, w.retry)
	w.dial()
	return w, nil
}

// advance dials a machine that the head has only now come to hold, or to show.
func (w *want) advance() {
	if (!w.dialled || w.guessed && w.agent.head.Known.Knows(w.slot)) && !w.over {
		w.dial()
	}
}

func (w *want) dial() {
	a := w.agent
	entry, proved := a.head.Entry(w.slot), a.head.Known.Knows(w.slot)
	if !entry.Occupied() {
		if w.problem = trust.ErrNoSuchMachine; !proved {
			w.problem = errUnproved
		}
		a.noteWaiting()
		if a.relay != nil {
			a.relay.Hurry()
		}
	} else if w.vacant {
		w.problem = nil
	}
	if w.vacant, w.guessed = !entry.Occupied(), !proved; w.guessed {
		a.noteWaiting()
		a.feed.Seek()
	}
	known := a.places.of(&a.view, w.slot)
	addresses := []netip.AddrPort{known.worked, entry.Address}
	if known.hint != nil {
		addresses = append(addresses, known.hint.Address)
	}
	for _, address := range addresses {
		if address.IsValid() && w.contacts[address] == nil {
			c := a.newContact(w)
			w.dialled, w.contacts[address] = true, c
			c.link = a.env.Dial(address.String(), trust.PublicKey{}, c)
		}
	}
}

func (w *want) retry() {
	a := w.agent
	left := wantLimit - (a.env.Uptime() - w.began)
	if left <= 0 {
		w.end(w.cause())
		return
	}
	w.pause = min(2*w.pause, time.Second)
	w.timer = a.env.After(min(w.pause, left), w.retry)
	if !w.answered() && (w.missed || a.env.Uptime()-w.began >= searchAfter) {
		w.search()
	}
	if !w.answered() && a.mayBeFarBehind() {
		a.doubt() // the roster may be too old to say where the machine is, and may list others that know
	}
	w.dial()
}

// mayBeFarBehind reports whether the machine has had no head since it started, and has no source or is itself newer than its roster.
func (a *Agent) mayBeFarBehind() bool {
	return a.State().Height() == a.firstHeight && (a.relay.Source() == nil || !a.self.inRoster)
}

// answered reports whether some address has a machine at it.
func (w *want) answered() bool {
	for _, c := range w.contacts {
		if c.open || c.link.Silence()+time.Millisecond < w.agent.env.Uptime()-c.began { // a slow handshake is no reason for more

			return true
		}
	}
	return false
}

func (w *want) cause() error {
	if err := w.agent.ready(); err != nil {
		return err
	}
	if w.problem != nil {
		return w.problem
	}
	return fmt.Errorf("%w %s: no answer", ErrUnreachable, w.agent.head.Entry(w.slot).Address)
}

// soleContact reports whether c's outcome decides the want.
func (w *want) soleContact(c *contact) bool { return len(w.contacts) == 1 && c.open }

func (w *want) lost(c *contact, cause error) {
	for address, other := range w.contacts {
		if other != c {
			continue
		}
		delete(w.contacts, address)
		w.missed = true
		if c.objection == nil && c.turnedAway == nil {
			w.problem = fmt.Errorf("%w %s: %w", ErrUnreachable, address, cause)
		}
	}
}

// reached ends the want for a new peer, whichever side dialled.
func (a *Agent) reached(peer Peer) {
	if i := slices.IndexFunc(a.wants, func(w *want) bool { return w.slot == peer.Credential.Slot }); i >= 0 {
		a.wants[i].finish(peer, nil)
	}
}

// end gives up. Whoever answered may have been a stranger at the machine's old
// address, so the keepers are asked for the sake of the next want.
func (w *want) end(cause error) {
	slow := w.answered() && w.problem == nil
	if w.finish(Peer{}, cause); !slow {
		w.search()
	}
}

func (w *want) finish(peer Peer, err error) {
	if w.over {
		return
	}
	w.over, w.met = true, err == nil
	w.timer.Stop()
	w.agent.wants = slices.DeleteFunc(w.agent.wants, func(other *want) bool { return other == w })
	for _, done := range w.waiters {
		done(peer, err)
	}
}
