package clock

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/retry"
)

// A signer that is paused with its clocks cannot tell, and all that it knows of the time is then slow. So
// an expiry is set or judged by a time that was asked for after the request came. Requests that come together share one call.

const (
	// callGap keeps a burst of requests from spending the allowance for mail.
	callGap = 25 * time.Millisecond
	// askEvery is the pause before a call is repeated.
	askEvery = time.Second
	// callEvery is the pause between calls that no request waits for.
	callEvery  = 10 * time.Second
	maxWaiters = 20_000
	// agreeWithin is how close two clocks must be to agree.
	agreeWithin = time.Second
)

// A clockCall asks the others the time. It keeps its nonce until it has a result, however slow the lines are.
type clockCall struct {
	open, repeated bool
	// asked came before the open call began, and next since.
	asked, next []timeWaiter
	timer       node.Timer
	// earliest is the uptime at which the next may begin.
	earliest time.Duration
}

type timeWaiter struct {
	deadline time.Duration
	done     func(error)
}

// AwaitTime calls done once the signer's idea of the time rests on what a quorum has said since the call.
func (k *Clock) AwaitTime(patience time.Duration, done func(error)) {
	c := &k.call
	if len(c.asked)+len(c.next) >= maxWaiters {
		done(retry.ErrBusy)
		return
	}
	if c.next = append(c.next, timeWaiter{k.env.Uptime() + patience, done}); !c.open && len(c.next) == 1 {
		k.planCall()
	}
}

func (k *Clock) planCall() {
	c, pause := &k.call, callEvery
	if len(c.next) > 0 {
		pause = max(0, c.earliest-k.env.Uptime())
	}
	c.timer.Stop()
	c.timer = k.env.After(pause, k.beginCall)
}

func (k *Clock) beginCall() {
	k.nonce = trust.GenerateKey(k.env.Entropy()).Seed()
	k.call = clockCall{open: true, asked: k.call.next, earliest: k.env.Uptime() + callGap}
	k.sendCall()
}

func (k *Clock) sendCall() {
	c := &k.call
	c.timer = k.env.After(askEvery, func() {
		c.repeated = true
		overdue := slices.Concat(k.takeOverdue(&c.asked), k.takeOverdue(&c.next))
		k.sendCall()
		for _, w := range overdue {
			w.done(fmt.Errorf("%w: no quorum of signers has told it the time", retry.ErrBehind))
		}
	})
	if k.concludeCall(); c.open {
		k.Ask(k.view.Replicas()...)
	}
}

// takeOverdue removes the waiters whose patience has run out.
func (k *Clock) takeOverdue(waiters *[]timeWaiter) (overdue []timeWaiter) {
	*waiters = slices.DeleteFunc(*waiters, func(w timeWaiter) bool {
		late := k.env.Uptime() >= w.deadline
		if late {
			overdue = append(overdue, w)
		}
		return late
	})
	return overdue
}

// concludeCall needs a quorum's answers. If the other clocks could move the result, it gives
// them until the first repeat, and then forgets those that have not answered.
func (k *Clock) concludeCall() {
	c, authority := &k.call, k.view.Head().Authority()
	if !c.open {
		return
	}
	fresh := maps.Clone(k.signers)
	maps.DeleteFunc(fresh, func(_ trust.SignerID, told toldClock) bool { return told.nonce != k.nonce })
	heard := k.readClocks(fresh)
	low, high, known := heard.median(authority.Quorum())
	if !known {
		return
	}
	agreed, all := 0, 0
	for _, id := range authority.ActiveIDs() {
		all += authority.Weight(id)
	}
	for _, r := range heard {
		if r.now.Sub(low).Abs() <= agreeWithin {
			agreed += r.votes
		}
	}
	if 2*agreed <= all {
		if heard.votes() < all && !c.repeated {
			return
		}
		k.signers = fresh
	}
	if high.Sub(low) > agreeWithin && k.leader.IsZero() && len(c.asked) > 0 {
		return // only the leader's clock can settle it
	}
	served := c.asked
	c.open, c.asked = false, nil
	k.planCall()
	for _, w := range served {
		w.done(nil)
	}
}

// Tell answers another signer's call.
func (k *Clock) Tell(nonce trust.Hash) *wire.ToldTime {
	m := &wire.ToldTime{Nonce: nonce, Time: uint64(max(k.env.Now().UnixMilli(), 0))}
	m.Signature = k.key.Sign(m.Statement(k.view.Head().Network))
	return m
}
