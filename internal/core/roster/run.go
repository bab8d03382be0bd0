package roster

import (
	"slices"

	"meshlock/internal/core/codec"
)

// RunPages is the most pages in a Run.
const RunPages = 8 * fanout

// A Run is consecutive pages end to end, as shelves hold them. So a machine that
// fetches a whole roster keeps what it has read, and copies nothing.
type Run struct {
	Bytes []byte
	wide  [RunPages / fanout]pageSet
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	for i := range r.wide {
		codec.Uint(c, &r.wide[i])
	}
	c.Bytes(&r.Bytes, RunPages*MaxPageBytes)
}

// Run returns the pages from first, which is a multiple of RunPages below Pages.
func (r Roster) Run(first uint32) Run {
	count := min(RunPages, r.Pages()-first)
	run, room := Run{Bytes: make([]byte, 0, count*narrowPageBytes)}, make([]byte, 0, MaxPageBytes)
	for i := range count {
		b := r.shelves[(first+i)/fanout]
		run.Bytes, run.wide[i/fanout] = append(run.Bytes, b.page(i%fanout, room)...), b.wide
	}
	return run
}

// AppendRun adds count pages to a draft that holds only whole runs.
// It keeps the run's bytes, which must not be changed.
func (d *Draft) AppendRun(run Run, count uint32) error {
	d.table.shelves, d.edited = slices.Clone(d.table.shelves), true
	rest := run.Bytes
	for i := uint32(0); i*fanout < min(count, RunPages); i++ {
		held := pageSet(1<<min(fanout, count-i*fanout) - 1)
		s := &shelf{held: held, stale: held, wide: run.wide[i] & held}
		size := s.offset(fanout)
		if size > len(rest) {
			return ErrBadPage
		}
		s.bytes, rest = slices.Clip(rest[:size]), rest[size:]
		d.table.shelves = append(d.table.shelves, branch{shelf: s})
		d.close(uint32(len(d.table.shelves) - 1))
	}
	if len(rest) > 0 {
		return ErrBadPage
	}
	return nil
}
