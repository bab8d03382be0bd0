package ends

import (
	"time"

	"meshlock/internal/core/roster"
)

// lookWait is how long Look awaits answers.
const lookWait = 3 * time.Second

// A Sighting is what the signer has observed of one machine.
type Sighting struct {
	// Seen is the date of its last sign of life, or zero if the signer has had none.
	Seen time.Time
	// Unheard is for how long the signer has since asked for it in vain. That leaves out the time in which no machine at all answered.
	Unheard time.Duration
	// Silent is the part of that which counts toward its next end, since others of its site answered past the replicas.
	Silent time.Duration
	// Unwitnessed says that the last Look, or a later round, had no such answers, so the signer cannot tell whether the machine is off or cut off.
	Unwitnessed bool
}

// Sighting returns that of the machine in a slot.
func (w *Watch) Sighting(slot uint32) (s Sighting) {
	m, r := w.register.at(slot), &w.rounds
	if m == nil {
		return s
	}
	if s.Unheard, s.Silent = m.unheard, m.silent; m.seen > 0 {
		s.Seen = time.Unix(int64(m.seen), 0).UTC()
	}
	if series, look := r.groups[r.groupOf(m.term)], w.looked; series != nil && look != nil && look.answered && look.began > series.last.began {
		s.Unwitnessed = !w.register.witnessedIn(m, look, w.anchors)
	} else if series != nil && look != nil && m.askedAt > m.heardAt {
		s.Unwitnessed = !w.register.witnessedIn(m, series.last, w.anchors)
	}
	return s
}

// Look asks every machine for a sign of life now, and tells done whether it could, and any has answered. It brings no end nearer.
func (w *Watch) Look(done func(answered bool)) {
	if w.looking = append(w.looking, done); len(w.looking) > 1 {
		return
	}
	depots := map[roster.Depot]int{}
	for _, m := range w.register.all {
		depots[m.depot]++
	}
	c, sending := w.rounds.caller.call(depots, nil)
	polled := w.rounds.caller.poll(c)
	var finish func()
	finish = func() {
		if c.missing > 0 && len(w.rounds.caller.unchecked) > 0 {
			w.view.Env.After(lookWait/10, finish)
			return
		}
		waiting := w.looking
		c.answered = c.answered && c.missing == 0 && polled
		w.looking, w.looked, w.anchors = nil, c, w.rounds.anchors()
		for _, m := range w.register.all {
			g := w.rounds.groupOf(m.term)
			if series := w.rounds.groups[g]; series != nil && c.answered {
				m.asked(c, min(c.began-series.last.began, 2*g.pace), w.register.witnessedIn(m, c, w.anchors))
			}
		}
		for _, done := range waiting {
			done(c.answered)
		}
	}
	w.view.Env.After(sending+lookWait, finish)
}
