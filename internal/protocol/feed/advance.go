package feed

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
)

// ErrStore wraps the error of a store that could not save a verified head.
var ErrStore = errors.New("cannot store the head")

// storeRetry is the pause before a failed write is tried again.
const storeRetry = time.Second

// Offer verifies, stores and passes on blocks that the node got some other way.
// Blocks that it already has are passed over.
func (f *Feed) Offer(blocks []trust.SealedBlock) error { return f.replay(nil, blocks) }

// Adopt stores and passes on blocks that directly follow the head and that the
// node has verified itself.
func (f *Feed) Adopt(next *trust.State, applied []trust.Applied) error {
	if len(applied) == 0 || applied[0].Header.Parent != f.State().Head().Hash {
		return trust.ErrBrokenChain
	}
	return f.advance(nil, next, applied)
}

func (f *Feed) replay(from *peer, blocks []trust.SealedBlock) error {
	state := f.State()
	var known *trust.SealedBlock
	for len(blocks) > 0 && blocks[0].Header.Height <= state.Height() {
		known, blocks = &blocks[0], blocks[1:]
	}
	if known != nil {
		f.compare(known) // only one, since each may cost a seal check
	}
	if len(blocks) == 0 {
		return nil
	}
	if trust.Conflict(&state.Header, &blocks[0].Header) {
		f.compare(&blocks[0])
		if from != nil {
			f.sendWitness(from)
		}
	}
	next, applied, err := state.Replay(f.verifier, blocks)
	if err != nil {
		return err
	}
	return f.advance(from, next, applied)
}

// advance is the one way in which the head moves.
func (f *Feed) advance(from *peer, next *trust.State, applied []trust.Applied) error {
	if next.Height() > f.verified {
		f.verified = next.Height()
		if f.config.Verified != nil {
			f.config.Verified(next, applied)
		}
	}
	if err := f.save(next, applied); err != nil {
		f.keepUnsaved(next, applied)
		f.storeFailed(err)
		return fmt.Errorf("%w: %w", ErrStore, err)
	}
	f.freshAt, f.beacon = f.env.Uptime(), nil
	if from != nil {
		from.delivered++
		from.brought, from.failures = [2]uint64{from.brought[1], next.Height()}, 0
	}
	f.gainOnShown()
	settled := f.notices.Prune(next)
	f.announce(from, applied)
	if f.config.Advanced != nil {
		f.config.Advanced(next, applied)
	}
	if settled {
		f.noticesChanged()
	}
	f.reportProgress()
	for _, changed := range f.watchers {
		changed()
	}
	return nil
}

// unsaved is the highest verified head that the store has refused. The node
// enforces it, so it must reach the disk even if every source goes away.
type unsaved struct {
	next    *trust.State
	applied []trust.Applied
}

func (f *Feed) keepUnsaved(next *trust.State, applied []trust.Applied) {
	if f.unsaved == nil {
		f.env.After(storeRetry, f.retrySave)
	} else if f.unsaved.next.Height() > next.Height() {
		return
	}
	f.unsaved = &unsaved{next, applied}
}

func (f *Feed) retrySave() {
	next, applied, height := f.unsaved.next, f.unsaved.applied, f.State().Height()
	f.unsaved = nil
	if next.Height() <= height {
		return
	}
	if applied != nil {
		applied = applied[len(applied)-int(next.Height()-height):]
		if applied[0].Header.Parent != f.State().Head().Hash {
			return
		}
	}
	_ = f.advance(nil, next, applied) // a failure is reported, and kept again
}

func (f *Feed) save(next *trust.State, applied []trust.Applied) error {
	if next == f.State() {
		return nil
	} else if applied == nil {
		return f.store.(Jumper).Jump(next)
	}
	return f.store.Append(next, applied)
}
