// Package confirm lets a signer or replica find out that its head is the latest,
// by calling the roll of signers for as long as an operator waits. Signers that
// have all just started canvass machines first.
package confirm

import (
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// askInterval is the pause before a roll call is sent again.
	askInterval = 250 * time.Millisecond
	// callLife is how long a roll call that has no result may keep later waiters from one of their own.
	callLife = 10 * time.Second
)

// Config is what a Roll needs of its role.
type Config struct {
	Verifier *trust.Verifier
	Head     func() *trust.State
	// Outrun reports whether a sealed head above that one is known.
	Outrun func() bool
	// Ask sends a roll call to the signers. It may call Heard before it returns.
	Ask func(*wire.RollCall)
	// Unconfirmed makes the error for a head that no quorum confirmed in time.
	Unconfirmed func(height uint64) error
}

// A Roll has one roll call open, however many wait. It answers only those who were
// waiting when it began, and the others share the next. Call its methods only from its Env.
type Roll struct {
	env     node.Env
	cfg     Config
	call    *sealing.RollCall // nil while nobody waits
	began   time.Duration
	timer   node.Timer
	waiting []waiter
}

type waiter struct {
	// late is set if the open call is older than the waiter.
	late     bool
	deadline time.Duration
	done     func(error)
}

// New makes a Roll. Its role must pass on each report to Heard, and each new head to Advanced.
func New(env node.Env, cfg Config) *Roll { return &Roll{env: env, cfg: cfg} }

// Call calls done once the head holds every block that was sealed before the
// call, or with an error if no quorum shows that in time.
func (r *Roll) Call(patience time.Duration, done func(error)) {
	r.waiting = append(r.waiting, waiter{late: true, deadline: r.env.Uptime() + patience, done: done})
	if r.call == nil {
		r.begin()
	}
}

// begin replaces the open call by one for all who wait.
func (r *Roll) begin() {
	if r.timer != nil {
		r.timer.Stop()
	}
	if r.call = nil; len(r.waiting) == 0 {
		return
	}
	r.call, r.began = sealing.NewBriefRollCall(r.env.Entropy(), r.cfg.Verifier), r.env.Uptime()
	for i := range r.waiting {
		r.waiting[i].late = false
	}
	r.ask()
}

func (r *Roll) ask() {
	r.timer = r.env.After(askInterval, r.tick)
	r.cfg.Ask(&wire.RollCall{Nonce: r.call.Nonce})
}

func (r *Roll) tick() {
	now := r.env.Uptime()
	expired := r.take(func(w waiter) bool { return now > w.deadline })
	serves := slices.ContainsFunc(r.waiting, func(w waiter) bool { return !w.late })
	if !serves || now-r.began > callLife && r.waiting[len(r.waiting)-1].late {
		r.begin()
	} else {
		r.ask()
	}
	for _, w := range expired {
		w.done(r.cfg.Unconfirmed(r.cfg.Head().Height()))
	}
}

// Heard takes a signer's answer to any roll call.
func (r *Roll) Heard(report *sealing.Report) {
	if r.call != nil {
		r.call.Add(r.cfg.Head(), report)
		r.Advanced()
	}
}

// Advanced follows each new head, which may be the one that reports were waiting for.
func (r *Roll) Advanced() {
	if r.call == nil || !r.call.Confirms(r.cfg.Head()) || r.cfg.Outrun() {
		return
	}
	served := r.take(func(w waiter) bool { return !w.late })
	r.begin()
	for _, w := range served {
		w.done(nil)
	}
}

func (r *Roll) take(chosen func(waiter) bool) (taken []waiter) {
	r.waiting = slices.DeleteFunc(r.waiting, func(w waiter) bool {
		if chosen(w) {
			taken = append(taken, w)
			return true
		}
		return false
	})
	return taken
}
