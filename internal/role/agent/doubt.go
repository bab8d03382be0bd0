package agent

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

// A denial stops traffic at once, but it may be void: its ticket spent or burnt, or its order dismissed, in news that a liar
// keeps from this machine and its peer alike. Nearly every denial is real and soon sealed, so the search
// for such news starts late and cheaply, and thins out.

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

// doubt is called once a second while a denial parts the two. If traffic waits, the other machine is one more source to try.
func (w *want) doubt(waits bool) {
	a, now := w.agent, w.agent.env.Uptime()
	if !w.doubting {
		w.call.Cancel()
		w.call = nil
		w.doubting, w.dialAt = true, now+relay.DoubtAfter
		a.env.After(relay.DoubtAfter/2, func() {
			if w.parted() != nil {
				a.relay.AskLinks()
			}
		})
	}
	if !waits {
		return
	}
	a.relay.Urge(relay.Release)
	if now < w.dialAt {
		return
	}
	pause := min(max(now-w.began, relay.DoubtAfter), feed.StaleAfter/2)
	w.dialAt = now + node.Jitter(a.env, pause, 2*pause)
	a.noteWaiting()
	if len(w.contacts) == 0 && !a.feed.Yielding() && a.relay.Afford(relay.Waiting) {
		w.dial()
	}
}
