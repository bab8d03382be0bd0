package vote

import (
	"cmp"

	"meshlock/internal/core/supersede"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A Healer votes to supersede rival branches.
type Healer struct {
	se *Sealer
	// forks has, by the heights of a parting, what has been read for the rivals of the last vote.
	forks map[[2]uint64]*forkReading
	// reading says that the next few blocks are due to be read.
	reading bool
}

// NewHealer returns one that votes with a Sealer's key.
func NewHealer(se *Sealer) *Healer { return &Healer{se: se} }

// Vote votes for the next heal of the highest rival head that needs no approvers first.
// Call it every second while the feed has rivals, since a vote counts only in its own run and epoch.
func (h *Healer) Vote() {
	v := h.se.view
	id, err := v.ID()
	if err != nil || !h.se.Sound() {
		return
	}
	earlier := h.forks
	h.forks = map[[2]uint64]*forkReading{}
	log := supersede.Log{Head: v.Head(), Directory: v.Ledger.Directory(), Records: v.Ledger.Records(), Fork: func(p supersede.Parting) *supersede.Fork {
		heights := [2]uint64{p.Likely, p.AtMost}
		if h.forks[heights] = cmp.Or(h.forks[heights], earlier[heights], &forkReading{parting: p, walked: p.Likely}); !h.read(h.forks[heights]) {
			return nil
		}
		return &h.forks[heights].Fork
	}}
	var heal *trust.Heal
	for _, rival := range v.Feed.Rivals() {
		if heal = supersede.NextHeal(log, rival, v.Feed.Standing(&rival.Trail)); heal != nil {
			heal.Votes = []trust.Vote{{Signer: id, Signature: h.se.key.Sign(heal.Statement(log.Head.Network, &log.Head.Summary))}}
			break
		}
	}
	for _, link := range v.Replicas() {
		node.Send(link, &wire.HealVote{Heal: heal})
	}
}

// read reports whether a fork has been read up to the head. A long log takes seconds, so the rest is read between other work.
func (h *Healer) read(f *forkReading) (done bool) {
	v := h.se.view
	done, err := f.step(v.Ledger.Ledger)
	if done || v.Fatal(err) != nil || h.reading {
		return done
	}
	h.reading = true
	v.Env.After(0, func() {
		if h.reading = false; h.read(f) {
			h.Vote()
		}
	})
	return false
}

// A forkReading is a Fork as far as it has been read.
type forkReading struct {
	supersede.Fork
	parting supersede.Parting
	// walked is the height up to which it has the Heals.
	walked uint64
}

// step reads a few blocks for each part that is unfinished.
func (f *forkReading) step(log *ledger.Ledger) (done bool, err error) {
	if f.Early == nil {
		f.Early, err = log.StateBelow(f.parting.Likely)
	}
	if err == nil && f.Early.Height() < f.parting.Likely {
		f.Early, err = log.Rehearse(f.Early, f.parting.Likely)
	}
	if err != nil || f.Early.Height() < f.parting.Likely {
		return false, err
	}
	if f.Late = cmp.Or(f.Late, f.Early); f.Late.Height() < f.parting.AtMost {
		f.Late, err = log.Rehearse(f.Late, f.parting.AtMost)
	}
	if err == nil && f.walked < log.State().Height() {
		f.walked, err = log.Walk(f.walked, func(_ uint64, e *trust.Entry) {
			if e.Update.Heal != nil {
				f.Heals = append(f.Heals, e.Update.Heal)
			}
		})
	}
	return err == nil && f.Late.Height() == f.parting.AtMost && f.walked == log.State().Height(), err
}
