package trust

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
)

// LapseReport is how long, by the log's dates, a denial whose signatures no longer count is still reported.
const LapseReport = 24 * time.Hour

// Denials is what a node knows of them, at its head. Whom it refuses depends on that
// alone, and not on the order in which they came.
//
// A denial is open until the head settles it or its signatures stop counting. Open ones are
// passed on, and all are in force but a signer's lone ones beyond its budget. One that ends with its
// machine still in has lapsed, and is kept only to be reported.
//
// Adding one, and following a block, cost the same however many are open. A jump, an authority
// change and a removal look at each again.
type Denials struct {
	head        *Sight
	byID        map[Hash]*known
	anyRemovals []*Denial
	// pardons are left from 0.5.0, and never open.
	pardons []*Denial

	// These hold only what is open.
	bySlot   map[uint32][]naming
	unseen   map[uint64][]naming   // machines that are known only above the head, by that height
	queues   map[SignerID][]*known // each signer's earliest lone denial of each machine, the earliest first
	removals []*known
	secrets  int
	others   int // all but lone ones
	sum      [4]uint64

	// spilt counts the lone denials that earlier ones have pushed out of each queue.
	spilt     map[SignerID]int
	forgotten []Hash
}

type known struct {
	*Denial
	id   Hash
	open bool
	// left counts its entries in bySlot.
	left int
}

// A naming is one machine of one denial.
type naming struct {
	by *known
	*Target
}

// earlier is the one fixed order. Removals come first, since they can void lone denials.
func earlier(a, b *known) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Issued, b.Issued), bytes.Compare(a.id[:], b.id[:]))
}

// NewDenials returns an empty set at a head.
func NewDenials(head *Sight) *Denials {
	set := &Denials{head: head}
	set.Restore(nil)
	return set
}

// Restore puts back denials that this node has verified before, and looks at all again.
func (set *Denials) Restore(denials []*Denial) {
	all := slices.Collect(maps.Values(set.byID))
	for _, d := range denials {
		all = append(all, &known{Denial: d, id: d.ID()})
	}
	slices.SortFunc(all, earlier)
	*set = Denials{head: set.head, forgotten: set.forgotten,
		byID: map[Hash]*known{}, bySlot: map[uint32][]naming{}, unseen: map[uint64][]naming{},
		queues: map[SignerID][]*known{}, spilt: map[SignerID]int{}}
	for _, old := range slices.CompactFunc(all, func(a, b *known) bool { return a.id == b.id }) {
		k := &known{Denial: old.Denial, id: old.id}
		switch set.byID[k.id] = k; {
		case k.Pardon() && !k.settled(set.head):
			set.pardons = append(set.pardons, k.Denial)
		case k.settled(set.head), set.outdone(k), slices.ContainsFunc(set.pardons, k.pardonedBy), k.CheckSigners(set.head.Authority()) != nil && !reportsLapses(set.head):
			set.forget(k)
		case set.check(k) == nil:
			set.insert(k)
		}
		if k.Kind == DenyRemoval && set.byID[k.id] != nil {
			set.anyRemovals = append(set.anyRemovals, k.Denial)
		}
	}
}

func reportsLapses(s *Sight) bool {
	return s.Header.Time < s.Epochs[len(s.Epochs)-1].Header.Time+uint64(LapseReport.Milliseconds())
}

// Add verifies a denial and reports whether it was news. One that is known, settled
// or too late in its signer's order is no error, and costs no signature check.
func (set *Denials) Add(v *Verifier, d *Denial) (news bool, err error) {
	if d.Pardon() || d.Kind == DenyCarried {
		return false, nil
	}
	k := &known{Denial: d, id: d.ID()}
	if held := set.byID[k.id]; held != nil && held.open || d.Kind != DenyDisable && d.settled(set.head) {
		return false, nil
	}
	if err := set.check(k); err != nil || set.outdone(k) || d.Kind == DenyLone && set.rank(k) >= set.room() {
		return false, err
	}
	if err := d.verify(v, set.head); err != nil {
		return false, err
	}
	if set.byID[k.id] = k; d.Kind == DenyRemoval {
		set.Restore(nil)
	} else {
		set.insert(k)
	}
	return true, nil
}

// check says why a denial cannot be open.
func (set *Denials) check(k *known) error {
	stolen := func(r *known) bool { return r.Removes(k.Signer) != nil && r.Removes(k.Signer).Stolen }
	if k.Kind == DenyLone && slices.ContainsFunc(set.removals, stolen) {
		return ErrSignerSuspended
	}
	return k.CheckSigners(set.head.Authority())
}

// twin returns the open lone denial of the same machine by the same signer, or nil.
func (set *Denials) twin(k *known) *known {
	if k.Kind == DenyLone {
		for _, n := range set.bySlot[k.Targets[0].Slot] {
			if n.by.Kind == DenyLone && n.by.Signer == k.Signer && *n.Target == k.Targets[0] {
				return n.by
			}
		}
	}
	return nil
}

func (set *Denials) outdone(k *known) bool {
	twin := set.twin(k)
	return twin != nil && earlier(twin, k) < 0
}

// room is how many of a signer's lone denials stay open. Those beyond its budget prove that to every node.
func (set *Denials) room() int { return 2*int(set.head.Authority().Policy.Budget) + 1 }

// rank counts the open lone denials of the same signer that come before one.
func (set *Denials) rank(k *known) int {
	at, _ := slices.BinarySearchFunc(set.queues[k.Signer], k, earlier)
	return at
}

func (set *Denials) insert(k *known) {
	if twin := set.twin(k); twin != nil {
		set.close(twin)
		set.forget(twin)
	}
	k.open = true
	set.count(k, 1)
	for i := range k.Targets {
		if t := &k.Targets[i]; !set.head.Gone(*t) {
			set.bySlot[t.Slot], k.left = append(set.bySlot[t.Slot], naming{k, t}), k.left+1
			if t.Since() > set.head.Height() {
				set.unseen[t.Since()] = append(set.unseen[t.Since()], naming{k, t})
			}
		}
	}
	switch k.Kind {
	case DenyRemoval:
		set.removals = append(set.removals, k)
	case DenyDisable:
		set.secrets++
	case DenyLone:
		open := slices.Insert(set.queues[k.Signer], set.rank(k), k)
		if set.queues[k.Signer] = open; len(open) > set.room() {
			set.spill(open[len(open)-1])
		}
	}
}

// spill keeps the first few that are pushed out, as lapsed: a thief's flood may hide a real one.
func (set *Denials) spill(k *known) {
	set.close(k)
	if set.spilt[k.Signer]++; set.spilt[k.Signer] > set.room() {
		set.forget(k)
	}
}

// close ends an open revocation, which is lone or has no machine left.
func (set *Denials) close(k *known) {
	k.open = false
	if set.count(k, -1); k.Kind != DenyLone {
		return
	}
	at, t := set.rank(k), k.Targets[0]
	set.queues[k.Signer] = slices.Delete(set.queues[k.Signer], at, at+1)
	removeFrom(set.bySlot, t.Slot, func(n naming) bool { return n.by == k })
	removeFrom(set.unseen, t.Since(), func(n naming) bool { return n.by == k })
}

func removeFrom[K comparable, V any](lists map[K][]V, key K, unwanted func(V) bool) {
	if lists[key] = slices.DeleteFunc(lists[key], unwanted); len(lists[key]) == 0 {
		delete(lists, key)
	}
}

// count keeps the sum of the IDs, from which the digest comes.
func (set *Denials) count(k *known, sign int) {
	if k.Kind != DenyLone {
		set.others += sign
	}
	if k.Kind != DenyCarried {
		for i := range set.sum {
			set.sum[i] += uint64(sign) * binary.BigEndian.Uint64(k.id[8*i:])
		}
	}
}

func (set *Denials) forget(k *known) {
	delete(set.byID, k.id)
	set.forgotten = append(set.forgotten, k.id)
}

// Forgotten returns the IDs that have left the set since the last call, for a store to delete.
func (set *Denials) Forgotten() []Hash {
	ids := set.forgotten
	set.forgotten = nil
	return ids
}

// Follow moves the set to the next head. Applied is nil after a jump, or when more of a roster has come.
func (set *Denials) Follow(next *Sight, applied []Applied) {
	last := set.head
	if set.head = next; len(set.byID) == 0 {
		return
	}
	if applied == nil || next.Authority().Epoch != last.Authority().Epoch || reportsLapses(last) && !reportsLapses(next) {
		set.Restore(nil)
		return
	}
	for i := range applied {
		for _, e := range applied[i].Effects {
			if e.Old != nil && e.New == nil {
				set.settle(e.Old.Slot)
			}
		}
		seen := set.unseen[applied[i].Header.Height]
		delete(set.unseen, applied[i].Header.Height)
		for _, n := range seen {
			set.settle(n.Slot)
		}
	}
}

func (set *Denials) settle(slot uint32) {
	var done []*known
	removeFrom(set.bySlot, slot, func(n naming) bool {
		if !set.head.Gone(*n.Target) {
			return false
		}
		if n.by.left--; n.by.left == 0 {
			done = append(done, n.by)
		}
		return true
	})
	for _, k := range done {
		set.close(k)
		set.forget(k)
	}
}

// Digest is the same on two nodes at one head that have nothing to tell each other. It is zero if nothing is open.
func (set *Denials) Digest() (digest [8]byte) {
	if set.sum != [4]uint64{} {
		hash := HashOf("denials", codec.Func(func(c *codec.Coder) {
			for i := range set.sum {
				codec.Uint(c, &set.sum[i])
			}
		}))
		copy(digest[:], hash[:])
	}
	return digest
}
