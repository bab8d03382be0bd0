package client

import (
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// One rule says when a call gives up waiting for one replica and asks the next too: when that replica has
// been silent for longer than the line explains. A silent replica and a full uplink look alike, and a second
// handshake would only fill the uplink more. So the call first measures the line, by knocking at the other replicas.

// A sounding is a call's measurement of its line.
type sounding uint8

const (
	unsounded sounding = iota
	knocking
	sounded
)

// patience is how long a handshake with r may pause. A request has twice that, since it may wait for a seal.
func (call *Call) patience(r *replica) time.Duration {
	if call.sounding == knocking {
		return longestPatience
	}
	return min(leastPatience+4*max(call.roundTrip, r.lag/2), longestPatience)
}

// hedge goes on to the next replica once the last has had its time.
func (call *Call) hedge() {
	r, waited := call.asked[len(call.asked)-1], call.client.env.Uptime()-call.askedAt
	if r.link == nil {
		call.after(0, call.next)
		return
	}
	silence, patience := min(r.link.Silence(), waited), call.patience(r)
	mustSound := call.sounding == unsounded && !call.client.cfg.Standing && !call.urgent
	if mustSound && silence >= patience {
		call.sound(r)
		mustSound, patience = false, call.patience(r)
	}
	switch {
	case !r.open, r.link.Arriving():
	case call.paced && silence < waited:
		patience = longestPatience // a crowd stays with a replica that is slow and alive
	default:
		silence = waited // other messages are no answer
	}
	if r.open && !mustSound {
		patience *= 2
	}
	if wait := min(patience-silence, longestTurn-waited); wait > 0 {
		call.after(wait, call.hedge)
		call.hedging = true
	} else {
		call.after(0, call.next)
	}
}

// sound measures the line by the first other replica's host to answer, and asks r for a sign of life.
func (call *Call) sound(r *replica) {
	c, began := call.client, call.client.env.Uptime()
	call.sounding = knocking
	if r.open && call.paced {
		node.Send(r.link, &wire.Ping{})
	}
	answered := func(bool) {
		if call.sounding != knocking {
			return
		}
		call.sounding, call.roundTrip = sounded, c.env.Uptime()-began
		if call.hedging {
			call.hedge()
		}
	}
	for _, other := range c.replicas {
		if other != r || len(c.replicas) == 1 {
			c.env.Knock(other.Address, answered)
		}
	}
}
