package blocklist_test

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// A log is a real sealed log that never changes. Runs of the model share it, and what was sealed after it.
type log struct {
	*trusttest.Network
	applied []trust.Applied
	next    map[trust.Hash]*log
	// sights holds its checkpoint, without pages, as evidence above earlier heads.
	sights map[*log]*trust.Sight
}

func firstLog() (*log, []*trusttest.Machine) {
	n := trusttest.New(1, 4, func(a *trust.Authority) { a.Policy.Budget, a.Policy.Rest = 2, 0 })
	machines := []*trusttest.Machine{n.NewMachine("oslo"), n.NewMachine("oslo")}
	return &log{Network: n, applied: []trust.Applied{n.BeginRun("first"), n.Commit(n.Admit(0, machines...))}}, machines
}

// grow returns a copy of the log with more blocks, or nil if the rules refuse them. The key names those blocks.
func (l *log) grow(key trust.Hash, commit func(*log) bool) *log {
	if next, known := l.next[key]; known {
		return next
	}
	n := *l.Network
	n.Blocks = slices.Clip(n.Blocks)
	n.Directory = trust.NewDirectory(n.Begin(), func(h trust.Head) bool { return h.Height <= n.State.Height() && n.HeadAt(h.Height) == h })
	for i := range l.applied {
		n.Directory.Record(l.applied[i].Effects)
	}
	next := &log{Network: &n, applied: slices.Clip(l.applied)}
	if !commit(next) {
		next = nil
	}
	if l.next == nil {
		l.next = map[trust.Hash]*log{}
	}
	l.next[key] = next
	return next
}

func (l *log) commit(updates ...trust.Update) bool {
	if _, err := l.Propose(updates...); err != nil {
		return false
	}
	l.applied = append(l.applied, l.Commit(updates...))
	return true
}

func (l *log) then(u *trust.Update) *log {
	return l.grow(u.Hash(), func(next *log) bool { return next.commit(*u) })
}

// thenChange seals an approved change, which a name stands for.
func (l *log) thenChange(name string, edit func(*trust.Change)) *log {
	return l.grow(keyOf(name), func(next *log) bool { return next.commit(next.Change(edit)) })
}

func (l *log) thenReturn(signer trust.SignerID) *log {
	return l.grow(keyOf("return"+string(rune(signer))), func(next *log) bool { return next.commit(next.Return(signer)) })
}

// restored is the log of servers that have started again from this one.
func (l *log) restored() *log {
	return l.grow(keyOf("restore"), func(next *log) bool {
		next.applied = append(next.applied, next.BeginRun("restored"))
		return true
	})
}

// healed supersedes a rival as honest signers would. It is nil while approvers have something to repeat.
func (l *log) healed(rival *log) *log {
	return l.grow(rival.State.Head().Hash, func(next *log) bool {
		heal := supersede.NextHeal(supersede.Log{Head: l.State, Directory: l.Directory, Fork: l.fork}, rival.State, supersede.Disowned)
		if heal == nil || heal.Final == nil || !next.commit(next.VoteFor(heal)) {
			return false
		}
		for next.State.Height() <= rival.State.Height() {
			next.commit()
		}
		return true
	})
}

// fork is what a signer reads from its blocks about the time at which two logs parted.
func (l *log) fork(p supersede.Parting) *supersede.Fork {
	stateAt := func(height uint64) *trust.State {
		state, _, err := l.Begin().Rehearse(l.Blocks[:height])
		return trusttest.Must(state, err)
	}
	fork := &supersede.Fork{Early: stateAt(p.Likely), Late: stateAt(p.AtMost)}
	for _, block := range l.Blocks[p.Likely:] {
		for _, e := range trusttest.Must(block.Entries()) {
			if e.Update.Heal != nil {
				fork.Heals = append(fork.Heals, e.Update.Heal)
			}
		}
	}
	return fork
}

// above returns what a node at an earlier whole head has, once it has this log's checkpoint and none of its pages.
func (l *log) above(whole *log) *trust.Sight {
	if l.sights == nil {
		l.sights = map[*log]*trust.Sight{}
	}
	if l.sights[whole] == nil {
		evidence := &trust.Evidence{Checkpoints: trust.Above(l.State.Proof(), whole.State.Height()), Proof: l.State.Known.Prove(roster.Wants(nil))}
		l.sights[whole] = trusttest.Must(whole.State.Learn(l.Verifier, evidence))
	}
	return l.sights[whole]
}

func (l *log) standing(k *trust.Credential) roster.Standing {
	return l.State.Roster.Entry(k.Slot).Standing
}

func keyOf(name string) (key trust.Hash) {
	copy(key[:], name)
	return key
}
