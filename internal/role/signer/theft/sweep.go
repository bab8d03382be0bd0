package theft

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/rows"
	"meshlock/internal/role/signer/view"
)

// voteEvery is how often a vote is repeated, since it counts only until the next heal.
const voteEvery = time.Second

// A Sweeper votes to end the leftovers of each stolen signer's removal, until there are none.
// It reads no block from before the latest recovery, so all signers find the same.
type Sweeper struct {
	view *view.View
	vote func(*trust.Heal)
	// swept has the removals that have left nothing, and open the traces of the others, as they were in an epoch.
	swept map[trust.Hash]bool
	open  map[trust.Hash]*trace
	epoch uint32
	busy  bool
}

// Start returns a Sweeper that goes on where the signer's last one stopped.
func Start(v *view.View, vote func(*trust.Heal)) (*Sweeper, error) {
	stored, err := rows.Load[trust.Hash](v.Disk, rows.Swept)
	s := &Sweeper{view: v, vote: vote, swept: map[trust.Hash]bool{}}
	for _, removal := range stored {
		s.swept[*removal] = true
	}
	s.Advanced()
	return s, err
}

// Advanced follows each new head.
func (s *Sweeper) Advanced() {
	head := s.view.Head()
	if s.epoch == head.Authority().Epoch {
		return
	}
	s.epoch, s.open = head.Authority().Epoch, beginTraces(s.view.Ledger.Ledger)
	if maps.DeleteFunc(s.open, func(removal trust.Hash, _ *trace) bool { return s.swept[removal] }); len(s.open) > 0 && !s.busy {
		s.busy = true
		s.view.Env.Post(s.sweep)
	}
}

// beginTraces begins a trace for each stolen signer. Its key names the signer, and the block that last set the cut-off.
func beginTraces(log *ledger.Ledger) map[trust.Hash]*trace {
	head, traces := log.State(), map[trust.Hash]*trace{}
	for id := range trust.SignerID(len(head.Authority().Signers)) {
		handOver := head.Authority().HandOver(id)
		if handOver == nil || !handOver.Stolen || !head.Authority().HasTickets() {
			continue
		}
		at := len(head.Epochs) - 1
		for at > 0 && !slices.Contains(head.Epochs[at-1].Summary.Authority.NewHandOvers(&head.Epochs[at].Summary.Authority), id) {
			at--
		}
		name := trust.HashOf("theft", codec.Func(func(c *codec.Coder) {
			head.Epochs[at].Header.Code(c)
			codec.Uint(c, &id)
		}))
		traces[name] = newTrace(log, id, handOver.CutOff.Height, max(handOver.CutOff.Height, head.Summary.Recovered()))
	}
	return traces
}

// sweep reads only a few blocks at a time, so that a long trace holds up no vote.
func (s *Sweeper) sweep() {
	pause := voteEvery
	for _, removal := range slices.SortedFunc(maps.Keys(s.open), func(a, b trust.Hash) int { return slices.Compare(a[:], b[:]) }) {
		t := s.open[removal]
		if t.behind() && s.view.Fatal(t.step()) != nil {
			return
		}
		if t.behind() {
			pause = 0
		} else if ends := t.ends(); len(ends) > 0 {
			s.vote(trust.HealOf(removal, ends))
		} else {
			s.swept[removal] = true
			rows.Put(s.view.Disk, rows.Key(rows.Swept, removal), &removal)
			delete(s.open, removal)
		}
	}
	if s.busy = len(s.open) > 0; s.busy {
		s.view.Env.After(pause, s.sweep)
	}
}

// ends returns as many as one heal holds. A log that still supports agents of 0.9.1 can hold no suspension, so it revokes.
func (t *trace) ends() (ends []trust.HealEnd) {
	head := t.log.State()
	for _, l := range t.leftovers(&trust.Change{Authority: *head.Authority()}) {
		end := trust.HealEnd{Machine: l.Target().Ref()}
		if l.Holder != 0 && head.Settings().OldAgentsEnded {
			end.Standing = roster.Standing{Holder: l.Holder, Times: head.Roster.Entry(l.Slot).Standing.Times}
		}
		if l.Holder != 0 {
			ends = append(ends, end)
		}
		if l.Tags != "" {
			ends = append(ends, trust.HealEnd{Machine: end.Machine, Untag: l.Tags})
		}
	}
	return ends[:min(len(ends), trust.MaxItems)]
}
