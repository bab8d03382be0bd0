package agent

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A check-in is looked at every checkInStep, and a replica that has not brought it level within checkInRedial is dialled again.
	checkInStep, checkInRedial = 50 * time.Millisecond, 3 * time.Second
	checkInLimit               = 20 * time.Second
	// majorityPatience is how long Refresh waits for more replicas than one.
	majorityPatience = time.Second
)

// ErrUnconfirmed reports a machine that may have been revoked without its knowing.
var ErrUnconfirmed = errors.New("this machine has joined before, but no majority of replicas has confirmed that it is still in")

// A checkIn finds out whether a machine that has joined is still in, which its own disk cannot say. It takes all that
// a majority of replicas have, on links that are newer than the question, so it misses no acknowledged revocation.
type checkIn struct {
	agent *Agent
	began time.Duration
	// oneWillDo is when it stops waiting for a majority, if some replica has brought it level.
	oneWillDo time.Duration
	visits    []*visit
	done      func(error)
}

// A visit is the link to one replica.
type visit struct {
	inbound
	replica trust.Coordinator
	link    node.Link
	dialled time.Duration
	level   bool
}

// Confirm calls done with nil if the machine passes the gate now, and otherwise with the reason.
func (a *Agent) Confirm(done func(error)) { a.checkIn(checkInLimit, done) }

// Refresh takes all that a majority of replicas have, or else all that those within reach have. With none it gives up as Confirm does.
func (a *Agent) Refresh(done func()) { a.checkIn(majorityPatience, func(error) { done() }) }

func (a *Agent) checkIn(oneWillDo time.Duration, done func(error)) {
	if a.self.credential == nil {
		done(a.ready())
		return
	}
	(&checkIn{agent: a, began: a.env.Uptime(), oneWillDo: oneWillDo, done: done}).step()
}

func (c *checkIn) step() {
	a, level := c.agent, 0
	replicas := a.coordinators()
	for _, replica := range replicas {
		if c.visit(replica).level {
			level++
			a.answered(c.began)
		}
	}
	switch notReady := a.ready(); {
	case a.keys.departed || errors.Is(notReady, ErrCloned) || errors.Is(notReady, ErrSuspended) && level > len(replicas)/2:
		c.end(notReady)
	case notReady == nil && level > len(replicas)/2 && a.relay.Surveyed(a.identity.Public()):
		c.end(a.objection(a.self.credential))
	case a.env.Uptime()-c.began >= checkInLimit, level > 0 && a.env.Uptime()-c.began >= c.oneWillDo:
		c.end(cmp.Or(notReady, ErrUnconfirmed))
	default:
		a.env.After(checkInStep, c.step)
	}
}

func (c *checkIn) visit(replica trust.Coordinator) *visit {
	a, at := c.agent, slices.IndexFunc(c.visits, func(v *visit) bool { return v.replica == replica })
	if at >= 0 {
		v := c.visits[at]
		_, _, busy := a.feed.Activity(v.link)
		if v.level = v.level || a.feed.Level(v.link); v.level || busy || a.env.Uptime()-v.dialled < checkInRedial {
			return v
		}
		v.hangUp(v.link)
		c.visits = slices.Delete(c.visits, at, at+1)
	}
	v := &visit{inbound: inbound{a}, replica: replica, dialled: a.env.Uptime()}
	v.link, c.visits = a.env.Dial(replica.Address, replica.Key, v), append(c.visits, v)
	a.feed.Attach(v.link, feed.Visit)
	return v
}

func (c *checkIn) end(err error) {
	for _, v := range c.visits {
		v.hangUp(v.link)
	}
	c.done(err)
}

// Received implements node.Handler.
func (v *visit) Received(link node.Link, message wire.Message) { v.feed.Handle(link, message) }
