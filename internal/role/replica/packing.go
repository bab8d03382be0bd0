package replica

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

// A packing fills one block from the leader's denials and the pool.
type packing struct {
	head    *trust.State
	denials sealable
	// waits reports a change that is to stay out of this block.
	waits func(*submission) bool
	// objection says why the leader's denials, or signers whose votes are needed, keep an update out.
	objection func(*trust.Update) error
	// keptOut and barred are the ledger's.
	keptOut func(trust.Action) (uint64, error)
	barred  func(*trust.Update) (bool, error)
	builder *trust.Builder
	// refused holds what cannot follow the updates before it in this block. That
	// becomes true of the log only if the block is sealed.
	refused []refusal
	// tried has what became of each denial's update.
	tried map[trust.Hash]error
}

type refusal struct {
	submission *submission
	cause      error
}

// pack takes the leader's holds and orders, then the other urgent updates, then the best authority change, which ends a block,
// and then routine updates. A recovery goes before all: signers may accept nothing else.
// It reports whether it left routine updates out for the sake of urgent ones,
// which it does only if it may hurry.
func (k *packing) pack(p *pool, mayHurry bool) (hurried bool) {
	p.tidy()
	var control, routine [][]*submission
	var changes []*submission
	for _, l := range p.lanes {
		switch l.class {
		case classControl, classApproved:
			control = append(control, l.queue)
		case classChange:
			changes = slices.DeleteFunc(slices.Clone(l.queue), k.waits)
		default:
			routine = append(routine, l.queue)
		}
	}
	k.sortRivals(changes)
	recovers := func(s *submission) bool { return s.update.Recovers() }
	k.takeInTurn([][]*submission{slices.DeleteFunc(slices.Clone(changes), func(s *submission) bool { return !recovers(s) })})
	// A change would make the orders stale, so it waits until a block has had room for them all.
	allTaken := k.takeDenials(k.denials.revocations)
	if k.takeInTurn(control); allTaken {
		k.takeDenials(slices.Concat(k.denials.removals, k.denials.released))
		k.takeInTurn([][]*submission{slices.DeleteFunc(changes, recovers)})
	}
	if mayHurry && k.builder.Len() > 0 && p.backlog(k.head).routine > companyItems {
		return true
	}
	k.takeInTurn(routine)
	return false
}

// takeDenials seals denials without their authors, and reports whether the block had room for all.
// One that the log refuses stays in force, and holds nothing back.
func (k *packing) takeDenials(updates []trust.Update) bool {
	allTaken := true
	for i := range updates {
		var err error = trust.ErrBlockFull
		if allTaken && k.builder.Len() < blockItems {
			err = k.add(&updates[i])
		}
		k.tried[updates[i].Hash()], allTaken = err, !errors.Is(err, trust.ErrBlockFull)
	}
	return allTaken
}

// takeInTurn takes one update from each queue in turn, up to blockItems. Each
// block starts at another queue, so large batches cannot starve the others.
func (k *packing) takeInTurn(queues [][]*submission) {
	turn, items := int(k.head.Height()%(1<<30)), 0
	for items < blockItems {
		if queues = slices.DeleteFunc(queues, func(q []*submission) bool { return len(q) == 0 }); len(queues) == 0 {
			return
		}
		turn %= len(queues)
		s := queues[turn][0]
		queues[turn] = queues[turn][1:]
		switch err := k.take(s); {
		case err == nil:
			items += max(s.update.Items(), 1)
		case errors.Is(err, trust.ErrBlockFull), errors.Is(err, trust.ErrNumberEarly):
			queues[turn] = nil
		default:
			k.refused = append(k.refused, refusal{s, err})
			items++ // checking it took as long
		}
		turn++
	}
}

// take adds a submission, unless it has been tried as a denial. A hold goes in only as one, since a removal may have voided it.
func (k *packing) take(s *submission) error {
	if err, tried := k.tried[s.hash]; tried {
		return err
	} else if s.update.Kind == trust.KindHold {
		return cmp.Or(k.head.Summary.CheckHold(s.update.Hold), trust.ErrSignerSuspended.Err())
	}
	return k.add(s.update)
}

func (k *packing) add(u *trust.Update) error {
	if err := cmp.Or(u.CheckNewKeys(k.head.Authority()), k.objection(u)); err != nil {
		return err
	}
	if height, err := k.keptOut(u.Action()); err != nil || height > 0 && u.Warrant.Nonce < ledger.NonceAfter(height) {
		return cmp.Or(err, trust.ErrDenied.Err())
	}
	if barred, err := k.barred(u); err != nil || barred {
		return cmp.Or(err, trust.ErrAmendedSince.Err())
	}
	_, err := k.builder.AddChecked(u)
	return err
}

// sortRivals puts authority changes in the order of the fork choice.
func (k *packing) sortRivals(changes []*submission) {
	authority := k.head.Authority()
	slices.SortFunc(changes, func(a, b *submission) int {
		if sealing.Prefer(sealing.ChangeRival(authority, a.update), sealing.ChangeRival(authority, b.update)) {
			return -1
		}
		return 1
	})
}
