package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// ErrUnanswered is a call's Problem until it has a better one.
var ErrUnanswered = errors.New("no replica has answered")

// A Call is a request under way.
type Call struct {
	client  *Client
	tag     uint64
	frame   wire.Frame
	accept  func(from *replica, reply wire.Reply) (done bool)
	lapped  func() (done bool) // if set, is called after each round
	urgent  bool               // goes to every replica at once
	asked   []*replica         // in this round, in order
	pause   time.Duration      // before the next round
	timer   node.Timer
	problem error

	// roundTrip is the line's, once that is sounded. hedging is set while the timer is hedge's.
	sounding  sounding
	roundTrip time.Duration
	hedging   bool

	// The request was last sent, or began to dial, at askedAt. A paced one has yet to go to turnOf, if that is set.
	paced   bool
	askedAt time.Duration
	turnOf  *replica
	// counting is set while it waits to hear of the crowd there.
	counting bool
	// quickLink, if set, follows a link that has opened for it with no delay.
	quickLink func()
}

// Ask sends the request that build makes for a tag, until accept takes a reply.
func (c *Client) Ask(build func(tag uint64) wire.Message, accept func(reply wire.Message) (done bool)) *Call {
	return c.ask(build, accept, false)
}

func (c *Client) ask(build func(tag uint64) wire.Message, accept func(reply wire.Message) (done bool), paced bool) *Call {
	call := c.newCall(build)
	call.paced, call.accept = paced, func(_ *replica, reply wire.Reply) bool { return accept(reply) }
	call.next()
	return call
}

// Hold asks nothing, and keeps the links that are open until it is cancelled.
func (c *Client) Hold() *Call {
	call := c.newCall(func(uint64) wire.Message { return &wire.Ping{} })
	call.accept = func(*replica, wire.Reply) bool { return false }
	return call
}

func (c *Client) newCall(build func(tag uint64) wire.Message) *Call {
	c.lastTag++
	call := &Call{client: c, tag: c.lastTag, frame: wire.Encode(build(c.lastTag)), problem: ErrUnanswered}
	c.calls[call.tag] = call
	return call
}

// eachCall visits the calls in the order in which they were made.
func (c *Client) eachCall(visit func(*Call)) {
	for _, tag := range slices.Sorted(maps.Keys(c.calls)) {
		if call := c.calls[tag]; call != nil {
			visit(call)
		}
	}
}

// Cancel ends the call. What was sent may still take effect. A call that is nil
// or has ended may be cancelled too.
func (call *Call) Cancel() {
	if call != nil {
		delete(call.client.calls, call.tag)
		call.after(0, nil)
	}
}

// Problem says why the call has not ended, for a caller that gives up.
func (call *Call) Problem() error { return call.problem }

func (call *Call) ended() bool { return call.client.calls[call.tag] == nil }

func (call *Call) after(d time.Duration, f func()) {
	if call.timer != nil {
		call.timer.Stop()
	}
	call.timer, call.hedging = nil, false
	if !call.ended() {
		call.timer = call.client.env.After(d, f)
	}
}

// next asks the next replica, or ends the round if there is none.
func (call *Call) next() {
	c, sent := call.client, false
	for i := range c.replicas {
		r := c.replicas[(c.preferred+i)%len(c.replicas)]
		if !slices.Contains(call.asked, r) && (r.open || !c.cfg.Standing) && (!sent || call.urgent) {
			call.send(r)
			sent = true
		}
	}
	if sent {
		return
	}
	if call.lapped != nil && call.lapped() {
		call.Cancel()
	}
	call.asked = nil
	call.backOff()
}

// backOff goes on after a random pause, which is longer each time.
func (call *Call) backOff() {
	call.pause, call.turnOf = min(max(2*call.pause, firstPause), lastPause), nil
	call.after(node.Jitter(call.client.env, call.pause/2, call.pause), call.next)
}

func (call *Call) send(r *replica) {
	r.dial()
	call.asked, call.askedAt = append(call.asked, r), call.client.env.Uptime()
	if call.counting = false; !call.paced {
		call.client.repeater.Send(r.link, call.frame)
	} else if call.turnOf = r; r.open {
		call.awaitTurn(r)
		return
	}
	call.hedge()
}

// moveOn stops waiting for r, if it was the last to be asked.
func (call *Call) moveOn(r *replica) {
	if n := len(call.asked); n > 0 && call.asked[n-1] == r && !call.ended() && !call.urgent {
		call.next()
	}
}

// linked gives a replica that has just come back the request without delay.
func (call *Call) linked(r *replica) {
	call.asked = slices.DeleteFunc(call.asked, func(asked *replica) bool { return asked == r })
	call.send(r)
}

func (call *Call) unlinked(r *replica, cause error) {
	at := slices.Index(call.asked, r)
	if at < 0 {
		return
	}
	call.problem = fmt.Errorf("replica at %s: %w", r.Address, cause)
	// Replicas share their load, so after one that is busy the next gets a pause too. The end of a round has its own.
	if last := at == len(call.asked)-1; last && errors.Is(cause, node.ErrBusy) && len(call.asked) < len(call.client.replicas) {
		call.backOff()
	} else {
		call.moveOn(r)
	}
}

func (call *Call) answered(r *replica, reply wire.Reply) {
	call.client.repeater.Answered(r.link, call.frame)
	if pushback, ok := reply.(*wire.Pushback); ok {
		// Replicas share their load, so the next is asked in its turn and no sooner.
		call.problem = fmt.Errorf("replica at %s asks to wait: %q", r.Address, pushback.Reason)
		return
	}
	c, before := call.client, call.client.preferred
	if n := len(call.asked); call.paced && n > 0 && call.asked[n-1] == r {
		r.lag = c.env.Uptime() - call.askedAt
	}
	c.preferred = max(slices.Index(c.replicas, r), 0) // for the requests that accepting leads to
	if !call.accept(r, reply) {
		c.preferred = before % len(c.replicas)
		call.problem = fmt.Errorf("replica at %s gave no usable answer", r.Address)
		call.moveOn(r)
		return
	}
	call.Cancel()
}
