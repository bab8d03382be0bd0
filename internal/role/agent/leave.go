package agent

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/wire"
)

type leaving struct {
	agent *Agent
	call  *client.Call
	// saved is set once the replicas hold the departure, or an earlier end of the machine.
	saved   bool
	waiters []func(error)
	// why is what a replica has said of the machine's end and of token, and asking the question under way.
	why    *wire.WhyOut
	token  trust.PublicKey
	asking *client.Call
}

// Leave retires the machine. Done gets nil once a durable head shows it gone, and
// the replicas have given a receipt or say that it had already been revoked.
func (a *Agent) Leave(done func(error)) {
	l := &a.leaving
	if a.keys.departed && a.self.gone && !a.keys.yielded { // it was revoked, and no reinstatement may bring it back now
		a.keys.yielded = true
		a.keys.file.Save()
		a.comeback.take(nil)
		a.comeback.stop()
	}
	switch {
	case a.keys.departed && l.saved:
		a.keys.file.Then(func(err error) { done(unerased("this machine has left", err)) })
		return
	case a.self.credential == nil:
		done(a.ready())
		return
	case len(l.waiters) >= maxWaiters:
		done(ErrBusy)
		return
	}
	if l.waiters = append(l.waiters, done); l.call != nil {
		return
	}
	l.submit(a.self.credential)
}

// submit ends one admission of the machine.
func (l *leaving) submit(admission *trust.Credential) {
	a := l.agent
	update := trust.NewLeave(a.keys.network, a.identity, admission.Target())
	gone := func() bool { return a.self.gone || a.keys.departed }
	l.call = a.client.SubmitUnlessProved(&update, gone, func(receipt client.Receipt, err error) {
		l.call = nil
		switch l.saved = l.saved || err == nil; {
		case a.offerIfAsked(err):
			a.env.After(resubmitDelay, func() { a.Leave(func(error) {}) })
		case !l.saved && gone() && errors.Is(err, trust.ErrNoSuchMachine):
			l.endAnyReturn(admission)
		case !l.saved:
			l.tell(err)
		case a.keys.departed:
			l.succeed()
		case !gone():
			a.await.receipt(receipt)
		}
	})
}

// endAnyReturn follows the end of an admission. Approvers may have reinstated the machine since, unknown to it.
func (l *leaving) endAnyReturn(ended *trust.Credential) {
	a := l.agent
	finish := func() {
		if l.saved = true; a.keys.departed {
			l.succeed()
		}
	}
	if !a.head.Authority().HasTickets() { // the replicas may not know the question
		finish()
		return
	}
	l.call = a.client.Ask(func(tag uint64) wire.Message { return &wire.AskReinstated{Tag: tag} }, func(m wire.Message) bool {
		found, ok := m.(*wire.Reinstated)
		if !ok {
			return false
		}
		l.call = nil
		if k := found.Credential; k != nil && k.Identity == ended.Identity && k.Admitted > ended.Admitted {
			l.submit(k)
		} else {
			finish()
		}
		return true
	})
}

func (l *leaving) tell(err error) {
	waiters := l.waiters
	l.waiters = nil
	for _, done := range waiters {
		done(err)
	}
}

// succeed answers once the keys are erased, or the disk has failed at that.
func (l *leaving) succeed() {
	l.agent.keys.file.Then(func(err error) { l.tell(unerased("this machine has left", err)) })
}

// complete erases the node keys of a machine that left or was revoked.
func (l *leaving) complete() {
	a := l.agent
	if a.keys.departed {
		a.comeback.start()
		return
	}
	a.keys.departed, a.keys.nodeKeys = true, nil
	a.keys.yielded = a.keys.yielded || l.call != nil || l.saved
	a.comeback.start()
	a.keys.file.Save()
	a.env.Log().Warn("this machine is no longer in the roster, and passes no traffic")
	a.rotation.refuse(ErrDeparted)
	if a.joining != nil {
		a.joining.tell(Admission{}, ErrDeparted)
	}
	if l.saved {
		l.succeed()
	}
}
