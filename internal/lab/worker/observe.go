package worker

import (
	"math/big"
	"sync/atomic"

	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
	"meshlock/internal/role/agent"
)

// observed is what the agent has told in one life.
type observed struct {
	// stored is the height on its disk, and enforced the one that its gate goes by.
	stored, enforced atomic.Uint64
	// news counts the heads and the evidence.
	news        int
	provedPages provedPages
	peerSlots   map[uint32]peerProofs
	// denied has two bits for each denial: recorded as enforced, and as stored.
	denied big.Int
}

func (l *life) observer() agent.Observer {
	w := l.worker
	return agent.Observer{
		Enforced:  l.noteEnforced,
		Evidence:  l.noteEvidence,
		Denied:    l.noteDenied,
		Taking:    l.env.tracer.note,
		PeerAdded: l.notePeer,
		Head: func(state *trust.Sight, applied []trust.Applied) {
			w.record.Adopt(l.ID, w.clock.Now(), record.HeadOf(state))
			l.stored.Store(state.Height())
			l.storedPages.cover(state.Height())
			l.rotations.noteBlocks(l.credential.Load(), applied)
		},
		Waiting: l.env.hurry,
		Credential: func(credential *trust.Credential) {
			l.credential.Store(credential)
			l.signal()
		},
		Rotation: func(step agent.RotationStep, update *trust.Update) {
			l.env.hurry()
			if step == agent.RotationAcknowledged || step == agent.RotationSwitched {
				l.rotations.noteAnswer(update.Claim.Generation, w.clock.Now())
			}
		},
		Lock: func(on bool) { w.record.Add(record.Lock{Machine: l.ID, At: w.clock.Now(), Off: !on}) },
		Alarm: func(alarm agent.Alarm) {
			w.record.Add(record.Alarm{Machine: l.ID, At: w.clock.Now(), Kind: string(alarm)})
		},
	}
}

func (l *life) noteEnforced(e agent.Enforcement) {
	var flags record.Flags
	if e.Replayed {
		flags |= record.Replayed
	}
	l.worker.record.Enforce(l.ID, l.worker.clock.Now(), record.HeadOf(e.Head), flags)
	l.enforced.Store(e.Head.Height())
	l.news++
	if l.provedPages.cover(e.Head.Height()); l.provedPages.newest > 0 && l.agent != nil && l.agent.Head().Known.Whole() {
		l.noteEvidence(e.Head, false) // it has dropped evidence above this head, which it does not tell
	}
}

func (l *life) noteDenied(machines []trust.Ref, stored bool) {
	number := l.worker.record.Denial(machines)
	bit, flags := 2*int(number), record.Flags(0)
	if stored {
		bit, flags = bit+1, record.Stored
	}
	if l.denied.Bit(bit) == 0 {
		l.denied.SetBit(&l.denied, bit, 1)
		l.worker.record.Deny(l.ID, l.worker.clock.Now(), number, flags)
		if !stored {
			l.noteHop(number)
		}
	}
}
