package denial

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A state says what a node does with a denial that it knows.
type state uint8

const (
	// waiting is a single signer's denial of a machine that joined above the head. It is stored and passed on,
	// and has nobody to block yet. It becomes open when the head shows the machine, if there is room then.
	waiting state = iota + 1
	// open is enforced, stored and passed on.
	open
	// leftover is enforced and stored. No other node would take it, so it is not passed on.
	leftover
	// ended is only stored and reported: a revocation that a spent budget has ended while its machine is
	// still in, or a removal whose approvals do not count.
	ended
)

type entry struct {
	*trust.OldDenial
	id      trust.Hash
	arrival uint64
	state   state
	// restored says that it came from the disk, whose head may be older than the one at which it was taken.
	restored bool
	// endedAt is the log's date at which a spent budget ended it.
	endedAt uint64
	// left counts its namings in bySlot.
	left int
	// lifted are the revocations that a release has ended during this run.
	lifted []*trust.OldDenial
	// void is kept once it is set, because a recovery empties the log of discards for a while.
	void bool
	// failedCheck says that the signatures are not those of the keys checkedBy: see foreign.
	failedCheck bool
	checkedBy   []trust.PublicKey
}

func (e *entry) inForce() bool { return e != nil && (e.state == open || e.state == leftover) }

func (e *entry) spreads() bool { return e.state == open || e.state == waiting }

// A naming is one machine of one revocation.
type naming struct {
	by *entry
	trust.Target
}

// A Set is the denials that one node knows, at its head.
type Set struct {
	// head is all that the node has proved, and whole is its newest complete head. Only whole ends a revocation,
	// because a newer checkpoint without its pages does not show which machines have gone.
	head, whole *trust.Sight
	byID        map[trust.Hash]*entry
	arrivals    uint64
	index

	// waited counts, for each signer, the denials that have begun to wait in this epoch.
	waited map[trust.SignerID]int
	// excess has, for each signer, one verified denial for which there was no room.
	excess map[trust.SignerID]*trust.OldDenial
	sealed map[uint32]*trust.OldDenial
	// logged is a server's source of discards, and discards a machine's.
	logged   trust.Discards
	discards map[trust.SignerID][]*trust.Update

	// These are handed to the node by Forgotten, CrowdedOut, Promoted and Stranded.
	forgotten, crowdedOut []trust.Hash
	promoted, stranded    []*trust.OldDenial
}

// An index is derived from the entries. Its lists are in the order of arrival.
type index struct {
	// bySlot has the revocations in force, and unseen has those of their machines that joined above the whole head, by height.
	bySlot map[uint32][]naming
	unseen map[uint64][]naming
	// large has the revocations in force that are too large for those two.
	large []*large
	// taken has each signer's own revocations in force, and queued has those that wait.
	taken, queued map[trust.SignerID][]*entry
	// removals and releases are those in force, and anyRemovals includes the ended ones.
	removals, releases []*entry
	anyRemovals        []*trust.OldDenial
	// overtaken has the revocations that a spent budget has ended.
	overtaken []*entry

	enforced, secrets int
	// sum adds up the IDs of the denials that are passed on.
	sum [4]uint64
}

// NewSet returns an empty set at a head.
func NewSet(head *trust.Sight) *Set {
	set := &Set{
		head: head, whole: head.Whole(), byID: map[trust.Hash]*entry{},
		waited: map[trust.SignerID]int{}, excess: map[trust.SignerID]*trust.OldDenial{}, sealed: map[uint32]*trust.OldDenial{},
	}
	set.review()
	return set
}

// Clone returns a set that later changes to this one leave alone.
func (set *Set) Clone() *Set {
	clone := NewSet(set.head)
	clone.arrivals, clone.waited, clone.excess = set.arrivals, maps.Clone(set.waited), maps.Clone(set.excess)
	clone.logged, clone.discards = set.logged, maps.Clone(set.discards)
	for id, e := range set.byID {
		clone.byID[id] = new(*e)
	}
	clone.review()
	return clone
}

func (set *Set) enter(d *trust.OldDenial, id trust.Hash, s state) *entry {
	set.arrivals++
	e := &entry{OldDenial: d, id: id, arrival: set.arrivals, state: s}
	set.byID[id] = e
	return e
}

// forget takes an entry out of the set. The caller sees to the index.
func (set *Set) forget(e *entry) {
	delete(set.byID, e.id)
	set.forgotten = append(set.forgotten, e.id)
}

// place puts an entry in the index.
func (set *Set) place(e *entry) {
	set.weigh(e, 1)
	switch {
	case e.Kind == trust.DenyRemoval:
		set.anyRemovals = append(set.anyRemovals, e.OldDenial)
		if e.inForce() {
			set.removals = append(set.removals, e)
		}
	case e.Kind == trust.DenyRelease:
		set.releases = append(set.releases, e)
	case e.Kind == trust.DenyDisable:
		set.secrets++
	case e.state == waiting:
		set.queued[e.Signer] = append(set.queued[e.Signer], e)
	case e.state == ended:
		set.overtaken = append(set.overtaken, e)
	case e.Kind == trust.DenyApproved && len(e.Targets) >= manyTargets:
		set.large = append(set.large, newLarge(e))
	default:
		set.placeRevocation(e)
	}
}

func (set *Set) placeRevocation(e *entry) {
	if e.Kind == trust.DenySingleSigner && !set.foreign(e) {
		set.taken[e.Signer] = append(set.taken[e.Signer], e)
	}
	e.left = 0
	for _, t := range e.Targets {
		if set.whole.Gone(t) {
			continue
		}
		e.left++
		set.bySlot[t.Slot] = append(set.bySlot[t.Slot], naming{e, t})
		if t.Since() > set.whole.Height() {
			set.unseen[t.Since()] = append(set.unseen[t.Since()], naming{e, t})
		}
	}
}

// weigh counts an entry into the totals, or out of them if sign is -1.
func (set *Set) weigh(e *entry, sign int) {
	if e.inForce() && e.Kind != trust.DenyRelease && e.Kind != trust.DenyDisable {
		set.enforced += sign
	}
	if e.spreads() {
		for i := range set.sum {
			set.sum[i] += uint64(sign) * binary.BigEndian.Uint64(e.id[8*i:])
		}
	}
}

// entries returns the wanted ones in the order of their arrival.
func (set *Set) entries(wanted func(*entry) bool) []*entry {
	var found []*entry
	for _, e := range set.byID {
		if wanted(e) {
			found = append(found, e)
		}
	}
	slices.SortFunc(found, byArrival)
	return found
}

func byArrival(a, b *entry) int { return cmp.Compare(a.arrival, b.arrival) }

func denialsOf(entries []*entry) (denials []*trust.OldDenial) {
	for _, e := range entries {
		denials = append(denials, e.OldDenial)
	}
	return denials
}

// Get returns a known denial, or nil.
func (set *Set) Get(id trust.Hash) *trust.OldDenial {
	if e := set.byID[id]; e != nil {
		return e.OldDenial
	}
	return nil
}

// Len counts the denials that are enforced or passed on.
func (set *Set) Len() int {
	return len(set.byID) - len(set.overtaken) - (len(set.anyRemovals) - len(set.removals))
}

// All returns the denials that the node must store.
func (set *Set) All() []*trust.OldDenial {
	return denialsOf(set.entries(func(*entry) bool { return true }))
}

// Open returns the denials that the node passes on. Releases come first, because they make room. Removals
// come last, because a node that has one takes no more from the removed key.
func (set *Set) Open() []*trust.OldDenial { return denialsOf(set.spreading()) }

// IDs yields the IDs of All, in no order.
func (set *Set) IDs() iter.Seq[trust.Hash] { return maps.Keys(set.byID) }

// OpenIDs returns the IDs of Open, in its order.
func (set *Set) OpenIDs() (ids []trust.Hash) {
	for _, e := range set.spreading() {
		ids = append(ids, e.id)
	}
	return ids
}

func (set *Set) spreading() []*entry {
	rank := map[trust.DenialKind]int{trust.DenyRelease: -1, trust.DenyRemoval: 1}
	spreading := set.entries((*entry).spreads)
	slices.SortStableFunc(spreading, func(a, b *entry) int { return rank[a.Kind] - rank[b.Kind] })
	return spreading
}

// Digest is the same on two nodes that pass on the same denials, and zero if there are none.
// Two nodes can differ for long, since neither need have room for what the other holds.
func (set *Set) Digest() (digest [8]byte) {
	if set.sum != [4]uint64{} {
		hash := trust.HashOf("denials", codec.Func(func(c *codec.Coder) {
			for i := range set.sum {
				codec.Uint(c, &set.sum[i])
			}
		}))
		copy(digest[:], hash[:])
	}
	return digest
}

// Forgotten returns the IDs that have left the set since the last call, for a store to delete.
func (set *Set) Forgotten() (ids []trust.Hash) {
	ids, set.forgotten = set.forgotten, nil
	return ids
}

// CrowdedOut returns, of the IDs that have left the set since the last call, those of waiting denials that found no room.
// The node may have room for them later.
func (set *Set) CrowdedOut() (ids []trust.Hash) {
	ids, set.crowdedOut = set.crowdedOut, nil
	return ids
}

// Promoted returns the denials that have come into force after a wait or a void release since the last call, for the node to enforce.
func (set *Set) Promoted() (denials []*trust.OldDenial) {
	denials, set.promoted = set.promoted, nil
	return denials
}
