package feed

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wave"
)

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
		f.CompareBlock(known) // only one, since each may cost a seal check
	}
	if len(blocks) == 0 {
		return nil
	}
	if trust.Conflict(&state.Header, &blocks[0].Header) {
		f.CompareBlock(&blocks[0])
		if from != nil {
			f.SendWitness(&from.Peer)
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
	if err := f.mayMoveTo(&next.Trail, applied != nil); err != nil {
		return err
	}
	if from != nil {
		if err := f.checkBearing(&next.Trail); err != nil {
			return err
		}
	}
	last := f.State()
	before, run := last.Head(), last.Summary.Extension.Lineage.Current()
	if !f.isServer() && next.EpochAfter() != last.EpochAfter() {
		next = next.Thinned()
	}
	if err := f.take(next, applied); err != nil {
		f.storeFailed(err)
		return err
	}
	f.changes.note(last, next, applied)
	f.moveAnchor(last, next, applied != nil)
	f.Refresh()
	if from != nil {
		from.delivered++
		from.brought, from.failures = [2]uint64{from.brought[1], next.Height()}, 0
	}
	if applied == nil && next.Height() > before.Height+waveBlocks {
		f.blocklessUntil = f.env.Uptime() + wave.TreeFirst
	}
	if applied == nil && before.Height > 0 {
		f.env.Log().Info("synced from a checkpoint, and relied on its seal for the updates between", "from", before.Height, "to", next.Height())
	}
	f.guess = next.Roster
	haste := wave.HasteOf(f.denials, applied)
	f.caughtUp(next)
	f.board.NoteCancels(applied)
	f.board.Advance(f.denialsSight())
	f.dropOvertaken()
	f.GainOnShown()
	f.gainOnFurthest()
	if f.isServer() && (applied == nil || run != next.Summary.Extension.Lineage.Current()) {
		for _, p := range f.peers {
			f.tellBranch(p)
		}
	}
	if f.config.Verified != nil {
		f.config.Verified(next, applied)
	}
	f.offerFrontToAll()
	f.pacer.Announce(from.shared(), applied, haste, f.noteBulk(applied))
	f.board.EvenOutAll()
	f.pacer.PushToHosts(f.directory(), applied)
	if f.config.Advanced != nil {
		f.config.Advanced(next, applied)
	}
	f.board.Settle()
	if applied == nil {
		f.inquire(from)
	}
	for _, changed := range f.watchers {
		changed()
	}
	return nil
}

// learned follows new evidence.
func (f *Feed) learned(last *trust.Sight) {
	f.board.Advance(f.evidence)
	f.config.Evidence.Proved(f.evidence)
	f.board.Settle()
	f.offerFrontToAll()
	if f.Sight().Authority().Epoch == last.Authority().Epoch {
		return
	}
	for _, p := range f.peers { // they tell again the denials of signers that this node did not know
		if p.Marked {
			f.sendAhead(p)
			f.sendHave(p)
		}
	}
}

func (f *Feed) take(next *trust.State, applied []trust.Applied) error {
	if next == f.State() {
		return nil
	} else if applied == nil {
		return f.store.(Jumper).Jump(next)
	}
	return f.store.Append(next, applied)
}

// Crossed follows a head that a server's ledger has taken without its blocks.
func (f *Feed) Crossed() {
	_ = f.advance(nil, f.State(), nil) // it is stored already
}
