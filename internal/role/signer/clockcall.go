package signer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/admit"
)

// A signer that is paused with its clocks cannot tell, and all that it knows of the time is then slow. So
// an expiry is set or judged by a time that was asked for after the request came. Requests that come together share one call.

const (
	// callGap keeps a burst of requests from spending the allowance for mail.
	callGap = 25 * time.Millisecond
	// askEvery is the pause before a call is repeated.
	askEvery = time.Second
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
func (b *base) AwaitTime(patience time.Duration, done func(error)) {
	c := &b.clocks.call
	if len(c.asked)+len(c.next) >= admit.MaxApplicants {
		done(ErrBusy)
		return
	}
	if c.next = append(c.next, timeWaiter{b.env.Uptime() + patience, done}); !c.open && len(c.next) == 1 {
		b.planClockCall()
	}
}

func (b *base) planClockCall() {
	c, pause := &b.clocks.call, holdingsInterval
	if len(c.next) > 0 {
		pause = max(0, c.earliest-b.env.Uptime())
	}
	c.timer.Stop()
	c.timer = b.env.After(pause, b.beginClockCall)
}

func (b *base) beginClockCall() {
	b.clocks.nonce = trust.GenerateKey(b.env.Entropy()).Seed()
	b.clocks.call = clockCall{open: true, asked: b.clocks.call.next, earliest: b.env.Uptime() + callGap}
	b.sendClockCall()
}

func (b *base) sendClockCall() {
	c := &b.clocks.call
	c.timer = b.env.After(askEvery, func() {
		c.repeated = true
		overdue := slices.Concat(b.takeOverdue(&c.asked), b.takeOverdue(&c.next))
		b.sendClockCall()
		for _, w := range overdue {
			w.done(fmt.Errorf("%w: no quorum of signers has told it the time", ErrBehind))
		}
	})
	if b.concludeClockCall(); c.open {
		b.askClocks(b.client.Links()...)
	}
}

// takeOverdue removes the waiters whose patience has run out.
func (b *base) takeOverdue(waiters *[]timeWaiter) (overdue []timeWaiter) {
	*waiters = slices.DeleteFunc(*waiters, func(w timeWaiter) bool {
		late := b.env.Uptime() >= w.deadline
		if late {
			overdue = append(overdue, w)
		}
		return late
	})
	return overdue
}

// concludeClockCall needs a quorum's answers. If the other clocks could move the result, it gives
// them until the first repeat, and then forgets those that have not answered.
func (b *base) concludeClockCall() {
	c, authority := &b.clocks.call, b.state().Authority()
	if !c.open {
		return
	}
	fresh := maps.Clone(b.clocks.signers)
	maps.DeleteFunc(fresh, func(_ trust.SignerID, told toldClock) bool { return told.nonce != b.clocks.nonce })
	heard := b.readClocks(fresh)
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
		b.clocks.signers = fresh
	}
	if high.Sub(low) > agreeWithin && b.clocks.leader.IsZero() && len(c.asked) > 0 {
		return // only the leader's clock can settle it
	}
	served := c.asked
	c.open, c.asked = false, nil
	b.planClockCall()
	for _, w := range served {
		w.done(nil)
	}
}

// tellTime answers another signer's call.
func (b *base) tellTime(nonce trust.Hash) *wire.ToldTime {
	m := &wire.ToldTime{Nonce: nonce, Time: uint64(max(b.env.Now().UnixMilli(), 0))}
	m.Signature = b.cfg.Sealing.Sign(m.Statement(b.state().Network))
	return m
}
