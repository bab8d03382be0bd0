package circuit

import (
	"net/netip"
	"slices"

	"meshlock/internal/protocol/circuit/lane"
)

// This file has a circuit carry a peer's traffic. Only agents of 0.9.1 and 0.10.0 make peers on circuits.

// maxPaths is how many circuits a peer keeps. When calls cross, each end may send on another one.
const maxPaths = 2

// Shun puts last the relay through which a peer has gone silent.
func (s *Ends) Shun(slot uint32) {
	if e := s.current(slot); e != nil {
		s.ShunRelay(e.relay.Machine.Slot)
	}
}

func (s *Ends) current(slot uint32) *end {
	if ends := s.paths[slot]; len(ends) > 0 {
		return ends[len(ends)-1]
	}
	return nil
}

// Via returns the path to the peer in a slot, if it is relayed.
func (s *Ends) Via(slot uint32) (via Via, relayed bool) {
	e := s.current(slot)
	if e == nil {
		return Via{}, false
	}
	return Via{Relay: e.relay.Machine, Name: e.name, Address: e.address}, true
}

// Use makes a circuit the path to a peer that has passed the gate on it. Local is that of the nested link.
func (s *Ends) Use(slot uint32, local netip.AddrPort) error {
	e := s.byLocal[local]
	if e == nil || e.state != joined || e.used && e.peer != slot {
		return errEnded
	}
	if e.used {
		return nil
	}
	e.used, e.peer = true, slot
	s.setPaths(slot, append(s.paths[slot], e))
	return nil
}

// Release gives up a peer's circuits.
func (s *Ends) Release(slot uint32) {
	if len(s.paths[slot]) > 0 {
		s.setPaths(slot, nil)
	}
}

// setPaths keeps the newest of a peer's ends, lets its others go, and tells the tunnel.
func (s *Ends) setPaths(slot uint32, ends []*end) {
	old := s.paths[slot]
	ends = ends[max(0, len(ends)-maxPaths):]
	s.paths[slot] = ends
	if len(ends) == 0 {
		delete(s.paths, slot)
	}
	paths := make([]lane.Path, len(ends))
	for i, e := range ends {
		paths[i] = e.path()
	}
	s.cfg.Tunnel.SetPaths(lane.StandIn(uint64(slot)), paths)
	for _, e := range old {
		if !slices.Contains(ends, e) {
			e.used = false
			e.closeIfUnneeded()
		}
	}
}

func (e *end) path() lane.Path {
	s := e.ends
	return lane.Path{Carry: func(datagrams [][]byte) {
		s.queue.Post(s.Env, datagrams, func(copies [][]byte) {
			if e.used {
				Carry(e.link, Carriable(copies))
			}
		})
	}}
}
