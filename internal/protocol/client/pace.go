package client

import (
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// AskPaced is Ask for a request that may be one of a crowd. Its members do not know each other, but all
// stand in the uplink's queue. So each stays with a replica that is slow and alive, and after a slow step in a crowd waits its turn.
func (c *Client) AskPaced(build func(tag uint64) wire.Message, accept func(reply wire.Message) (done bool)) *Call {
	return c.ask(build, accept, true)
}

// Crowded reports whether a paced request has had to wait its turn since the links were last idle.
func (c *Client) Crowded() bool { return c.crowded }

// opened gives a paced request to the first replica that it has dialled and that is ready, and drops the other dials.
func (call *Call) opened(r *replica) {
	if call.turnOf == nil || call.turnOf.open && call.turnOf != r {
		return
	}
	for _, other := range call.asked {
		if !other.open && len(call.client.calls) == 1 {
			other.close(errIdle)
		}
	}
	call.asked, call.turnOf = append(slices.DeleteFunc(call.asked, func(other *replica) bool { return other == r }), r), r
	call.awaitTurn(r)
	if call.quickLink != nil && r.lag <= slowLag {
		call.client.env.Post(call.quickLink)
	}
}

// awaitTurn sends a paced request on a link that is open.
func (call *Call) awaitTurn(r *replica) {
	if call.counting = true; r.lag <= slowLag {
		call.takeTurn(r, 0)
		return
	}
	node.Send(r.link, &wire.Crowd{})
	call.after(2*longestPatience, func() { call.takeTurn(r, uint32(laterSpread/turnEach)) }) // silence speaks of a crowd too
}

func (call *Call) takeTurn(r *replica, crowd uint32) {
	if !call.counting || call.turnOf != r {
		return
	}
	c, link, spread := call.client, r.link, firstSpread
	send := func() {
		call.askedAt, call.turnOf = c.env.Uptime(), nil
		link.Send(call.frame)
		call.hedge()
	}
	if call.counting = false; crowd <= fewJoins {
		send()
		return
	}
	if c.crowded {
		spread = laterSpread
	}
	c.crowded = true
	call.after(node.Jitter(c.env, 0, min(time.Duration(crowd-fewJoins)*turnEach, spread)), send)
}
