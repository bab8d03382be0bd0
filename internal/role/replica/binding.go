package replica

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

// A leader binds up to bindingSlots machines every bindingGap. That is 8 kB a second for each depot, and 160 s for 40,000 machines.
const bindingSlots, bindingGap = 256, time.Second

// A binder adds the bindings of the machines that joined before support for agents of 0.8.0 ended. It passes over the roster once in
// each reign, because every later admission, rotation and restored credential brings its own binding.
type binder struct {
	// next is the slot below which the head has no machine left to bind.
	next    uint32
	addedAt time.Duration
	timer   node.Timer
}

// nextBinding returns the next update, or nil if there is nothing to bind.
func (g *reign) nextBinding() *trust.Update {
	if !g.head().Settings().Binds || g.loading() || g.ledger.Directory().AwaitsRecovery() {
		return nil
	}
	u, next := trust.NextBinding(g.head(), g.ledger.Directory(), g.binder.next, bindingSlots)
	if u != nil {
		next = u.Bound[0].Slot // until its block is sealed
	}
	g.binder.next = next
	return u
}

// bindingDue reports whether a block is wanted for that now. If one will be wanted later, it has the leader look again then.
func (g *reign) bindingDue() bool {
	if g.nextBinding() == nil {
		return false
	}
	wait := g.binder.addedAt + bindingGap - g.env.Uptime()
	if wait > 0 && g.binder.timer == nil {
		g.binder.timer = g.env.After(wait, func() {
			g.binder.timer = nil
			g.considerSoon()
		})
	}
	return wait <= 0
}

// addBinding gives bindings a block of their own, so that they delay no revocation, and no update beside them can outdate one.
func (g *reign) addBinding(b *trust.Builder) {
	if b.Len() > 0 || !g.bindingDue() {
		return
	}
	g.binder.addedAt = g.env.Uptime()
	if _, err := b.Add(g.nextBinding()); err != nil {
		g.env.Log().Error("cannot bind machines", "error", err)
	}
}
