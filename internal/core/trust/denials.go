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
// A denial is open until the whole head settles it or its signatures stop counting there. Open ones are
// passed on, and all are in force but a signer's single-signer ones beyond its budget. One that ends with its
// machine still in has lapsed, and is kept only to be reported. A settled single-signer one is kept to be counted.
//
// Adding one, and following a block or evidence, cost the same however many are open. A jump, an authority
// change, a removal and an overrun account look at each again.
type Denials struct {
	head, whole *Sight
	byID        map[Hash]*known
	anyRemovals []*Denial
	// pardons are left from 0.5.0, and never open.
	pardons []*Denial
	count
	// spent is the number of settled ones in byID.
	spent int

	// These hold only what is open.
	bySlot   map[uint32][]naming
	unseen   map[uint64][]naming   // machines that are known only above the whole head, by that height
	queues   map[SignerID][]*known // each signer's earliest single-signer denial of each machine, the earliest first
	removals []*known
	secrets  int
	others   int // all but single-signer ones
	sum      [4]uint64

	forgotten []Hash
	owed      map[SignerID]debt
	ended     []*Denial
	sealed    map[uint32]*Denial
}

type known struct {
	*Denial
	id Hash
	// One that is open or proof is passed on.
	open, proof bool
	// left counts its entries in bySlot.
	left int
}

// A naming is one machine of one denial.
type naming struct {
	by *known
	*Target
}

// earlier is the one fixed order. Single-signer denials come last, since a removal can void them.
func earlier(a, b *known) int {
	return cmp.Or(cmp.Compare(a.rankOfKind(), b.rankOfKind()), cmp.Compare(a.Issued, b.Issued), bytes.Compare(a.id[:], b.id[:]))
}

func (d *Denial) rankOfKind() DenialKind {
	if d.singleSigner() {
		return DenySingleSigner
	}
	return d.Kind
}

// NewDenials returns an empty set at a head.
func NewDenials(head *Sight) *Denials {
	set := &Denials{head: head, whole: head.Whole(), owed: map[SignerID]debt{}, sealed: map[uint32]*Denial{}, count: count{takenPast: map[SignerID]int{}}}
	set.Restore(nil)
	return set
}

// Restore puts back denials that this node has verified before, and looks at all again.
func (set *Denials) Restore(denials []*Denial) {
	all := make([]*known, 0, len(set.byID)+len(denials))
	for _, old := range set.byID {
		all = append(all, &known{Denial: old.Denial, id: old.id})
	}
	for _, d := range denials {
		all = append(all, &known{Denial: d, id: d.ID()})
	}
	slices.SortFunc(all, earlier)
	*set = Denials{head: set.head, whole: set.whole, forgotten: set.forgotten, owed: set.owed, ended: set.ended, sealed: set.sealed,
		count: newCount(set.head, set.takenPast),
		byID:  map[Hash]*known{}, bySlot: map[uint32][]naming{}, unseen: map[uint64][]naming{}, queues: map[SignerID][]*known{}}
	var singleSigner []*known
	for _, k := range slices.CompactFunc(all, func(a, b *known) bool { return a.id == b.id }) {
		set.byID[k.id] = k
		switch settled := set.settled(k.Denial); {
		case k.Pardon() && !settled:
			set.pardons = append(set.pardons, k.Denial)
		case settled && (!set.countsSettled(k.Denial) || set.check(k) != nil), slices.ContainsFunc(set.pardons, k.pardonedBy),
			set.stale(k):
			set.forget(k)
		case set.check(k) != nil:
		case !k.singleSigner():
			set.place(k)
		default:
			if singleSigner = append(singleSigner, k); k.Kind == DenySingleSigner {
				set.charge(k.Denial)
			}
		}
		if k.Kind == DenyRemoval && set.byID[k.id] != nil {
			set.anyRemovals = append(set.anyRemovals, k.Denial)
		}
	}
	for _, k := range singleSigner {
		set.place(k)
	}
	set.weighProofs()
	for id := range set.queues {
		set.noteOwed(id)
	}
}

// stale reports whether a denial's signatures ended too long ago to report. Those of a signer that the head has yet to add have not begun.
func (set *Denials) stale(k *known) bool {
	a := set.whole.Authority()
	unknown := func(v Vote) bool { return int(v.Signer) >= len(a.Signers) }
	return !reportsLapses(set.whole) && a.Epoch == set.head.Authority().Epoch && set.checkSigners(k.Denial, a) != nil &&
		!unknown(Vote{Signer: k.Signer}) && !slices.ContainsFunc(k.Approvals, unknown)
}

func reportsLapses(s *Sight) bool {
	return s.Header.Time < s.Epochs[len(s.Epochs)-1].Header.Time+uint64(LapseReport.Milliseconds())
}

// settled goes by the whole head, but a secret ends with the newest authority.
func (set *Denials) settled(d *Denial) bool {
	if d.Kind == DenyDisable {
		return d.settled(set.head)
	}
	return d.settled(set.whole)
}

// Add verifies a denial and reports whether it was news. One that is known, settled and not counted,
// of an overrun account, or of a kind that is only stored is no error, and costs no signature check.
func (set *Denials) Add(v *Verifier, d *Denial) (news bool, err error) {
	if d.Pardon() {
		return set.addPardon(v, d)
	} else if d.OnlyStored() || set.silenced(d) || d.Kind != DenyDisable && set.settled(d) && !set.countsSettled(d) {
		return false, nil
	}
	k := &known{Denial: d, id: d.ID()}
	if err := set.check(k); err != nil || set.byID[k.id] != nil {
		return false, err
	}
	signers, _ := set.signersOf(d, set.whole)
	if err := d.Verify(v, set.head.Network, signers); err != nil {
		return false, err
	}
	if d.Kind == DenySingleSigner && set.accountOf(d).epoch == pastEpochs {
		set.takenPast[d.Signer]++
	}
	if set.byID[k.id] = k; d.Kind == DenyRemoval || d.Kind == DenySingleSigner && set.charge(d) {
		set.Restore(nil)
	} else {
		set.place(k)
	}
	if d.singleSigner() {
		set.noteOwed(d.Signer)
	}
	return true, nil
}

// check says why a denial cannot be open.
func (set *Denials) check(k *known) error {
	if k.singleSigner() && slices.ContainsFunc(set.removals, func(r *known) bool { return r.Removes(k.Signer).stolen() }) {
		return ErrSignerSuspended
	}
	_, err := set.signersOf(k.Denial, set.whole)
	return err
}

// signersOf returns the newest authority under which a denial's signatures count, of those since a checkpoint.
// A secret, and the single-signer denial of a signer that is removed as stolen, have only the newest of all.
func (set *Denials) signersOf(d *Denial, since *Sight) (*Authority, error) {
	newest := set.head.Authority()
	err := set.checkSigners(d, newest)
	if err == nil || d.Kind == DenyDisable || d.singleSigner() && newest.handOver(d.Signer).stolen() {
		return newest, err
	}
	for epoch := newest.Epoch; epoch > since.Authority().Epoch; epoch-- {
		if a := &set.head.Epochs[epoch-1].Summary.Authority; set.checkSigners(d, a) == nil {
			return a, nil
		}
	}
	return newest, err
}

// checkSigners is CheckSigners, but lets a carried notice outlast recoveries, which cannot revoke its machines first.
func (set *Denials) checkSigners(d *Denial, a *Authority) error {
	for d.Kind == DenyCarried && a.Epoch > d.Epoch {
		opening := &set.head.Epochs[a.Epoch]
		if opening.Summary.Recovered() != opening.Header.Height {
			break
		}
		a = &set.head.Epochs[a.Epoch-1].Summary.Authority
	}
	return d.CheckSigners(a)
}

// place opens a denial that has passed check, unless it is silenced or settled.
func (set *Denials) place(k *known) {
	if k.proof = set.proves(k.Denial); k.proof && !set.countsSettled(k.Denial) {
		set.watched[k.Targets[0].Slot] = true
	}
	if set.settled(k.Denial) {
		set.spent++
	} else if !set.silenced(k.Denial) {
		set.insert(k)
	}
}

func (set *Denials) insert(k *known) {
	k.open = true
	switch set.weigh(k, 1); {
	case k.Kind == DenyRemoval:
		set.removals = append(set.removals, k)
	case k.Kind == DenyDisable:
		set.secrets++
	case k.singleSigner():
		set.enqueue(k)
	}
	for i := range k.Targets {
		if t := &k.Targets[i]; !set.whole.Gone(*t) {
			set.bySlot[t.Slot], k.left = append(set.bySlot[t.Slot], naming{k, t}), k.left+1
			if t.Since() > set.whole.Height() {
				set.unseen[t.Since()] = append(set.unseen[t.Since()], naming{k, t})
			}
		}
	}
}

// enqueue puts a single-signer denial in its signer's queue, unless an earlier one of the same machine is there.
func (set *Denials) enqueue(k *known) {
	for _, n := range set.bySlot[k.Targets[0].Slot] {
		if twin := n.by; twin.singleSigner() && twin.Signer == k.Signer && *n.Target == k.Targets[0] {
			if earlier(twin, k) < 0 {
				return
			}
			set.dequeue(twin)
		}
	}
	at, _ := set.rank(k)
	set.queues[k.Signer] = slices.Insert(set.queues[k.Signer], at, k)
}

func (set *Denials) dequeue(k *known) {
	if at, queued := set.rank(k); queued {
		set.queues[k.Signer] = slices.Delete(set.queues[k.Signer], at, at+1)
	}
}

// rank counts those that come before a single-signer denial in its signer's queue.
func (set *Denials) rank(k *known) (at int, queued bool) {
	return slices.BinarySearchFunc(set.queues[k.Signer], k, earlier)
}

// weigh counts a denial in or out of the open ones.
func (set *Denials) weigh(k *known, sign int) {
	if !k.singleSigner() {
		set.others += sign
	}
	if !k.OnlyStored() {
		set.addToSum(k.id, sign)
	}
}

// addToSum keeps the sum of the IDs, from which the digest comes.
func (set *Denials) addToSum(id Hash, sign int) {
	for i := range set.sum {
		set.sum[i] += uint64(sign) * binary.BigEndian.Uint64(id[8*i:])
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

// Follow moves the set to the next sight. Applied is nil after a jump, or when only evidence has come.
func (set *Denials) Follow(next *Sight, applied []Applied) {
	last, lastWhole := set.head, set.whole
	newEpoch := next.Whole().Authority().Epoch != lastWhole.Authority().Epoch
	if set.ended = nil; newEpoch {
		clear(set.takenPast)
		defer set.noteEnded(set.list(set.inForce), last)
	}
	set.head, set.whole = next, next.Whole()
	for i := 0; i < len(applied) && newEpoch; i++ {
		set.NoteSealed(RemovalIn(applied[i].Entries))
	}
	for i := 0; i < len(set.removals) && newEpoch; i++ {
		set.NoteSealed(set.removals[i].Denial)
	}
	again := newEpoch || next.Authority().Epoch != last.Authority().Epoch || reportsLapses(lastWhole) && !reportsLapses(set.whole) ||
		applied == nil && set.whole.Head() != lastWhole.Head() && len(set.byID) > set.spent
	for i := 0; i < len(applied) && !again && len(set.byID) > set.spent; i++ {
		again = set.settleBlock(&applied[i])
	}
	if again {
		set.Restore(nil)
	}
}

// settleBlock stops, and reports true, if the block may take a denial out of an overrun account.
func (set *Denials) settleBlock(block *Applied) bool {
	for _, e := range block.Effects {
		if e.Old != nil && e.New == nil {
			if set.watched[e.Old.Slot] {
				return true
			}
			set.settle(e.Old.Slot)
		}
	}
	seen := set.unseen[block.Header.Height]
	delete(set.unseen, block.Header.Height)
	for _, n := range seen {
		set.settle(n.Slot)
	}
	return false
}

func (set *Denials) settle(slot uint32) {
	set.bySlot[slot] = slices.DeleteFunc(set.bySlot[slot], func(n naming) bool {
		if !set.whole.Gone(*n.Target) {
			return false
		}
		if n.by.left--; n.by.left == 0 {
			set.close(n.by)
		}
		return true
	})
	if len(set.bySlot[slot]) == 0 {
		delete(set.bySlot, slot)
	}
}

// close ends an open revocation that has no machine left.
func (set *Denials) close(k *known) {
	k.open = false
	if set.weigh(k, -1); k.singleSigner() {
		set.dequeue(k)
	}
	if set.countsSettled(k.Denial) {
		set.spent++
		return
	}
	if set.forget(k); k.Kind == DenySingleSigner {
		set.accounts[set.accountOf(k.Denial)]--
	}
}

// Digest is the same on two nodes at one head that have nothing to tell each other. It is zero if there is nothing to pass on.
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

// Clone returns a set that later changes to this one leave alone.
func (set *Denials) Clone() *Denials {
	clone := &Denials{head: set.head, whole: set.whole, byID: set.byID, owed: maps.Clone(set.owed), sealed: maps.Clone(set.sealed),
		count: count{takenPast: maps.Clone(set.takenPast)}}
	clone.Restore(nil)
	return clone
}
