package tunnel

import (
	"slices"
	"sync"

	"github.com/tailscale/wireguard-go/conn"
	"github.com/tailscale/wireguard-go/device"

	"meshlock/internal/protocol/circuit/lane"
)

// The agent makes contacts on WireGuard's socket, so that they open the same holes in NATs that the traffic will use.
// This file passes their datagrams in and out. It opens none of them.

const (
	// maxContactsIn bounds the datagrams that wait for the agent, and maxContactsOut those that wait for the socket.
	maxContactsIn, maxContactsOut = 1024, 4096
)

// An intake holds what the agent has been handed and has not yet dealt with.
type intake struct {
	tell func(from lane.Origin, datagram []byte, done func())

	mu     sync.Mutex
	queued int
	// confirming has the ways on which a Confirm has come. WireGuard's initiation comes right behind, and
	// waits here until the agent has run its gate. WireGuard would drop it, and the resend would cost a round trip.
	confirming map[way][]byte
}

// Listen opens WireGuard's socket for a few seconds, or for as long as there are peers.
func (t *Tunnel) Listen() { t.listen() }

func (t *Tunnel) listen() *pathBind {
	t.control.Lock()
	defer t.control.Unlock()
	if t.closed {
		return nil
	}
	if err := t.startEngine(); err != nil {
		t.config.Log.Warn("cannot set up WireGuard", "error", err)
	} else if t.isUnused() {
		t.stopEngineSoon()
	}
	return t.runningBind()
}

// SendDatagram sends a datagram from WireGuard's socket, and listens for an answer. It keeps the datagram, and does not
// wait for the network. Datagrams leave in order, and before the first handshake of any peer that is added later.
func (t *Tunnel) SendDatagram(to lane.Origin, datagram []byte) {
	t.sendSoon(t.listen(), to, datagram)
}

func (t *Tunnel) sendSoon(b *pathBind, to lane.Origin, datagram []byte) {
	if b == nil || t.unsent.Load() >= maxContactsOut {
		return
	}
	t.unsent.Add(1)
	t.sends.add(func() {
		_ = b.transport.send([][]byte{datagram}, &endpoint{to: to.From, source: to.At}, nil) // as if it were lost
		t.unsent.Add(-1)
	})
}

// afterDatagrams calls f once all that SendDatagram was given has left.
func (t *Tunnel) afterDatagrams(f func()) {
	if t.unsent.Load() == 0 {
		f()
	} else {
		t.sends.add(f)
	}
}

// takeContact reports whether a datagram that is not WireGuard's traffic belongs to a contact, and deals with it if so.
func (t *Tunnel) takeContact(datagram []byte, from conn.Endpoint) bool {
	in, kind := t.intake.Load(), lane.TypeOf(datagram)
	if in == nil || in.tell == nil {
		return kind != 0
	}
	by := way{addressOf(from), lane.TagOf(datagram)}
	if kind == 0 {
		return len(datagram) == device.MessageInitiationSize && datagram[0] == device.MessageInitiationType && in.hold(by, datagram)
	}
	if in.enter(by, kind) {
		in.tell(lane.Origin{From: by.address, At: from.SrcIP()}, slices.Clone(datagram), func() {
			if held := in.leave(by, kind); held != nil {
				t.resumeInitiation(held, from)
			}
		})
	}
	return true
}

func (in *intake) enter(by way, kind lane.Type) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.queued >= maxContactsIn {
		return false
	}
	in.queued++
	if _, known := in.confirming[by]; kind == lane.Confirm && !known {
		if in.confirming == nil {
			in.confirming = map[way][]byte{}
		}
		in.confirming[by] = nil
	}
	return true
}

func (in *intake) hold(by way, initiation []byte) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	_, confirming := in.confirming[by]
	if confirming {
		in.confirming[by] = slices.Clone(initiation)
	}
	return confirming
}

func (in *intake) leave(by way, kind lane.Type) (held []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.queued--
	if kind == lane.Confirm {
		held = in.confirming[by]
		delete(in.confirming, by)
	}
	return held
}

// resumeInitiation treats an initiation that was held as if it had only now come.
func (t *Tunnel) resumeInitiation(initiation []byte, from conn.Endpoint) {
	size, from := t.paths.identify(initiation, from)
	if size > 0 && !t.keepEarly(from, initiation) && !t.takeInitiation(from, initiation) {
		t.Deliver(addressOf(from), [][]byte{initiation})
	}
}
