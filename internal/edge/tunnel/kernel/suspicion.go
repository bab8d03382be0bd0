package kernel

import (
	"maps"
	"net/netip"
)

// A call is a peer's try to open a connection, or to answer one.
type call struct {
	from     netip.AddrPort
	sequence uint32
}

// Peers is a set of mesh addresses.
type Peers map[netip.Addr]bool

// knocks counts the calls. TCP repeats one that is dropped for minutes.
type knocks struct {
	calls uint64
	last  call
	// callers have made or repeated one since the last tally. It is nil unless passes are counted.
	callers Peers
}

func (k *knocks) note(c call) {
	if c != k.last {
		k.calls, k.last = k.calls+1, c
	}
	if k.callers != nil {
		k.callers[c.from.Addr()] = true
	}
}

// take returns them as they stand, and begins a new round.
func (k *knocks) take(counting bool) (taken knocks) {
	if taken, k.callers = *k, nil; counting {
		k.callers = Peers{}
	}
	return taken
}

// A tally is what has knocked so far, and what the firewall has let by, if that is known.
type tally struct {
	knocks
	passed uint64
	known  bool
}

func (h *handovers) tally(passes *passCounter) (t tally) {
	h.mu.Lock()
	t.knocks = h.knocks.take(passes != nil)
	h.mu.Unlock()
	t.passed, t.known = passes.read()
	return t
}

// A suspicion finds from the tallies after each test whom the firewall turns away.
type suspicion struct {
	// open is that of the last test by which something may have got in.
	open tally
	// dropped are the callers of the last round, unless that was the one.
	dropped Peers
}

// turnedAway returns the peers that have knocked in both of the last two rounds, if nothing got in during those.
// A firewall can change, and any host may turn a caller away, so one call proves nothing, and neither do old ones.
func (s *suspicion) turnedAway(t tally) Peers {
	if !t.known || t.passed != s.open.passed {
		*s = suspicion{open: t}
		return nil
	}
	both := s.dropped
	maps.DeleteFunc(both, func(peer netip.Addr, _ bool) bool { return !t.callers[peer] })
	if s.dropped = t.callers; t.calls-s.open.calls < 2 {
		return nil
	}
	return both
}
