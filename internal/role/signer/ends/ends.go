// Package ends is the part of a signer that watches which machines run, and votes to end those whose time is up or that stay away.
//
//	register.go  what the signer has seen of each machine
//	calls.go     asking the machines: a summons past the replicas, and a poll through them
//	rounds.go    when it asks, and how silence adds up
//	places.go    whose answers show that a machine was within reach
//	networks.go  which machines are proved to share a network
//	due.go       which machines it would end
//	ballots.go   agreeing with the other signers
//	sightings.go  what operators are told
//	store.go     keeping the register across a restart
//
// Ending a machine that runs is the worst fault, so every doubt delays an end:
//
//   - Any sign of life counts, by whatever way it comes. Silence counts only from one roll call to the next,
//     and only if the machine's site and a machine near it answered both of them, past the replicas.
//   - Only an ephemeral machine is revoked for its silence.
//   - Silence is timed by the monotonic clock. The wall clock only lines up the signers' roll calls.
//   - A signer votes on its own observations, and only just after a roll call that the machine has missed.
//
// Like the signer, the package is a reactor: every method must be called from the Env's callbacks.
package ends

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/roll"
	"meshlock/internal/role/signer/clock"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/outbox"
	"meshlock/internal/role/signer/view"
)

// Config is what a Watch needs of its signer.
type Config struct {
	// Key is the sealing key.
	Key       trust.PrivateKey
	Links     roll.Links
	Clock     *clock.Clock
	Mail      *mail.Office
	Outbox    *outbox.Outbox
	Bulletins *bulletin.Book
}

// A Watch is one signer's part in ending machines.
type Watch struct {
	view     *view.View
	register *register
	rounds   rounds
	ballots  ballots
	timer    node.Timer
	wakeAt   time.Duration
	// looking waits for a Look, and looked is the last that has ended, with the anchors at that time.
	looking []func(bool)
	looked  *call
	anchors map[place]int
}

// Start loads what the signer had seen, and goes on watching.
func Start(v *view.View, cfg Config) (*Watch, error) {
	w := &Watch{view: v, register: &register{env: v.Env, clock: cfg.Clock}}
	w.rounds = rounds{view: v, register: w.register, bulletins: cfg.Bulletins, closed: w.wakeSoon}
	w.rounds.caller = &caller{view: v, register: w.register, links: cfg.Links, key: cfg.Key}
	w.ballots = ballots{view: v, mail: cfg.Mail, outbox: cfg.Outbox, key: cfg.Key, judge: judge{view: v, register: w.register}}
	if err := w.register.load(v.Disk, v.Head()); err != nil {
		return nil, err
	}
	w.wakeSoon()
	return w, nil
}

// Advanced follows each new head.
func (w *Watch) Advanced(applied []trust.Applied) {
	head := w.view.Head()
	hasTerms, policy := w.register.follow(head), head.Settings().ExpireAfter
	w.register.noteUpdates(applied)
	if hasTerms || policy != w.rounds.policy {
		w.wakeSoon()
	}
}

func (w *Watch) wakeSoon() { w.wakeIn(0) }

func (w *Watch) wakeIn(d time.Duration) {
	at := w.view.Env.Uptime() + d
	if w.timer != nil && w.wakeAt <= at {
		return
	} else if w.timer != nil {
		w.timer.Stop()
	}
	w.timer, w.wakeAt = w.view.Env.After(d, w.wake), at
}

// longestSleep bounds how late the watch notices that the wall clock has been set.
const longestSleep = time.Minute

// wake starts the roll calls and the votes that are due, and sleeps until the next.
func (w *Watch) wake() {
	w.timer = nil
	now, unsure := w.register.clock.Now()
	id, err := w.view.ID()
	switch {
	case err != nil:
		w.wakeIn(longestSleep)
	case unsure != nil || !w.view.Ready():
		w.wakeIn(time.Second)
	default:
		turn := turnOf(w.view.Head().Authority(), id)
		w.wakeIn(min(w.rounds.review(now, turn), w.ballots.review(now, turn), longestSleep))
	}
}

// A turn is a signer's place among the current ones, by which they keep out of each other's way.
type turn struct{ place, of int }

func turnOf(a *trust.Authority, id trust.SignerID) turn {
	active := a.ActiveIDs()
	return turn{max(0, slices.Index(active, id)), len(active)}
}

// in returns the number of the period that a time is in, and what is left of it. Periods begin at
// the same times on every signer, but for an offset that spreads the signers over some time.
func (t turn) in(now time.Time, period, spread time.Duration) (number int64, left time.Duration) {
	at := now.Add(-spread * time.Duration(t.place) / time.Duration(t.of)).UnixMilli()
	return at / period.Milliseconds(), period - time.Duration(at%period.Milliseconds())*time.Millisecond
}
