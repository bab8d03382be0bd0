package audit

import (
	"slices"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// Restored signers stamp an old head again, so their stamps seem to cover the time in which they were
// on another branch. The file has none of that branch's blocks, but it does have the block that superseded it.

// A branch is one that the log has superseded.
type branch struct {
	// partings are the heights after which it may have left the log, the lowest first.
	partings []uint64
	// superseded is the height from which the log has all its revocations.
	superseded uint64
}

// HadRivalIn reports whether another branch may have been in force while the log stood at one of some heights,
// and gives the height that superseded it.
func (r *Result) HadRivalIn(low, high uint64) (superseded uint64, had bool) {
	for _, b := range slices.Backward(r.branches) {
		if slices.ContainsFunc(b.partings, func(height uint64) bool { return low <= height && height <= high }) ||
			high >= b.partings[len(b.partings)-1] && low < b.superseded {
			return b.superseded, true
		}
	}
	return 0, false
}

// noteBranches takes the blocks that lead from the pass's head to a later one.
func (p *pass) noteBranches(blocks []trust.Applied, later *trust.State) error {
	before, after := &p.Head.Summary.Extension.Lineage, &later.Summary.Extension.Lineage
	for _, run := range after.Runs {
		if run.First > p.runs[len(p.runs)-1].First {
			p.runs = append(p.runs, run)
		}
	}
	if slices.Equal(before.Superseded, after.Superseded) && p.Head.Healed().Count == later.Healed().Count {
		return nil
	}
	for i := range blocks {
		height := blocks[i].Header.Height
		annex, err := blocks[i].Annex()
		if err != nil {
			return err
		} else if annex.Supersedes != nil && len(annex.Supersedes.Stretches) > 0 {
			p.branches = append(p.branches, branch{p.partings(annex.Supersedes.Stretches[0], height), height})
		}
		for _, entry := range blocks[i].Entries {
			p.noteHeal(entry.Update.Heal, height)
		}
	}
	return nil
}

func (p *pass) noteHeal(h *trust.Heal, height uint64) {
	switch {
	case h == nil || h.Final == nil || h.Final.Shared == h.Rival.Height:
	case len(h.Final.Stretches) > 0 && h.Final.Stretches[0].Run != p.runs[len(p.runs)-1].ID:
		p.branches = append(p.branches, branch{p.partings(h.Final.Stretches[0], height), height})
	default: // no run says where it left
		p.branches = append(p.branches, branch{[]uint64{h.Final.Shared}, height})
	}
}

// partings takes the oldest stretch of a branch that was superseded at a height. The branch
// left where that run ends in this log. If the log never had that run, it left where some other ends.
func (p *pass) partings(oldest lineage.Stretch, superseded uint64) (heights []uint64) {
	for i, next := range p.runs[1:] {
		end := next.First - 1
		ends := []uint64{max(end, 1) - 1, end} // restored signers may have sealed the last block again, from their locks
		if p.runs[i].ID == oldest.Run {
			return ends
		} else if end <= oldest.Last && end < superseded {
			heights = append(heights, ends...)
		}
	}
	if len(heights) == 0 {
		return []uint64{0}
	}
	return heights
}
