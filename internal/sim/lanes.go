package sim

import (
	"bytes"
	"time"

	"meshlock/internal/protocol/circuit/lane"
)

// A rank is one of the lanes in which callbacks wait while a process is paused or busy. As on a host, denials go first and calls last.
type rank int

const (
	first rank = iota
	ordinary
	last
	ranks
)

// callsWait is how long other callbacks may hold up all calls. Those then get half as long.
const callsWait = 10 * time.Millisecond

type callback struct {
	f  func()
	at time.Duration
}

type lanes struct {
	held [ranks][]callback
	// arrived is when the running callback fell due. A paused process reads nothing, so it dates none before resumed.
	arrived, resumed time.Duration
	// callsOwed is the time that is due to calls.
	callsOwed time.Duration
	firstTag  []byte
}

func (p *process) Post(f func())      { p.post(ordinary, f) }
func (p *process) PostFirst(f func()) { p.post(first, f) }
func (p *process) PostLast(f func())  { p.post(last, f) }

func (p *process) post(r rank, f func()) { p.world.After(0, func() { p.callAs(r, f) }) }

func (p *process) PreferProbes(tag []byte) { p.firstTag = tag }
func (p *process) Arrived() time.Duration  { return max(p.arrived, p.resumed) - p.started }

func (p *process) rankOf(datagram []byte) rank {
	switch {
	case lane.TypeOf(datagram) == lane.Call:
		return last
	case p.firstTag != nil && bytes.HasPrefix(datagram, p.firstTag):
		return first
	}
	return ordinary
}

// call runs a callback now, or in its turn, or never if the process ended.
func (p *process) call(f func()) { p.callAs(ordinary, f) }

func (p *process) callAs(r rank, f func()) {
	switch {
	case !p.alive():
	case p.paused || p.lead() > 0 || p.nextRank() < ranks:
		p.held[r] = append(p.held[r], callback{f, p.world.now})
	default:
		p.arrived, p.callsOwed = p.world.now, 0
		p.run(f)
	}
}

// nextRank returns ranks if nothing waits.
func (p *process) nextRank() (r rank) {
	for r < ranks && len(p.held[r]) == 0 {
		r++
	}
	if r == ordinary && len(p.held[last]) > 0 && p.callsOwed > callsWait/2 {
		return last
	}
	return r
}

func (p *process) drain() {
	for r := p.nextRank(); r < ranks && p.alive() && !p.paused && p.lead() == 0; r = p.nextRank() {
		next := p.held[r][0]
		p.held[r], p.arrived = p.held[r][1:], next.at
		if p.run(next.f); r == last && len(p.held[ordinary]) > 0 {
			p.callsOwed -= p.lead()
		} else if r == last {
			p.callsOwed = 0
		} else if len(p.held[last]) > 0 {
			p.callsOwed += p.lead() / 2
		}
	}
}
