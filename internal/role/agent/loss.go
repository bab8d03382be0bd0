package agent

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"meshlock/internal/edge/disk"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

// A machine asks the signers again after firstAskPause, and then half as often each time, up to lastAskPause.
const firstAskPause, lastAskPause = time.Second, 8 * time.Second

var (
	// ErrLostState reports a machine that may have forgotten a revocation, and so waits for the signers.
	ErrLostState = fmt.Errorf("%w: it may have forgotten a revocation", ErrNotReady)
	// ErrNotWaiting reports a StopWaiting on a machine that has no such wait.
	ErrNotWaiting = errors.New("this machine is not waiting for the signers")

	errReadOnlyBoot = errors.New("the host has started on a read-only disk")
	errEarlierLoss  = errors.New("its disk could not store all that it enforced, or has lost some")
)

// A lossWait holds all traffic of a machine that has evidence of having lost state, as the journal records in store.Owed.
// The machine goes on following the log and passing denials on. The wait ends in one of three ways:
//
//   - More signers than may lie have answered its nonce, and it has their heads and denials.
//   - It knows that it has lost only a head, and has a checkpoint as high again. No older entry counts until the roster has followed.
//   - Root ends it on the machine.
//
// No restart ends it. If signers have listed undecided slots, the journal keeps the loss until a higher head has come, so a restart asks again.
type lossWait struct {
	agent *Agent
	// cause is the evidence, if this start found it.
	cause error
	// tally is set while the machine asks.
	tally *attest.Tally
	timer node.Timer
	// confirmed is the height at which the wait ended, while some slots are undecided.
	confirmed uint64
}

// isReadOnly reports whether a disk refuses all writes. It writes nothing, so a disk that is slow or full passes.
func isReadOnly(d disk.Disk) bool {
	file, err := d.Open(keysFile)
	if err == nil {
		_ = file.Close() // nothing was written
	}
	return errors.Is(err, syscall.EROFS)
}

// active reports whether the machine still owes something.
func (w *lossWait) active() bool {
	if w.agent.feed == nil || w.agent.undecided != nil {
		return false
	}
	owed := w.agent.kept.journal.Owed()
	return owed.Unknown || w.agent.head.Height() < owed.Height
}

// reason says why the machine waits, and how far the signers' answers have come.
func (w *lossWait) reason() error {
	a, answered := w.agent, 0
	if w.tally != nil {
		answered, _ = w.tally.Count(a.head, a.denials.Stolen)
	}
	return fmt.Errorf("%w, because %w; it waits for more signers to confirm its head, and %d have", ErrLostState, cmp.Or(w.cause, errEarlierLoss), answered)
}

func (w *lossWait) start() {
	if w.active() {
		w.agent.env.Log().Warn("no traffic passes until signers have confirmed what this machine must enforce", "cause", cmp.Or(w.cause, errEarlierLoss))
		w.tally = attest.NewTally(w.agent.env.Entropy())
		w.ask(firstAskPause)
		w.agent.relay.Seek(relay.Signers, func() bool { return w.tally != nil })
	}
}

// ask leaves the first attempt to the replicas. Later ones are flooded, which finds the signers without them.
func (w *lossWait) ask(pause time.Duration) {
	a := w.agent
	if a.self.gone || a.keys.departed {
		w.stopAsking()
		return
	}
	a.feed.AskSigners(&wire.AskSigners{Question: w.tally.NextQuestion(), Flood: pause > firstAskPause}, w.heard)
	if pause == lastAskPause && a.self.credential != nil {
		// A liar may have filled the flood. This question has an attempt of its own, so that its answers take only its route.
		signed := &wire.SignedQuestion{Question: w.tally.NextQuestion(), Time: uint64(a.env.Now().UnixMilli()), Asker: *a.self.credential}
		signed.Signature = a.identity.Sign(signed.Statement(a.keys.network))
		a.feed.AskSigned(signed)
	}
	w.timer = a.env.After(node.Jitter(a.env, pause*3/4, pause*5/4), func() { w.ask(min(2*pause, lastAskPause)) })
}

func (w *lossWait) stopAsking() {
	w.tally = nil
	stop(&w.timer)
	w.agent.feed.AskSigners(nil, nil)
}

func (w *lossWait) heard(answer *wire.Attestation) {
	if a := w.agent; w.tally.Add(a.verifier, a.head, answer) {
		w.review()
	}
}

// review follows each answer and each head.
func (w *lossWait) review() {
	a := w.agent
	if a.undecided != nil && a.State().Height() > w.confirmed {
		w.end()
	}
	if w.tally != nil {
		for _, d := range w.tally.TakeDenials(a.head) {
			_ = a.feed.Deny(d) // the head may have settled it, or the signer may lie
		}
		// Below its pin the machine does not know who the signers are, or how many may lie.
		if _, enough := w.tally.Count(a.head, a.denials.Stolen); enough && a.head.Reaches(a.keys.pin) {
			a.env.Log().Info("signers have confirmed what this machine must enforce")
			w.endBut(w.tally.Undecided(a.head))
		} else if !w.active() {
			w.stopAsking()
		}
	}
	a.restoreDenials()
	a.reconsider()
}

// endBut ends the wait, but for some slots.
func (w *lossWait) endBut(undecided []uint32) {
	if a := w.agent; len(undecided) == 0 {
		w.end()
	} else {
		w.stopAsking()
		a.undecided, w.confirmed = undecided, a.State().Height()
		a.setFloor()
	}
}

// end leaves the present height owed until that head is durable, so that a crash cannot undo the catching up alone.
func (w *lossWait) end() {
	a := w.agent
	w.stopAsking()
	a.undecided, w.confirmed = nil, 0
	a.kept.journal.Owe(store.Owed{Height: a.peers.Head().Height()})
	a.setFloor()
}

// StopWaiting lets a machine that waits for the signers go by what it has. It may then let in a peer whose revocation it has forgotten.
func (a *Agent) StopWaiting() error {
	if !a.loss.active() {
		return ErrNotWaiting
	}
	a.env.Log().Warn("an operator has ended the wait for the signers")
	a.loss.end()
	a.loss.review()
	return nil
}
