package blocklist

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshlock/internal/core/trust"
)

// Neither of these refusals is the fault of the node that sent the denial.
var (
	// ErrAhead refuses a denial that only a newer checkpoint could bear out. Its sender has that checkpoint, or is lying.
	ErrAhead = errors.New("the denial is newer than this node's head")
	// ErrNoRoom refuses a hold on a ticket for which the node has another.
	ErrNoRoom = errors.New("this node holds another denial on that ticket")
)

// A Fate is what a node does with a denial that it keeps.
type Fate uint8

const (
	// ended is the fate of a denial for which the node has no more use.
	ended Fate = iota
	// Pending is enforced and passed on, and awaits its seal.
	Pending
	// Stale is enforced, but the log cannot seal it and no other node would take it.
	Stale
	// Lapsed blocks nothing, because the log has spent its ticket on another hold.
	Lapsed
	// voided blocks nothing for as long as a removal says so.
	voided
)

// A rule is one denial, with what its kind has to say about it.
type rule interface {
	// refusal says why the list would not take the denial, even with good signatures.
	refusal(*List) error
	fate(*List) Fate
	// The denial names count machines, in rising order of their slots. It asks nothing more for those that are done at a head.
	count() int
	ref(item int) trust.Ref
	done(head *trust.Sight, item int) bool
}

type entry struct {
	rule
	denial trust.Denial
	id     trust.Hash
	// name is its Name.
	name trust.Hash
	now  Fate
	// lapsedAt is the log's date when it lapsed.
	lapsedAt uint64
}

func (e *entry) inForce() bool { return e.now == Pending || e.now == Stale }

// A List is the denials that one node keeps, at its head.
type List struct {
	// head is all that the node has proved, and whole is its newest complete head.
	head, whole *trust.Sight
	// entries are in the order of their arrival.
	entries []*entry
	cancels cancels
	index
}

// New returns an empty list at a head.
func New(head *trust.Sight) *List {
	l := &List{head: head, whole: head.Whole()}
	l.reindex()
	return l
}

// Clone returns a list that later changes to this one leave alone.
func (l *List) Clone() *List {
	clone := &List{head: l.head, whole: l.whole, cancels: cancels{l.cancels.logged, maps.Clone(l.cancels.seen)}}
	for _, e := range l.entries {
		clone.entries = append(clone.entries, new(*e))
	}
	clone.reindex()
	return clone
}

func (l *List) newEntry(d trust.Denial) *entry {
	e := &entry{denial: d, id: d.ID(), now: Pending}
	if e.name = e.id; trust.TwinOf(d) != nil {
		e.name = Name(d)
	}
	switch d := d.(type) {
	case *trust.Hold:
		e.rule = l.newHold(d)
	case *trust.Order:
		e.rule = order{d}
	case *trust.Removal:
		e.rule = removal{change: &d.Change, mandate: &d.Mandate}
	case *trust.Disablement:
		e.rule = secret{Secret: d.Secret}
	case *trust.OldDenial:
		e.rule = oldRule(d)
	}
	return e
}

// An Outcome is what became of one denial that was added. One that is known already, or has ended, is neither news nor an error.
type Outcome struct {
	News bool
	Err  error
}

// Add verifies denials and takes them in turn. It checks their signatures as one batch, and none of a denial that it would refuse anyway.
func (l *List) Add(v *trust.Verifier, denials ...trust.Denial) []Outcome {
	entries, outcomes := make([]*entry, len(denials)), make([]Outcome, len(denials))
	var batch []trust.Denial
	wanted := map[trust.Hash]trust.Denial{}
	for i, d := range denials {
		e := l.newEntry(l.paired(d))
		if entries[i], outcomes[i] = e, l.weigh(e); outcomes[i].News && wanted[e.id] == nil {
			wanted[e.id], batch = e.denial, append(batch, Forms(e.denial)...)
		}
	}
	verified := len(wanted) > 1 && l.head.VerifyDenials(v, batch...) == nil
	for i, e := range entries {
		if i > 0 {
			outcomes[i] = l.weigh(e) // an earlier one may have taken its room
		}
		if !outcomes[i].News {
			continue
		}
		if !verified || wanted[e.id] != e.denial {
			if err := l.verify(v, e.denial); err != nil {
				outcomes[i] = Outcome{Err: err}
				continue
			}
		}
		l.enter(e)
	}
	return outcomes
}

func (l *List) verify(v *trust.Verifier, d trust.Denial) error {
	err := l.head.VerifyDenials(v, Forms(d)...)
	if errors.Is(err, trust.ErrWrongEpoch) && l.whole != l.head {
		return l.whole.VerifyDenials(v, Forms(d)...)
	}
	return err
}

// weigh returns the outcome of a denial whose signatures are good.
func (l *List) weigh(e *entry) Outcome {
	if l.has(e) {
		return Outcome{}
	}
	if _, isSecret := e.rule.(secret); !isSecret && slices.Contains([]Fate{ended, Lapsed}, e.fate(l)) {
		return Outcome{}
	}
	if l.CalledOff(e.denial) {
		return Outcome{Err: trust.ErrDiscarded}
	}
	err := cmp.Or(checkTwin(e.denial), e.refusal(l))
	return Outcome{News: err == nil, Err: err}
}

// has is false of a known denial that now comes with its twin, which anyone on the way could have stripped.
func (l *List) has(e *entry) bool { return l.byID[e.id] != nil && l.byID[e.id] == l.byID[e.name] }

// enter puts a denial in the place of any other form of it.
func (l *List) enter(e *entry) {
	_, isRemoval := e.rule.(removal)
	if !isRemoval && l.byID[e.id] == nil && l.byID[e.name] == nil {
		l.entries = append(l.entries, e)
		l.place(e)
		return
	}
	l.entries = append(slices.DeleteFunc(l.entries, func(other *entry) bool { return other.id == e.id || other.id == e.name }), e)
	l.reindex()
	l.review(nil)
}

// A Change is what a store must do after a step of the list.
type Change struct {
	// Ended are the denials that the head has ended. A store may keep them, since a start at that head ends them again.
	Ended []trust.Hash
	// Leftovers take the places of the Replaced, which must not come back at a start. Nothing replaces one that was called off.
	Leftovers []trust.Denial
	Replaced  []trust.Hash
}

// Restore puts back denials that the node had stored. It may have enforced them, so they need
// no room and no check, and are in force even if the disk's head is too old to know their signers.
func (l *List) Restore(stored []trust.Denial) (change Change) {
	for _, d := range stored {
		if e := l.newEntry(l.paired(d)); !l.has(e) {
			l.enter(e)
		}
	}
	l.leaveOldOnes(&change, true)
	l.review(&change)
	return change
}

// Advance moves the list to the node's next head, or to new evidence.
func (l *List) Advance(head *trust.Sight) (change Change) {
	last := l.whole
	l.head, l.whole = head, head.Whole()
	if len(l.entries) == 0 {
		return change
	}
	if crossed(last, l.whole) {
		l.leaveBranch(&change, last)
	}
	l.leaveOldOnes(&change, l.whole.Authority().Epoch != last.Authority().Epoch)
	if ids := l.drop(func(e *entry) bool { return l.CalledOff(e.denial) }); len(ids) > 0 {
		change.Replaced = append(change.Replaced, ids...)
		l.reindex()
	}
	l.review(&change)
	return change
}

// review gives each denial its fate at the head, and drops those that have ended if there is a change to note them in.
func (l *List) review(change *Change) {
	for changed := true; changed; { // the end of a removal changes the fates of holds
		changed = false
		for _, e := range l.entries {
			next := e.fate(l)
			if next == Lapsed && e.lapsedAt == 0 {
				e.lapsedAt = l.whole.Header.Time
			}
			if next == Lapsed && l.whole.Header.Time >= e.lapsedAt+uint64(ReportFor.Milliseconds()) {
				next = ended
			}
			changed, e.now = changed || next != e.now, next
		}
		if change != nil && slices.ContainsFunc(l.entries, func(e *entry) bool { return e.now == ended }) {
			change.Ended, changed = append(change.Ended, l.drop(func(e *entry) bool { return e.now == ended })...), true
		}
		if changed {
			l.reindex()
		}
	}
}

// drop takes entries out, and returns every ID under which a store may have them. The caller sees to the index.
func (l *List) drop(unwanted func(*entry) bool) (ids []trust.Hash) {
	l.entries = slices.DeleteFunc(l.entries, func(e *entry) bool {
		if !unwanted(e) {
			return false
		}
		ids = append(ids, slices.Compact([]trust.Hash{e.id, e.name})...)
		return true
	})
	return ids
}

// Get returns a denial that the list keeps, by its own ID or its twin's, or nil.
func (l *List) Get(id trust.Hash) trust.Denial {
	if e := l.byID[id]; e != nil {
		return e.denial
	}
	return nil
}

// All returns the denials that the node must store.
func (l *List) All() (denials []trust.Denial) {
	for _, e := range l.entries {
		denials = append(denials, e.denial)
	}
	return denials
}

// Open returns the Pending denials in the order in which an honest leader seals them: holds, then orders, then removals.
// A node passes them on in that order too, since one that has a removal takes no more holds of that key.
func (l *List) Open() (denials []trust.Denial) {
	var holds, orders, rest []trust.Denial
	for _, e := range l.entries {
		switch {
		case e.now != Pending:
		case e.count() == 0:
			rest = append(rest, e.denial)
		case isHold(e.rule):
			holds = append(holds, e.denial)
		default:
			orders = append(orders, e.denial)
		}
	}
	return slices.Concat(holds, orders, rest)
}
