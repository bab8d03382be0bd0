package replica

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/denial"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
)

// A packing fills one block from the pool.
type packing struct {
	// released are the signers whose denials stay out of this block.
	released []trust.SignerID
	head     *trust.State
	denials  *denial.Set
	sealable []trust.Update
	setAside func(*trust.Update) error
	inTurn   func(changes []*submission) []*submission
	builder  *trust.Builder
	revoked  map[trust.Target]bool // in this block
	// refused holds what cannot follow the updates before it in this block. That
	// becomes true of the log only if the block is sealed.
	refused []refusal
}

type refusal struct {
	submission *submission
	cause      error
}

// pack takes the leader's denials, then submitted revocations, then the best authority change, which ends a block,
// and then routine updates. A recovery goes before all: signers may accept nothing else.
// It reports whether it left routine updates out for the sake of urgent ones,
// which it does only if it may hurry.
func (k *packing) pack(p *pool, mayHurry bool) (hurried bool) {
	p.tidy()
	var control, routine [][]*submission
	var changes []*submission
	for _, l := range p.lanes {
		switch l.class {
		case classControl:
			control = append(control, l.queue)
		case classChange:
			changes = slices.Clone(l.queue)
		default:
			routine = append(routine, l.queue)
		}
	}
	k.sortRivals(changes)
	changes = k.inTurn(changes)
	recovers := func(s *submission) bool { return s.update.Recovers() }
	k.takeInTurn([][]*submission{slices.DeleteFunc(slices.Clone(changes), func(s *submission) bool { return !recovers(s) })})
	k.takeDenials()
	k.takeInTurn(control)
	k.takeInTurn([][]*submission{slices.DeleteFunc(changes, recovers)})
	if mayHurry && k.builder.Len() > 0 && p.backlog(k.head).routine > companyItems {
		return true
	}
	k.takeInTurn(routine)
	return false
}

// takeDenials seals releases and single signers' denials without their authors. They go before any submitted
// revocation, so a thief cannot overtake a denial that the leader already holds. Nobody waits for an answer.
func (k *packing) takeDenials() {
	for _, u := range k.sealable {
		if k.builder.Len() < blockItems && (u.Kind != trust.KindDenial || !slices.Contains(k.released, u.Signer)) {
			_ = k.add(&u) // the denial stays in force, and the next block tries it again
		}
	}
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
		if queues[turn] = queues[turn][1:]; k.repeats(s) {
			s.repeatedAt = cmp.Or(s.repeatedAt, s.asked)
			continue
		}
		switch err := k.add(s.update); {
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

func (k *packing) add(u *trust.Update) error {
	if err := u.CheckNewKeys(k.head.Authority()); err != nil {
		return err
	}
	if err := cmp.Or(k.denials.CheckUpdate(u, k.builder.Meant), k.setAside(u)); err != nil {
		return err
	}
	outcomes, err := k.builder.AddChecked(u)
	for i := range min(len(outcomes), len(u.Targets)) {
		if outcomes[i].Refusal == 0 {
			k.revoked[u.Targets[i]] = true
		}
	}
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
