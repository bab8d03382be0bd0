// Package client talks to a coordinator's replicas from inside a reactor.
//
// No replica is trusted, or even expected to answer. A request goes to one
// replica, soon after to the next, and round again with growing pauses, until
// its caller accepts an answer or cancels it. Every request is safe to repeat.
package client

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

var (
	errSilent  = errors.New("the replica is silent")
	errRemoved = errors.New("the replica is no longer a coordinator")
	errIdle    = errors.New("the link is no longer needed")
)

// Config describes a Client.
type Config struct {
	Coordinators []trust.Coordinator
	// State returns the owner's head, against which receipts are verified.
	// Only Submit needs it and the Verifier.
	State    func() *trust.State
	Verifier *trust.Verifier
	// Newest, if set, takes State's place for receipts. A machine may know of later epochs than its whole head does.
	Newest func() *trust.Sight
	// Standing keeps a link to every replica, as a signer must. Otherwise links
	// are dialled for requests and closed after them.
	Standing bool
	// Handler, if set, hears of each link that opens, of its end whatever the
	// cause, and of every message that does not answer a request.
	Handler node.Handler
}

// A Client holds links to replicas and the requests under way on them.
type Client struct {
	env       node.Env
	cfg       Config
	replicas  []*replica
	preferred int // the replica that last gave a good answer, or took a dial
	calls     map[uint64]*Call
	lastTag   uint64
	repeater  *node.Repeater
	upkeeping bool
	crowded   bool
}

// A replica is one coordinator address. It handles its own link's events.
type replica struct {
	trust.Coordinator
	client *Client
	link   node.Link // nil while there is none
	open   bool
	// silent is the time since it was heard, counted in upkeeps so that a pause of this node adds none.
	silent time.Duration
	// lag is how long the link took to open, from dialledAt, or then to answer a paced request.
	lag, dialledAt time.Duration
	pinged         bool
	redial         time.Duration
	proof          *proof // what its next receipts refer to
}

// New returns a client. One that is not standing costs nothing until it is used.
func New(env node.Env, cfg Config) *Client {
	c := &Client{env: env, cfg: cfg, calls: map[uint64]*Call{}, repeater: node.NewRepeater(env)}
	c.SetCoordinators(cfg.Coordinators)
	return c
}

// SetCoordinators changes the replicas. Links to those that remain are kept.
func (c *Client) SetCoordinators(coordinators []trust.Coordinator) {
	if slices.EqualFunc(c.replicas, coordinators, func(r *replica, to trust.Coordinator) bool { return r.Coordinator == to }) {
		return
	}
	old := c.replicas
	c.replicas = nil
	for _, coordinator := range coordinators {
		r := &replica{Coordinator: coordinator, client: c}
		if i := slices.IndexFunc(old, func(o *replica) bool { return o != nil && o.Coordinator == coordinator }); i >= 0 {
			r, old[i] = old[i], nil
		}
		c.replicas = append(c.replicas, r)
	}
	c.preferred = c.env.Rand().IntN(max(len(c.replicas), 1))
	for _, r := range old {
		if r != nil {
			r.close(errRemoved)
		}
	}
	if c.cfg.Standing {
		for _, r := range c.replicas {
			r.dial()
		}
	}
}

// PreferAnother starts later requests at the next replica. It is for a caller
// that has come to doubt the last answer.
func (c *Client) PreferAnother() { c.preferred = (c.preferred + 1) % max(len(c.replicas), 1) }

// Answerer returns the link to the replica that last gave a good answer, if it is open.
func (c *Client) Answerer() node.Link {
	if len(c.replicas) == 0 || !c.replicas[c.preferred].open {
		return nil
	}
	return c.replicas[c.preferred].link
}

// Links returns the open links, in the order of the coordinators.
func (c *Client) Links() (links []node.Link) {
	for _, r := range c.replicas {
		if r.open {
			links = append(links, r.link)
		}
	}
	return links
}

func (c *Client) scheduleUpkeep() {
	if !c.upkeeping {
		c.upkeeping = true
		c.env.After(upkeepInterval, c.upkeep)
	}
}

// upkeep pings the replicas, and closes links that are silent or not needed.
func (c *Client) upkeep() {
	c.upkeeping = false
	for _, r := range c.replicas {
		if r.link == nil {
			continue
		}
		if r.silent += upkeepInterval; r.link.Silence() < upkeepInterval {
			r.silent, r.pinged = upkeepInterval, false
		}
		quiet := quietFor
		if c.cfg.Standing {
			quiet = 0
		} else if c.crowded {
			quiet = crowdQuiet
		}
		switch {
		case !c.cfg.Standing && len(c.calls) == 0:
			c.crowded = false
			r.close(errIdle)
			continue
		case r.open && r.silent > deadAfter+2*quiet:
			r.link.Close()
			r.Closed(r.link, errSilent)
		case r.open && (c.cfg.Standing || r.silent > quiet && !r.pinged):
			r.pinged = true
			node.Send(r.link, &wire.Ping{})
		}
		c.scheduleUpkeep()
	}
}

func (r *replica) dial() {
	if r.link == nil && slices.Contains(r.client.replicas, r) {
		r.link, r.lag, r.dialledAt = r.client.env.Dial(r.Address, r.Key, r), 0, r.client.env.Uptime()
		r.client.scheduleUpkeep()
	}
}

func (r *replica) close(cause error) {
	if r.link != nil {
		r.link.Close()
		r.forgetLink(cause)
	}
}

func (r *replica) forgetLink(cause error) {
	link, wasOpen := r.link, r.open
	r.link, r.open, r.proof = nil, false, nil
	if h := r.client.cfg.Handler; h != nil && wasOpen {
		h.Closed(link, cause)
	}
}

// Opened implements node.Handler.
func (r *replica) Opened(link node.Link) {
	r.open, r.silent, r.pinged, r.lag = true, 0, false, r.client.env.Uptime()-r.dialledAt
	r.client.eachCall(func(call *Call) { call.opened(r) })
	if r.client.cfg.Standing {
		node.Send(link, &wire.Ping{})
		r.client.eachCall(func(call *Call) { call.linked(r) })
	} else {
		r.client.preferred = max(slices.Index(r.client.replicas, r), 0) // the one before it may be frozen
	}
	if h := r.client.cfg.Handler; h != nil {
		h.Opened(link)
	}
}

// Received implements node.Handler.
func (r *replica) Received(link node.Link, message wire.Message) {
	r.silent, r.pinged, r.redial = 0, false, 0
	switch m := message.(type) {
	case *wire.Ping:
	case *wire.Crowd:
		r.client.eachCall(func(call *Call) { call.takeTurn(r, m.Size) })
	case *wire.Proof:
		r.proof = &proof{blocks: m.Blocks}
	case wire.Reply:
		if call := r.client.calls[m.ReplyTo()]; call != nil {
			call.answered(r, m)
		}
	default:
		if h := r.client.cfg.Handler; h != nil {
			h.Received(link, message)
		}
	}
}

// Closed implements node.Handler.
func (r *replica) Closed(_ node.Link, cause error) {
	c := r.client
	r.forgetLink(cause)
	c.eachCall(func(call *Call) { call.unlinked(r, cause) })
	if c.cfg.Standing {
		r.redial = min(max(2*r.redial, firstRedial), lastRedial)
		c.env.After(node.Jitter(c.env, r.redial/2, r.redial), r.dial)
	}
}
