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
	Bytes   []byte
	layouts [RunPages / fanout]layout
}

// A layout gives the shapes of one shelf's pages.
type layout struct {
	// flags has a bit for each page with wide base cells, and above those one that says whether bindings is set.
	flags    uint32
	bindings [fanout]uint8
}

const hasBindings = 1 << fanout

func (l *layout) set(page uint32, s shape) {
	if s.base == wideEntry {
		l.flags |= 1 << page
	}
	if s.binding > 0 {
		l.flags, l.bindings[page] = l.flags|hasBindings, s.binding
	}
}

func (l *layout) shape(page uint32) shape {
	if pageSet(l.flags).has(page) {
		return shape{wideEntry, l.bindings[page]}
	}
	return shape{narrowEntry, l.bindings[page]}
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Coder) {
	for i := range r.layouts {
		l := &r.layouts[i]
		codec.Uint(c, &l.flags)
		if l.flags&hasBindings != 0 {
			c.Fixed(l.bindings[:])
		}
	}
	c.Bytes(&r.Bytes, RunPages*MaxPageBytes)
}

// Run returns the pages from first, which is a multiple of RunPages below Pages.
func (r Roster) Run(first uint32) Run {
	count := min(RunPages, r.Pages()-first)
	run, room := Run{Bytes: make([]byte, 0, int(count)*r.shape(first).bytes())}, make([]byte, 0, MaxPageBytes)
	for i := range count {
		run.Bytes = append(run.Bytes, r.page(first+i, room)...)
		run.layouts[i/fanout].set(i%fanout, r.shape(first+i))
	}
	return run
}

// AppendRun adds count pages to a draft that holds only whole runs.
// It keeps the run's bytes, which must not be changed.
func (d *Draft) AppendRun(run Run, count uint32) error {
	d.table.shelves, d.edited = slices.Clone(d.table.shelves), true
	rest := run.Bytes
	for i := uint32(0); i*fanout < min(count, RunPages); i++ {
		s := &shelf{index: new(index)}
		for page := range min(fanout, count-i*fanout) {
			s.shapes[page], s.held, s.stale = run.layouts[i].shape(page), s.held|1<<page, s.stale|1<<page
			if !validWidth(int(s.shapes[page].binding)) {
				return ErrBadPage
			}
		}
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
