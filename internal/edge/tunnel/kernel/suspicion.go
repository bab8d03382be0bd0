package kernel

import "net/netip"

// A call is a peer's try to open a connection, or to answer one.
type call struct {
	from     netip.AddrPort
	sequence uint32
}

// knocks counts the segments of calls, and the calls. TCP repeats one that is dropped for minutes.
type knocks struct {
	segments, calls uint64
	last            call
}

func (k *knocks) note(c call) {
	if k.segments++; c != k.last {
		k.calls, k.last = k.calls+1, c
	}
}

// A tally is what has knocked so far, and what the firewall has let by, if that is known.
type tally struct {
	knocks
	passed uint64
	known  bool
}

func (h *handovers) tally(passes *passCounter) (t tally) {
	h.mu.Lock()
	t.knocks = h.knocks
	h.mu.Unlock()
	t.passed, t.known = passes.read()
	return t
}

// A suspicion decides from the tallies after each failed test whether the host is deaf.
type suspicion struct {
	// last is that of the last test, and open that of the last by which something may have got in.
	last, open tally
	// rounds is the tests in a row since then before which peers had knocked.
	rounds int
}

func suspect(t tally) suspicion { return suspicion{last: t, open: t} }

// nothingGetsIn goes by growth, since a firewall can change. Any host may turn a caller away, so one call proves nothing, and neither do old ones.
func (s *suspicion) nothingGetsIn(t tally) bool {
	switch {
	case !t.known || t.passed != s.last.passed:
		*s = suspect(t)
	case t.segments == s.last.segments:
		s.rounds = 0
	default:
		s.rounds++
	}
	s.last = t
	return s.rounds >= 2 && t.calls-s.open.calls >= 2
}
