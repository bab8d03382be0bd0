// Package lineage says which branch of the log a checkpoint is on, so that two
// checkpoints alone show whether one descends from the other.
//
// Signers never seal two blocks at one height while they remember their votes. The log can
// therefore fork only where signers have started again, perhaps from an old disk. A signer that
// starts draws a nonce, and votes only for a block that carries it. A block that carries enough
// such nonces begins a [Run], whose ID hashes them, so no other branch can have that ID.
//
//	height   1 ......... 40 41 ......... 55
//	live     [ run A      ][ run C        ]     the servers were restored to height 40
//	lost     [ run A             ][ run B ]     run A had gone on to height 48
//
// Each checkpoint holds a [Lineage]: its latest runs, and the parts of other branches that
// it supersedes. [Relate] compares two heads by their lineages.
//
// The package is pure. It checks no signature, and takes every lineage to be sealed.
package lineage

import (
	"crypto/sha256"
	"slices"

	"meshlock/internal/core/codec"
)

// MaxRuns bounds each list of a Lineage. The oldest items make room for new ones.
const MaxRuns = 32

// An ID names a run. The zero ID stands for the blocks before the first run.
type ID [16]byte

// A Nonce is what a signer draws when it starts.
type Nonce [16]byte

// A ShortHash is the beginning of a block's hash.
type ShortHash [8]byte

// A Run is a part of the log that signers sealed without starting together in between.
type Run struct {
	ID ID
	// First is the height of the run's first block.
	First uint64
	// Parent names the block before that. Restored signers may have sealed it from a
	// lock on their disks, and so it may be a rival of a block in the same, earlier run.
	Parent ShortHash
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	c.Fixed(r.ID[:])
	codec.Uint(c, &r.First)
	c.Fixed(r.Parent[:])
}

// A Stretch is the heads of one run, up to and including a height.
type Stretch struct {
	Run  ID
	Last uint64
}

// Code implements codec.Value.
func (s *Stretch) Code(c *codec.Coder) {
	c.Fixed(s.Run[:])
	codec.Uint(c, &s.Last)
}

// A Lineage is part of every checkpoint. It is never changed in place.
type Lineage struct {
	// Runs are the log's latest runs, the oldest first.
	Runs []Run
	// Superseded are the stretches of other branches whose machines may move to this branch.
	Superseded []Stretch
}

// Code implements codec.Value.
func (l *Lineage) Code(c *codec.Coder) {
	codec.List(c, &l.Runs, MaxRuns)
	codec.List(c, &l.Superseded, MaxRuns)
}

// Current returns the run that the head is in.
func (l *Lineage) Current() ID {
	if len(l.Runs) == 0 {
		return ID{}
	}
	return l.Runs[len(l.Runs)-1].ID
}

// Begin returns the lineage after a block that begins a run.
func (l *Lineage) Begin(height uint64, parent [32]byte, nonces []Nonce) Lineage {
	seed := append([]byte("meshlock run"), parent[:]...)
	for _, nonce := range nonces {
		seed = append(seed, nonce[:]...)
	}
	sum := sha256.Sum256(seed)
	run := Run{ID: ID(sum[:]), First: height, Parent: ShortHash(parent[:])}
	return Lineage{Runs: newest(append(slices.Clone(l.Runs), run)), Superseded: l.Superseded}
}

// Supersede returns the lineage after a block that supersedes some stretches.
func (l *Lineage) Supersede(stretches []Stretch) Lineage {
	all := slices.Clone(l.Superseded)
	for _, stretch := range stretches {
		if i := slices.IndexFunc(all, func(old Stretch) bool { return old.Run == stretch.Run }); i >= 0 {
			stretch.Last = max(stretch.Last, all[i].Last)
			all = slices.Delete(all, i, i+1)
		}
		all = append(all, stretch)
	}
	return Lineage{Runs: l.Runs, Superseded: newest(all)}
}

// Covers reports whether the lineage supersedes all of a stretch.
func (l *Lineage) Covers(stretch Stretch) bool {
	return slices.ContainsFunc(l.Superseded, func(s Stretch) bool { return s.Run == stretch.Run && s.Last >= stretch.Last })
}

// Overtakes returns the height from which the log is above every head that it supersedes, or 0.
func (l *Lineage) Overtakes() (height uint64) {
	for _, stretch := range l.Superseded {
		height = max(height, stretch.Last+1)
	}
	return height
}

func newest[T any](list []T) []T { return list[max(0, len(list)-MaxRuns):] }
