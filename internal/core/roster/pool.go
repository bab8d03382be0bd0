package roster

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"runtime"
	"sync"
	"weak"
)

// A Pool lets the rosters of many machines in one process keep one copy of
// identical pages. It saves memory only: each machine still computes and hashes
// its pages before they are swapped for the shared copy. A nil Pool shares nothing.
type Pool struct {
	shelves sync.Map // hash to weak.Pointer[shelf]
	// fetched holds the last copy of each page that SharePage was given.
	fetched sync.Map // index to []byte
}

// Empty returns an empty roster whose successors use the pool.
func (p *Pool) Empty() Roster { return Roster{pool: p} }

func (p *Pool) share(hash [32]byte, own *shelf) *shelf {
	if p == nil {
		return own
	}
	if shared := p.find(hash, own.held); shared != nil {
		return shared
	}
	pointer := weak.Make(own)
	p.shelves.Store(hash, pointer)
	runtime.AddCleanup(own, func(hash [32]byte) { p.shelves.CompareAndDelete(hash, pointer) }, hash)
	return own
}

// find also compares the pages held, since the hash does not say where in its shelf a page lies if others are missing.
func (p *Pool) find(hash [32]byte, pages pageSet) *shelf {
	if held, ok := p.shelves.Load(hash); ok {
		if shared := held.(weak.Pointer[shelf]).Value(); shared != nil && shared.held == pages {
			return shared
		}
	}
	return nil
}

// pooled hashes the shelf that some pages would make, if the first of them begins one, and looks it up in the draft's pool.
// That spares a copy which would be dropped at once. As in SetPages, an empty page stands for the one that is there.
func (d *Draft) pooled(first uint32, pages [][]byte, hashes [][32]byte) branch {
	if d.table.pool == nil || first%fanout != 0 || int(first/fanout) > len(d.table.shelves) {
		return branch{}
	}
	old := cmp.Or(d.table.Part().shelf(first/fanout), new(shelf))
	held, children := old.held, make([]byte, 0, fanout*sha256.Size)
	for page := range uint32(fanout) {
		hash, valid := old.hashes[page], !old.stale.has(page)
		if int(page) < len(pages) && len(pages[page]) > 0 {
			hash, valid = hashes[page], true
			held |= 1 << page
		}
		if !valid {
			return branch{}
		}
		if held.has(page) {
			children = append(children, hash[:]...)
		}
	}
	hash := sha256.Sum256(children)
	return branch{hash, d.table.pool.find(hash, held)}
}

// SharePage returns the bytes of a page that has been fetched and verified, or an equal copy from the roster's pool. Neither may
// be changed afterwards. Otherwise each of a process's machines that catch up together would hold a whole roster of its own.
func (r Roster) SharePage(index uint32, page []byte) []byte {
	if r.pool == nil {
		return page
	}
	if held, ok := r.pool.fetched.Load(index); ok && bytes.Equal(held.([]byte), page) {
		return held.([]byte)
	}
	r.pool.fetched.Store(index, page)
	return page
}
