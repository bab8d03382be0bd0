package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A revoked machine asks about every comebackPause, which costs no more than the pings of an idle link.
	comebackPause = 1500 * time.Millisecond
	// After comebackTurn it hangs up and turns to the next replica, since one may be lying.
	comebackTurn = 20 * time.Second
	// The machines of a depot that were revoked together act once in crowdPause between them, or they would fill a thin uplink.
	// Each still dials within crowdStart, and asks about every crowdAsks. Only the turns have no such limit, since each is a handshake.
	crowdPause, crowdStart, crowdAsks = 250 * time.Millisecond, 75 * time.Second, 12 * time.Second
)

// A comeback is how a revoked machine returns once approvers have reinstated it:
//
//  1. It keeps its identity key and one link to a replica, and asks whether that identity is in the log again.
//  2. It follows the log under the credential that it is offered, until a verified head bears that out.
//  3. Once that head is durable it takes the credential for its own. Nobody holds that credential's node key, so it rotates.
//
// A machine that has left, or has had a clone alarm, does not ask.
type comeback struct {
	agent *Agent
	// call is the question under way, and hold keeps its link open between questions.
	call, hold *client.Call
	timer      node.Timer
	turnAt     time.Duration
	// offer is a replica's word, and not yet verified.
	offer *trust.Credential
}

// start follows the erasure of the machine's node keys, and each start after that.
func (c *comeback) start() {
	if keys := c.agent.keys; keys.credential != nil && !keys.cloned && !keys.yielded && c.call == nil && c.timer == nil {
		c.timer = c.agent.env.After(node.Jitter(c.agent.env, 0, min(max(0, c.crowdTime()-comebackPause), crowdStart)+1), func() {
			c.timer = nil
			c.planTurn()
			c.ask()
		})
	}
}

func (c *comeback) crowdTime() time.Duration {
	if c.agent.relay == nil {
		return 0
	}
	return time.Duration(c.agent.relay.Crowd()) * crowdPause
}

func (c *comeback) planTurn() {
	env, turn := c.agent.env, max(comebackTurn, c.crowdTime())
	c.turnAt = env.Uptime() + node.Jitter(env, turn/2, turn)
}

func (c *comeback) ask() {
	a := c.agent
	c.call = a.client.Ask(func(tag uint64) wire.Message { return &wire.AskReinstated{Tag: tag} }, func(m wire.Message) bool {
		found, ok := m.(*wire.Reinstated)
		if !ok {
			return false
		}
		c.call = nil
		later(a.env, &c.timer, min(max(comebackPause, c.crowdTime()), crowdAsks), c.ask)
		c.pace()
		c.take(found.Credential)
		return true
	})
}

func (c *comeback) pace() {
	c.hold.Cancel()
	if c.agent.env.Uptime() >= c.turnAt {
		c.planTurn()
		c.agent.env.Post(c.agent.client.PreferAnother)
	} else {
		c.hold = c.agent.client.Hold()
	}
}

// take starts or stops following the log, as the offer changes.
func (c *comeback) take(offered *trust.Credential) {
	a, last := c.agent, c.offer
	if offered != nil && (offered.Identity != a.identity.Public() || c.hasEnded(offered)) {
		offered = nil
	}
	if c.offer = offered; offered == nil {
		if last != nil {
			a.withdraw()
		}
		return
	}
	if last == nil || *last != *offered {
		a.guard.Reintroduce()
		a.follow(offered.Slot, offered.Depot, a.client.Answerer())
	}
	a.await.height(offered.Admitted, nil)
	a.feed.Seek()
	a.locate(nil)
	a.settle()
}

// hasEnded reports whether an offer is of the machine's last admission. Heights do not order two branches of the log,
// and a reinstatement that is repeated after a restore may even have the same height. It then awaits its key again.
func (c *comeback) hasEnded(offered *trust.Credential) bool {
	own := c.agent.keys.credential
	return offered.Admitted == own.Admitted && (!offered.AwaitsKey() || *offered == *own)
}

// admitted takes the offered credential once the head bears it out.
func (c *comeback) admitted() bool {
	a, offered := c.agent, c.offer
	if offered == nil || !a.caughtUp() || !a.gateView().Proves(offered.Slot) || !a.head.Shows(offered) {
		return false
	}
	c.stop()
	a.self.gone = false
	a.show(offered)
	a.noteSuspension()
	return true
}

func (c *comeback) stop() {
	c.call.Cancel()
	c.hold.Cancel()
	stop(&c.timer)
	*c = comeback{agent: c.agent}
}

// record follows a durable head that holds the new admission.
func (c *comeback) record() {
	a := c.agent
	own := a.self.credential
	a.keys.departed, a.keys.revouched, a.leaving = false, nil, leaving{agent: a}
	a.keys.adopt(own)
	if !own.AwaitsKey() { // a copy of this disk came back first
		a.rotation.displaced(own)
	}
	a.keys.file.Save()
	a.env.Log().Info("this machine was reinstated", "name", own.Name, "address", own.MeshAddress())
	a.loss.start()
}
