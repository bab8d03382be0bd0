package agent

import (
	"errors"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
)

type leaving struct {
	call *client.Call
	// saved is set once the replicas hold the departure, or an earlier end of the machine.
	saved   bool
	waiters []func(error)
}

// Leave retires the machine. Done gets nil once a durable head shows it gone, and
// the replicas have given a receipt or say that it had already been revoked.
func (a *Agent) Leave(done func(error)) {
	l := &a.leaving
	switch {
	case a.keys.departed && l.saved:
		done(nil)
		return
	case a.keys.credential == nil:
		done(a.ready())
		return
	case len(l.waiters) >= maxWaiters:
		done(ErrBusy)
		return
	}
	if l.waiters = append(l.waiters, done); l.call != nil {
		return
	}
	update := trust.NewLeave(a.keys.network, a.identity, a.keys.credential.Target())
	l.call = a.client.Submit(&update, func(receipt client.Receipt, err error) {
		l.call = nil
		l.saved = l.saved || err == nil || (a.self.gone || a.keys.departed) && errors.Is(err, trust.ErrNoSuchMachine)
		switch {
		case a.offerIfAsked(err):
			a.env.After(resubmitDelay, func() { a.Leave(func(error) {}) })
		case !l.saved:
			l.tell(err)
		case a.keys.departed:
			l.tell(nil)
		case err == nil:
			a.awaitReceipt(receipt)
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

// completeDeparture erases the node keys of a machine that left or was revoked.
func (a *Agent) completeDeparture() {
	if a.keys.departed {
		return
	}
	a.keys.departed, a.keys.nodeKeys = true, nil
	_ = a.saveKeys() // tried again until it works; the durable head already says so
	a.env.Log().Warn("this machine is no longer in the roster, and passes no traffic")
	r := &a.rotation
	r.stop()
	r.waiters, r.queued = append(r.waiters, r.queued...), nil
	r.tell(Rotation{}, ErrDeparted)
	if a.joining != nil {
		a.joining.tell(Admission{}, ErrDeparted)
	}
	if a.leaving.saved {
		a.leaving.tell(nil)
	}
}
