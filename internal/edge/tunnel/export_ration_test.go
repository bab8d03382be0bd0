package tunnel

import "net/netip"

// A Sender has a peer's ration of a running Tunnel's socket.
type Sender struct {
	ration
	bind transport
}

func (t *Tunnel) NewSender() *Sender { return &Sender{bind: t.engine.bind} }

func (s *Sender) Send(datagrams [][]byte, to netip.AddrPort) error {
	return s.bind.send(datagrams, &endpoint{to: to}, &s.ration)
}

func (s *Sender) SetOverdue() { s.overdue.Store(true) }

func (t *Tunnel) Fullness() float64 { return fullness(t.engine.bind.opened()) }
