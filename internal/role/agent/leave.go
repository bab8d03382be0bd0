package agent

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
)

type leaving struct {
	agent *Agent
	call  *client.Call
	// saved is set once the replicas hold the departure, or an earlier end of the machine.
	saved   bool
	waiters []func(error)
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
	update := trust.NewLeave(a.keys.network, a.identity, a.self.credential.Target())
	gone := func() bool { return a.self.gone || a.keys.departed }
	l.call = a.client.SubmitUnlessProved(&update, gone, func(receipt client.Receipt, err error) {
		l.call = nil
		l.saved = l.saved || err == nil || gone() && errors.Is(err, trust.ErrNoSuchMachine)
		switch {
		case a.offerIfAsked(err):
			a.env.After(resubmitDelay, func() { a.Leave(func(error) {}) })
		case !l.saved:
			l.tell(err)
		case a.keys.departed:
			l.succeed()
		case !gone():
			a.await.receipt(receipt)
		}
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
