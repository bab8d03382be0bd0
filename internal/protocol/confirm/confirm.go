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

// askInterval is the pause before a roll call is sent again.
const askInterval = 250 * time.Millisecond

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

// A Roll holds the roll calls that are waited for. Call its methods only from its Env.
type Roll struct {
	env     node.Env
	cfg     Config
	waiting []*waiter
}

type waiter struct {
	call  *sealing.RollCall
	timer node.Timer
	done  func(error)
}

// New makes a Roll. Its role must pass on each report to Heard, and each new head to Advanced.
func New(env node.Env, cfg Config) *Roll { return &Roll{env: env, cfg: cfg} }

// Call calls done once the head holds every block that was sealed before the
// call, or with an error if no quorum shows that in time.
func (r *Roll) Call(patience time.Duration, done func(error)) {
	w := &waiter{call: sealing.NewRollCall(r.env.Entropy(), r.cfg.Verifier), done: done}
	r.waiting = append(r.waiting, w)
	deadline := r.env.Uptime() + patience
	var ask func()
	ask = func() {
		w.timer = r.env.After(askInterval, ask)
		if r.env.Uptime() > deadline {
			r.end(w, r.cfg.Unconfirmed(r.cfg.Head().Height()))
			return
		}
		r.cfg.Ask(&wire.RollCall{Nonce: w.call.Nonce})
	}
	ask()
}

// Heard takes a signer's answer to any roll call.
func (r *Roll) Heard(report *sealing.Report) {
	for _, w := range r.waiting {
		w.call.Add(r.cfg.Head(), report)
	}
	r.endConfirmed()
}

// Advanced follows each new head, which may be the one that reports were waiting for.
func (r *Roll) Advanced() { r.endConfirmed() }

func (r *Roll) endConfirmed() {
	for _, w := range slices.Clone(r.waiting) {
		// A locked block may have been sealed and acknowledged already.
		if standing, ok := w.call.Result(r.cfg.Head()); ok && standing.Lock == nil && !r.cfg.Outrun() {
			r.end(w, nil)
		}
	}
}

func (r *Roll) end(w *waiter, err error) {
	if i := slices.Index(r.waiting, w); i >= 0 {
		r.waiting = slices.Delete(r.waiting, i, i+1)
		w.timer.Stop()
		w.done(err)
	}
}
