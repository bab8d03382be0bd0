package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/role/agent"
)

// rotations is what a machine has seen of its own latest rotation.
type rotations struct {
	// turn makes the lab's rotations of one machine wait for each other.
	turn sync.Mutex

	mu                     sync.Mutex
	answeredFor, sealedFor uint32 // generations
	answered               record.Time
	sealed                 trust.Head
}

func (r *rotations) noteAnswer(generation uint32, at record.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if generation > r.answeredFor {
		r.answeredFor, r.answered = generation, at
	}
}

func (r *rotations) noteBlocks(own *trust.Credential, applied []trust.Applied) {
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if own != nil && effect.Kind == trust.KindRotate && effect.New.Slot == own.Slot {
				r.mu.Lock()
				r.sealedFor, r.sealed = effect.New.Generation, trust.Head{Height: applied[i].Header.Height, Hash: applied[i].Hash}
				r.mu.Unlock()
			}
		}
	}
}

// receipt leaves out the block if the machine jumped over it.
func (r *rotations) receipt(credential *trust.Credential, now record.Time) record.Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	update := trust.Update{Kind: trust.KindRotate, Machine: credential.Target(), Claim: credential.Claim}
	receipt := record.Receipt{At: now, Update: update.Hash()}
	if r.answeredFor == credential.Generation {
		receipt.At = r.answered
	}
	if r.sealedFor == credential.Generation {
		receipt.Height, receipt.Block = r.sealed.Height, r.sealed.Hash
	}
	return receipt
}

// Rotate answers the order of that name. Each order gets a key of its own, so a
// slow machine does not lower the load.
func (w *Worker) Rotate(order Rotation, receipt *record.Receipt) error {
	m := w.machine(order.Machine)
	m.recordSubmission(order)
	m.rotations.turn.Lock()
	defer m.rotations.turn.Unlock()
	credential, err := m.rotate(w.ctx, order.MayFail)
	if err != nil {
		*receipt = record.Receipt{At: w.clock.Now(), Refused: err.Error()}
	} else {
		*receipt = m.rotations.receipt(credential, w.clock.Now())
	}
	receipt.Submission = order.Submission
	return nil
}

func (m *machine) recordSubmission(order Rotation) {
	m.worker.record.Add(record.Submission{
		ID: order.Submission, Kind: record.Rotate, Due: order.Due, Identity: m.identity, Machine: &m.ID, MayFail: order.MayFail,
	})
}

// rotate sees one rotation through, over as many lives as that takes.
func (m *machine) rotate(ctx context.Context, mayFail bool) (*trust.Credential, error) {
	var wanted uint32 // the generation that the last attempt would make
	for {
		l := m.awaitLife(ctx)
		if l == nil {
			return nil, ctx.Err()
		}
		if wanted > 0 && l.resumes(ctx, wanted) {
			return m.credential.Load(), nil
		}
		rotating := l.isRotating()
		if wanted = m.credential.Load().Generation + 1; rotating {
			wanted++ // the next is an earlier submission's
		}
		credential, err := l.rotateOnce(ctx)
		if err == nil || mayFail {
			return credential, err
		}
		remote.Sleep(ctx, 100*time.Millisecond)
	}
}

// resumes reports whether the agent by itself finished a rotation that a crash had interrupted.
func (l *life) resumes(ctx context.Context, wanted uint32) bool {
	generation := func() uint32 { return l.credential.Load().Generation }
	// An agent is still rotating after it has switched keys, until its disk has that head. So no later switch need come.
	for generation() < wanted && l.life.Load() == l && l.isRotating() && ctx.Err() == nil {
		remote.Sleep(ctx, 10*time.Millisecond)
	}
	return generation() >= wanted
}

func (l *life) isRotating() (rotating bool) {
	_ = l.host.Do(func() { rotating = l.agent.Status().Rotating })
	return rotating
}

func (l *life) rotateOnce(ctx context.Context) (*trust.Credential, error) {
	type outcome struct {
		credential *trust.Credential
		err        error
	}
	done := make(chan outcome, 1)
	l.host.Post(func() {
		l.agent.Rotate(func(rotation agent.Rotation, err error) { done <- outcome{rotation.Credential, err} })
	})
	select {
	case o := <-done:
		return o.credential, o.err
	case <-l.host.Done():
		return nil, l.host.Err()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Crash answers the order of that name.
func (w *Worker) Crash(cut PowerCut, _ *remote.None) error {
	m := w.machine(cut.Machine)
	if !m.waitFor(w.ctx, m.booted.Load) { // a lagging machine may still wait for its turn to boot
		return w.ctx.Err()
	}
	if l := m.life.Load(); l != nil && cut.During != nil {
		l.interruptRotation(*cut.During, rand.New(rand.NewPCG(cut.Seed, 0)))
	}
	m.powerOff()
	return nil
}

// interruptRotation starts a rotation unless one is under way, and returns at
// a random step of it: just before one of its calls on the disk, or at a moment
// while it waits for the coordinator.
func (l *life) interruptRotation(order Rotation, random *rand.Rand) {
	const (
		diskCalls = 10 // to store the key, store the head, and erase the old key
		inFlight  = 30 * time.Millisecond
		// longest ends the wait for a step that does not come, as in an outage.
		longest = 2 * time.Second
	)
	limit := longest
	if step := random.IntN(diskCalls + 3); step < diskCalls {
		l.fuse.fuse.Store(int64(step + 1))
	} else {
		limit = time.Duration(random.Int64N(int64(inFlight)))
	}
	ctx, cancel := context.WithTimeout(l.worker.ctx, limit)
	defer cancel()
	if l.rotations.turn.TryLock() {
		defer l.rotations.turn.Unlock()
		l.recordSubmission(order)
		_, _ = l.rotateOnce(ctx)
		return
	}
	select {
	case <-l.host.Done():
	case <-ctx.Done():
	}
}

// Clone answers the order of that name.
func (w *Worker) Clone(cloning Cloning, _ *remote.None) (err error) {
	original := w.machine(cloning.Original)
	var copied disk.Disk
	for copied == nil && err == nil {
		l := original.awaitLife(w.ctx)
		if l == nil {
			return w.ctx.Err()
		}
		_ = l.host.Do(func() {
			l.fuse.betweenCalls(func() { copied, err = w.copyDisk(original, cloning.Copy.ID) })
		})
	}
	if err != nil {
		return err
	}
	return w.add(cloning.Copy, record.Machine{Role: record.Clone, Identity: original.identity}, copied).powerOn()
}
