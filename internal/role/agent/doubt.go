package agent

import (
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

// A denial stops traffic at once, but it may be void: released, or ended by a spent budget, in news that a liar
// keeps from this machine and its peer alike. Nearly every denial is real and soon sealed, so the search
// for such news starts late and cheaply, and thins out.
const askLinksAfter, doubtDialsAfter, lastDoubtStep = time.Second, 2 * time.Second, 15 * time.Second

func byDenial(err error) bool {
	return errors.Is(err, trust.ErrDenied) || errors.Is(err, trust.ErrSignerSuspended)
}

// denied returns why this machine's own denials block it, or nil.
func (a *Agent) denied() error {
	if a.self.credential == nil {
		return nil
	}
	return a.denials.Refuses(a.self.credential)
}

// part remembers the live peers that a denial has cut off, so that their traffic does not dial them at once.
func (a *Agent) part(denied []*trust.Credential) {
	for _, k := range denied {
		if w, err := a.wantFor(k.Slot, 0); err == nil {
			w.shown = k
			w.plan()
		}
	}
}

// parted returns why a denial keeps the two machines apart, or nil.
func (w *want) parted() error {
	if err := w.agent.denied(); err != nil || w.shown == nil || w.agent.head.Gone(w.shown.Target()) {
		return err
	}
	return w.agent.denials.Refuses(w.shown)
}

// A doubt is how far a want has got in that search.
type doubt struct {
	since, step time.Duration
}

// doubtIn starts the search, or returns the time to its next step.
func (w *want) doubtIn() time.Duration {
	now := w.agent.env.Uptime()
	if w.doubt == nil {
		w.doubt = &doubt{now, askLinksAfter}
	}
	return max(0, w.doubt.since+w.doubt.step-now)
}

func (w *want) doubtNow() {
	a, d := w.agent, w.doubt
	if d.step < doubtDialsAfter {
		d.step = doubtDialsAfter
		a.relay.AskLinks()
		return
	}
	d.step += node.Jitter(a.env, min(d.step, lastDoubtStep), 2*min(d.step, lastDoubtStep))
	if a.noteWaiting(); len(w.contacts) == 0 && !a.feed.Yielding() && a.relay.Afford(relay.Need) {
		w.dial()
	}
	a.relay.TryOthers(1, w.slot)
}
