package trust

import (
	"cmp"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// Evidence is a checkpoint with some pages of its roster. It proves itself, so anyone may bring it.
type Evidence struct {
	// Checkpoints end in that one. Before it come those that open the epochs which the reader lacks.
	// With none at all, the pages are of the reader's newest.
	Checkpoints []Checkpoint
	Proof       roster.Proof
}

// Code implements codec.Value.
func (e *Evidence) Code(c *codec.Coder) {
	codec.List(c, &e.Checkpoints, maxProof)
	e.Proof.Code(c)
}

// HeightFor returns the height that a reader takes its pages to be of.
func (e *Evidence) HeightFor(reader *Sight) uint64 {
	if n := len(e.Checkpoints); n > 0 {
		return e.Checkpoints[n-1].Header.Height
	}
	return reader.Height()
}

// Above returns those of some rising checkpoints that are above a height.
func Above(checkpoints []Checkpoint, height uint64) []Checkpoint {
	for len(checkpoints) > 0 && checkpoints[0].Header.Height <= height {
		checkpoints = checkpoints[1:]
	}
	return checkpoints
}

// Learn verifies evidence and adds it. That may be of any height above the whole head, also of
// one below the newest checkpoint. It returns s itself if there was no news.
func (s *Sight) Learn(v *Verifier, e *Evidence) (*Sight, error) {
	height := e.HeightFor(s)
	if height <= s.Whole().Height() {
		return s, nil
	}
	layers := s.layers()
	at, held := slices.BinarySearchFunc(layers, height, func(l Sight, height uint64) int { return cmp.Compare(height, l.Height()) })
	others := partsOf(layers)
	if !held {
		trail, err := s.trailTo(v, e.Checkpoints)
		if err != nil {
			return nil, err
		}
		if !fits(layers, at, &trail) {
			return nil, ErrBrokenChain
		}
		bare, err := trail.Sighted(&e.Proof)
		if err != nil {
			return nil, err
		}
		layers = slices.Insert(layers, at, *bare)
	}
	layers[at].Known = layers[at].Known.With(&e.Proof, others...)
	if newer := others[:at]; held && len(layers[at].Known.Beyond(others[:at+1]...)) == 0 || at > 0 && len(layers[at].Known.Beyond(newer...)) == 0 {
		return s, nil
	}
	return stack(layers, at), nil
}

// fits reports whether a checkpoint may stand at an index among layers: a machine could move to it, and on from it.
func fits(layers []Sight, at int, t *Trail) bool {
	return layers[at].Allows(t) && (at == 0 || t.Allows(&layers[at-1].Trail))
}

// trailTo verifies the way to the last of some checkpoints. Below the newest, it must keep to the known epochs.
func (s *Sight) trailTo(v *Verifier, checkpoints []Checkpoint) (Trail, error) {
	last := &checkpoints[len(checkpoints)-1]
	from := s.Back(last.Header.Height)
	from.Settings().restoreAccess(&last.Summary.Extension.Settings) // the last may be the very one that opened an earlier epoch
	trail, err := from.Follow(v, Above(checkpoints, from.Height()))
	if err == nil && trail.Height() < s.Height() && trail.EpochAfter() != from.EpochAfter() {
		return Trail{}, ErrWrongEpoch
	}
	return trail, err
}

// Over returns a new whole head with the evidence that is still above it.
func (s *Sight) Over(whole *State) *Sight {
	if s.Height() <= whole.Height() {
		return &whole.Sight
	}
	layers := slices.DeleteFunc(s.layers(), func(l Sight) bool { return l.Height() <= whole.Height() || l.Known.Whole() || !whole.Allows(&l.Trail) })
	if len(layers) == 0 {
		return &whole.Sight
	}
	return stack(append(layers, whole.Sight), len(layers))
}

// Above returns a verified state as evidence over an earlier one, for a node that lacks the blocks between.
func (s *State) Above(whole *State) *Sight {
	return &Sight{Trail: s.Trail, Known: s.Known, earlier: &whole.Sight}
}

// layers returns a copy of each checkpoint with its own pages, the newest first.
func (s *Sight) layers() (layers []Sight) {
	for ; s != nil; s = s.earlier {
		layers = append(layers, *s)
	}
	return layers
}

func partsOf(layers []Sight) (parts []roster.Part) {
	for i := range layers {
		parts = append(parts, layers[i].Known)
	}
	return parts
}

// maxSuperseded bounds the checkpoints that are held for pages of which there are newer versions.
const maxSuperseded = 64

// stack joins layers, of which one has changed. The newer ones get those of its pages that
// still stand, and any between the newest and the whole head goes if no slot is judged by it.
func stack(layers []Sight, changed int) *Sight {
	for i := range changed {
		layers[i].Known = layers[i].Known.With(nil, layers[changed].Known)
	}
	parts, needed := partsOf(layers), roster.Part.Beyond
	if len(layers) <= maxSuperseded && slices.ContainsFunc(layers[0].Authority().Signers, func(s Signer) bool { return s.HandOver != nil }) {
		needed = roster.Part.Unlike // Current may go back to them
	}
	var top *Sight
	for i, layer := range slices.Backward(layers) {
		if i == 0 || top == nil || len(needed(layer.Known, parts[:i]...)) > 0 {
			layer.earlier, top = top, &layer
		}
	}
	return top
}

// Prove returns the evidence by which a slot is judged, for a reader that knows the epochs up to a height.
func (s *Sight) Prove(slot uint32, after uint64) *Evidence {
	at := s.At(slot)
	return &Evidence{at.proofAfter(after), at.Known.Prove(roster.Wants([]uint32{slot}))}
}

// proofAfter always ends in the trail's own checkpoint, unless that is the genesis.
func (t *Trail) proofAfter(height uint64) []Checkpoint {
	return Above(t.Proof(), min(height, max(t.Height(), 1)-1))
}

// EvidenceBeyond returns what another sight must Learn, in order, to have all the evidence of this one.
func (s *Sight) EvidenceBeyond(other *Sight) (news []Evidence) {
	theirs := other.layers()
	for _, layer := range s.layers() {
		if layer.Known.Whole() || layer.Height() <= other.Whole().Height() {
			break
		}
		newer := slices.DeleteFunc(slices.Clone(theirs), func(l Sight) bool { return l.Height() < layer.Height() })
		covered, held := partsOf(newer), partsOf(theirs)
		if len(newer) > 0 && len(layer.Known.Beyond(covered...)) == 0 {
			continue
		}
		// The pages that the other holds need only their hashes, and whole shelves of them only the outline.
		sent := layer.Known.Outline().With(nil, held...)
		for first := true; ; first = false {
			missing := layer.Known.Beyond(append(covered, sent)...)
			if len(missing) == 0 && !first {
				break
			}
			wants := roster.Wants(missing, held...)
			proof := layer.Known.Prove(wants)
			news = append(news, Evidence{layer.proofAfter(other.Height()), proof})
			if len(wants) < roster.MaxWants && len(proof.Pages) < roster.MaxProofPages { // it had room for all
				break
			}
			sent = sent.With(&proof, held...)
		}
	}
	slices.Reverse(news) // the oldest first, so that no page is dropped before its hash is named
	return news
}
