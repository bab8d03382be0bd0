package trust

import (
	"cmp"
	"slices"
	"sort"

	"meshlock/internal/core/codec"
)

// A quorum can seal any successor of its authority. So a node loses nothing if it takes that quorum's seal on a
// much later epoch, without the epochs between. Only recoveries, and changes of the signers or replicas, are kept for ever.

// recentEpochs is how many of the latest epochs a Thinned trail keeps, whatever they changed.
const recentEpochs = 8

// EpochAfter returns the epoch of the next block.
func (k *Checkpoint) EpochAfter() uint32 { return k.Summary.Authority.Epoch }

// OpeningOf returns the checkpoint that opened an epoch up to the current one.
// If the trail lacks that, it returns the last before it, which has the same signers.
func (t *Trail) OpeningOf(epoch uint32) *Checkpoint { return &t.OpeningsFrom(epoch)[0] }

// OpeningsFrom returns the Epochs from the OpeningOf one on.
func (t *Trail) OpeningsFrom(epoch uint32) []Checkpoint {
	return t.Epochs[len(t.Epochs)-len(t.openingsAfter(epoch))-1:]
}

// Opens reports whether a checkpoint is one of the trail's Epochs.
func (t *Trail) Opens(k *Checkpoint) bool { return t.OpeningOf(k.EpochAfter()).Header == k.Header }

func (t *Trail) openingsAfter(epoch uint32) []Checkpoint {
	at, found := slices.BinarySearchFunc(t.Epochs, epoch, func(k Checkpoint, epoch uint32) int { return cmp.Compare(k.EpochAfter(), epoch) })
	if found {
		at++
	}
	return t.Epochs[at:]
}

// addEpoch notes whether a Pin may name the checkpoint, so that every trail must keep it.
func (t *Trail) addEpoch(k *Checkpoint) {
	if !t.Opened().skipsTo(k) {
		t.lasting = append(slices.Clip(t.lasting), len(t.Epochs))
	}
	t.Epochs = append(slices.Clip(t.Epochs), *k)
}

func (s *State) withEpochs(epochs []Checkpoint) *State {
	next := *s
	next.Epochs, next.lasting = epochs, []int{0}
	for i := 1; i < len(epochs); i++ {
		if !epochs[i-1].skipsTo(&epochs[i]) {
			next.lasting = append(next.lasting, i)
		}
	}
	return &next
}

// Back returns the last checkpoint of the trail that is not above a height, as a trail.
func (t *Trail) Back(height uint64) Trail {
	if t.Height() <= height {
		return *t
	}
	count := sort.Search(len(t.Epochs), func(i int) bool { return t.Epochs[i].Header.Height > height })
	last, lasting := t.Epochs[count-1], sort.SearchInts(t.lasting, count)
	return Trail{t.Network, last, t.Epochs[:count:count], t.lasting[:lasting:lasting], last.Header.Hash(), last.Summary.Authority.Hash()}
}

// skipsTo reports whether a later checkpoint has the same signers and replicas, and no other recovery. A trail then needs nothing in between.
func (k *Checkpoint) skipsTo(later *Checkpoint) bool {
	a, b := &k.Summary.Authority, &later.Summary.Authority
	return a.HasTickets() && a.sameVoters(b) && len(a.Signers) == len(b.Signers) && len(a.NewHandOvers(b)) == 0 &&
		slices.Equal(a.Coordinators, b.Coordinators) && k.Summary.Recovered() == later.Summary.Recovered()
}

// thinnedEpochs returns those that a machine needs: the latest, and each that lasts with the one before it.
// Agents of 0.9.1 need them all, and pin any of them. So those up to the end of their support are kept for good.
func (t *Trail) thinnedEpochs() []Checkpoint {
	ended := sort.Search(len(t.Epochs), func(i int) bool { return t.Epochs[i].Summary.Extension.Settings.OldAgentsEnded })
	next := min(ended+1, len(t.Epochs))
	kept, recent := slices.Clone(t.Epochs[:next]), max(next, len(t.Epochs)-recentEpochs)
	for _, i := range t.lasting {
		if from, to := max(i-1, next), min(i+1, recent); from < to {
			kept, next = append(kept, t.Epochs[from:to]...), to
		}
	}
	return append(kept, t.Epochs[recent:]...)
}

// Thinned returns the state with only the epochs that its Proof has.
func (s *State) Thinned() *State { return s.withEpochs(s.thinnedEpochs()) }

// WithEpochsOf returns the state with the epochs of an ancestor too, of which it may lack some.
func (s *State) WithEpochsOf(ancestor *Trail) *State {
	return s.withEpochs(slices.Concat(ancestor.Epochs, s.openingsAfter(ancestor.EpochAfter())))
}

// Proof returns checkpoints that lead from the genesis to the head, and that satisfy every Pin on the way.
func (t *Trail) Proof() []Checkpoint {
	proof := t.thinnedEpochs()
	if t.Opened().Header.Height < t.Height() {
		proof = append(proof, t.Checkpoint)
	}
	return abridge(proof)
}

// ShortProof returns the fewest checkpoints that lead from the genesis to the opening of the current epoch.
// Each is the latest on which a quorum of the signers of the one before has a seal.
func (t *Trail) ShortProof() []Checkpoint {
	if !t.Authority().HasTickets() {
		return t.Epochs // signers of 0.9.1 may have to read it
	}
	proof := []Checkpoint{t.Epochs[0]}
	for at := 0; at < len(t.Epochs)-1; proof = append(proof, t.Epochs[at]) {
		known, next := &t.Epochs[at].Summary.Authority, len(t.Epochs)-1
		for next > at+1 && !known.isQuorum(t.Epochs[next].Seal.Votes) {
			next--
		}
		at = next
	}
	return abridge(proof)
}

// CheckShortProof verifies a ShortProof, which may go on to a later checkpoint of its last epoch. It shows who the signers
// are, but may skip the checkpoints that pins name, so it gives no Trail.
func CheckShortProof(v *Verifier, network Hash, proof []Checkpoint) error {
	if len(proof) == 0 {
		return ErrMalformed.with("no genesis")
	}
	genesis, err := Begin(network, proof[0], nil)
	if err != nil {
		return err
	}
	known := &genesis.Checkpoint
	for i := range proof[1:] {
		if err := proof[i+1].checkAfter(v, network, known); err != nil {
			return err
		}
		known = &proof[i+1]
	}
	if known.Summary.Authority.Hash() != proof[len(proof)-1].Summary.Authority.Hash() || known.Summary.Extension.Settings.Abridged() {
		return ErrWrongState
	}
	return nil
}

func (a *Authority) isQuorum(votes []Vote) bool {
	_, err := a.quorum(nil, nil, votes)
	return err == nil
}

// A Pin is a head that a new machine must reach before it passes traffic. It names the checkpoint that gave that
// head its signers, so signers removed before then cannot lead the machine down a history of their own.
type Pin struct {
	Height  uint64
	Epoch   uint32
	Opening Hash
}

// Code implements codec.Value.
func (p *Pin) Code(c *codec.Coder) {
	codec.Uint(c, &p.Height)
	codec.Uint(c, &p.Epoch)
	p.Opening.Code(c)
}

// Pin pins the head.
func (t *Trail) Pin() Pin { return t.PinAt(t.Height()) }

// PinAt pins the head as it was at a height.
func (t *Trail) PinAt(height uint64) Pin {
	lasting := t.Back(height).lasting
	k := &t.Epochs[lasting[len(lasting)-1]]
	return Pin{height, k.EpochAfter(), k.Header.Hash()}
}

// Reaches reports whether the head is at or past a pin. Every head reaches the zero Pin.
func (t *Trail) Reaches(p Pin) bool {
	return p == Pin{} || t.Height() >= p.Height && t.OpeningOf(p.Epoch).Header.Hash() == p.Opening
}
