package fleet

import (
	"math"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/ledger"
)

// leapBlocks is more than a machine replays.
const leapBlocks = 260

// A chronicle is the judge's copy of the log in a fleet from a founding. Sealing hundreds
// of blocks by the protocol would take seconds, so it writes them to the servers' disks.
type chronicle struct {
	applied []trust.Applied
	// states are some heads of the log, with their rosters, for liars to show.
	states []*trust.State
	extras map[trust.PublicKey]*trusttest.Machine
	beside []*trusttest.Machine
}

// followLog brings the chronicle up to the newest block. It cannot if no server has stored that.
func (f *fleet) followLog() bool {
	n, height := f.network, f.newest().height
	for _, s := range slices.Concat(f.replicas, f.signers) {
		if s.noteHeight(); n.State.Height() == height || s.stored < height {
			continue
		}
		log := trusttest.Must(ledger.Open(s.db.Clone(), n.Genesis, n.Verifier))
		next, applied, err := n.State.Rehearse(trusttest.Must(log.Blocks(n.State.Height(), math.MaxInt32)))
		f.record(trusttest.Must(next, err), applied)
	}
	return n.State.Height() == height
}

func (f *fleet) record(next *trust.State, applied []trust.Applied) {
	n, c := f.network, &f.chronicle
	for i := range applied {
		n.Directory.Record(applied[i].Effects)
		n.Blocks = append(n.Blocks, applied[i].SealedBlock)
	}
	if n.State, c.applied = next, append(c.applied, applied...); len(next.Seal.Votes) > 0 {
		c.states = append(c.states, next)
	}
}

// mayLeap reports whether the log is at rest: a vote above its head would make a leap a fork.
func (f *fleet) mayLeap() bool {
	return !slices.ContainsFunc(f.signers, func(s *server) bool { return s.highestAsked > f.newest().height }) && f.followLog()
}

// leap has write add to the log, and then adds more blocks than are replayed, which change the page of every machine that runs.
func (f *fleet) leap(write func()) {
	f.extend(func() {
		write()
		for range leapBlocks {
			f.inscribe(trusttest.Must(f.network.Propose()), trust.Certificate{})
		}
		f.commitRotations()
		f.note("leap", "to height %d", f.network.State.Height())
	})
}

func (f *fleet) commitRotations() *trust.State {
	var rotations []trust.Update
	for _, extra := range f.chronicle.beside {
		if f.network.Credential(extra) != nil { // a thief's flood may have revoked it
			rotations = append(rotations, f.network.Rotate(extra))
		}
	}
	return f.commit(rotations...)
}

// extend stops the servers, has write add to the log, and starts them again at its new head.
func (f *fleet) extend(write func()) {
	servers := slices.Concat(f.replicas, f.signers)
	up := slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return !s.Up() })
	for _, s := range up {
		s.Crash()
	}
	write()
	for _, s := range servers {
		s.noteHeight()
		s.db = s.db.Clone()
		log := trusttest.Must(ledger.Open(s.db, f.network.Genesis, f.network.Verifier))
		trusttest.Must(log, log.Append(f.network.State, f.chronicle.applied[log.State().Height():]))
	}
	for _, s := range up {
		s.Restart()
	}
}

// commit seals one block while the log is extended, and returns the head that it makes.
func (f *fleet) commit(updates ...trust.Update) *trust.State {
	p := trusttest.Must(f.network.Propose(updates...))
	f.inscribe(p, f.network.Seal(&p.Block))
	return f.network.State
}

func (f *fleet) inscribe(p *trust.Proposal, seal trust.Certificate) {
	f.record(p.Adopt(seal))
	hash := p.Header.Hash()
	f.notary.blocks[hash], f.notary.sealed = &p.Block, append(f.notary.sealed, hash)
}

// target is a machine's admission, if the chronicle still has it in.
func (f *fleet) target(m *machine) (trust.Target, bool) {
	if k := f.network.Directory.ByIdentity(m.Key); k != nil {
		return k.Target(), true
	}
	return trust.Target{}, false
}

// commitRevocation spends a signer's oldest ticket on a machine, if that is still in.
func (f *fleet) commitRevocation(by trust.SignerID, m *machine) *trust.State {
	target, in := f.target(m)
	if !in {
		return f.network.State
	}
	m.doomed = true
	return f.commit(f.holdOn(f.network.State.Summary.Tickets(by).Unspent[0], by, target.Ref()).Update(nil))
}

// commitRetirement removes a signer and cuts off none of its vouches.
func (f *fleet) commitRetirement(gone, successor *server) *trust.State {
	gone.removed, gone.cutOff = true, f.network.State.Height()
	return f.commit(f.network.Remove(gone.id, successor.id, gone.cutOff, false))
}

// commitTheft removes a signer as stolen from the start, and keeps some of its machines. It returns the removal as nodes would have taken it before its seal.
func (f *fleet) commitTheft(gone, successor *server, kept ...*machine) trust.Denial {
	n := f.network
	var revouches []trust.Revouch
	for _, m := range kept {
		if k := n.Directory.ByIdentity(m.Key); k != nil && k.Voucher == gone.id {
			revouches = append(revouches, trust.Revouch{Machine: k.Target(), Voucher: successor.id, Vouch: n.Signers[successor.id].Signing.Sign(k.VouchStatement(n.ID))})
		}
	}
	gone.removed = true
	u := n.Remove(gone.id, successor.id, 0, true, revouches...)
	removal := n.Denial(u)
	f.commit(u)
	return removal
}
