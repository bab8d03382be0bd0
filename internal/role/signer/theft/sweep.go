package theft

import (
	"iter"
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

// Traced is the least nonce of a removal whose plan has named its leftovers, and whose block has all that approvers keep.
// A removal that 0.10.0 drafted has neither, so signers take nothing away on its account.
const Traced = 1 << 31

// A Sweeper votes to end the leftovers of each Traced removal, until there are none.
// It reads no block from before the latest recovery, so all signers find the same.
type Sweeper struct {
	view *view.View
	vote func(*trust.Heal)
	// swept has the removals that have left nothing, and open the traces of the others, as they were in an epoch.
	swept map[trust.Hash]bool
	open  map[trust.Hash]*trace
	// recalled has, by stolen signer, a trace up to its removal, once a reinstatement has needed that.
	recalled map[trust.SignerID]*trace
	epoch    uint32
	busy     bool
}

// Start returns a Sweeper that goes on where the signer's last one stopped.
func Start(v *view.View, vote func(*trust.Heal)) (*Sweeper, error) {
	stored, err := rows.Load[trust.Hash](v.Disk, rows.Swept)
	s := &Sweeper{view: v, vote: vote, swept: map[trust.Hash]bool{}}
	for _, removal := range stored {
		s.swept[*removal] = true
	}
	v.WithoutStolenTags = s.withoutStolenTags
	s.Advanced()
	return s, err
}

// Advanced follows each new head.
func (s *Sweeper) Advanced() {
	head := s.view.Head()
	if s.epoch == head.Authority().Epoch {
		return
	}
	s.epoch, s.open, s.recalled = head.Authority().Epoch, beginTraces(s.view.Ledger.Ledger), map[trust.SignerID]*trace{}
	if maps.DeleteFunc(s.open, func(removal trust.Hash, _ *trace) bool { return s.swept[removal] }); len(s.open) > 0 && !s.busy {
		s.busy = true
		s.view.Env.Post(s.sweep)
	}
}

// removals yields each stolen signer, with the block that last set its cut-off.
func removals(head *trust.State) iter.Seq2[trust.SignerID, *trust.Header] {
	return func(yield func(trust.SignerID, *trust.Header) bool) {
		for id := range trust.SignerID(len(head.Authority().Signers)) {
			if handOver := head.Authority().HandOver(id); handOver == nil || !handOver.Stolen {
				continue
			}
			at := len(head.Epochs) - 1
			for at > 0 && !slices.Contains(head.Epochs[at-1].Summary.Authority.NewHandOvers(&head.Epochs[at].Summary.Authority), id) {
				at--
			}
			if !yield(id, &head.Epochs[at].Header) {
				return
			}
		}
	}
}

// sharedTrace begins a trace of the blocks that every signer has.
func sharedTrace(log *ledger.Ledger, id trust.SignerID) *trace {
	head := log.State()
	cutOff := head.Authority().HandOver(id).CutOff.Height
	return newTrace(log, id, cutOff, max(cutOff, head.Summary.Recovered()))
}

// beginTraces begins one for each Traced removal. Its key names the signer and the removal's block.
func beginTraces(log *ledger.Ledger) map[trust.Hash]*trace {
	traces := map[trust.Hash]*trace{}
	for id, header := range removals(log.State()) {
		traced := func(e *trust.Entry) bool {
			return e.Update.Change != nil && e.Update.Warrant != nil && e.Update.Warrant.Nonce >= Traced
		}
		if _, err := log.Find(header.Height, traced); err == nil { // a block that cannot be read is reported by whoever next needs it
			traces[trust.HashOf("theft", codec.Func(func(c *codec.Coder) {
				header.Code(c)
				codec.Uint(c, &id)
			}))] = sharedTrace(log, id)
		}
	}
	return traces
}

// withoutStolenTags is for a machine that had gone by a removal, and so escaped its sweep.
func (s *Sweeper) withoutStolenTags(m ledger.Machine, tags trust.Tagging) trust.Tagging {
	for id, header := range removals(s.view.Head()) {
		if m.End.Height > header.Height || tags.Grants.Tags(s.view.Head().Authority().HandOver(id).EndsGrant) == "" {
			continue
		}
		if s.recalled[id] == nil {
			s.recalled[id] = sharedTrace(s.view.Ledger.Ledger, id)
		}
		t := s.recalled[id]
		for t.reached < header.Height {
			if s.view.Fatal(t.step()) != nil {
				return trust.Tagging{Term: tags.Term}
			}
		}
		tags.Tags = tags.Tags.Without(t.tagged[identityOf(m.Identity)].among(tags.Grants))
	}
	return tags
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
