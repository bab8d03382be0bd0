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

// silence is the time for which r has shown no progress with the call. Other messages
// are none, except that a crowd stays with a replica that is slow and alive.
func (call *Call) silence(r *replica) time.Duration {
	waited := call.client.env.Uptime() - call.askedAt
	if !r.open || r.link.Arriving() || call.paced {
		return min(r.link.Silence(), waited)
	}
	return waited
}

// hedge goes on to the next replica once the last has had its time.
func (call *Call) hedge() {
	c, r := call.client, call.asked[len(call.asked)-1]
	if r.link == nil {
		call.after(0, call.next)
		return
	}
	silence, patience := call.silence(r), call.patience(r)
	if silence >= patience {
		call.sound(r)
		patience = call.patience(r)
		if r.open {
			patience *= 2
		}
	}
	if wait := min(patience-silence, call.askedAt+longestTurn-c.env.Uptime()); wait > 0 {
		call.after(wait, call.hedge)
		call.hedging = true
	} else {
		call.after(0, call.next)
	}
}

// sound asks r for a sign of life, and measures the line once, by the first other replica's host to answer.
// A call that has a link to each replica already would save the line nothing by that.
func (call *Call) sound(r *replica) {
	c, began := call.client, call.client.env.Uptime()
	if call.paced && r.open && !r.pinged && !c.crowded {
		r.pinged = true
		node.Send(r.link, &wire.Ping{})
	}
	if call.sounding != unsounded || c.cfg.Standing || call.urgent {
		return
	}
	call.sounding = knocking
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
