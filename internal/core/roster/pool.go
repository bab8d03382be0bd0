package roster

import (
	"runtime"
	"sync"
	"weak"
)

// A Pool lets the rosters of many machines in one process keep one copy of
// identical pages. It saves memory only: each machine still computes and hashes
// its pages before they are swapped for the shared copy. A nil Pool shares nothing.
type Pool struct {
	shelves sync.Map // hash to weak.Pointer[shelf]
}

// Empty returns an empty roster whose successors use the pool.
func (p *Pool) Empty() Roster { return Roster{pool: p} }

func (p *Pool) share(hash [32]byte, own *shelf) *shelf {
	if p == nil {
		return own
	}
	if held, ok := p.shelves.Load(hash); ok {
		// The hash does not say where in its shelf a page lies, if others are missing.
		if shared := held.(weak.Pointer[shelf]).Value(); shared != nil && shared.held == own.held {
			return shared
		}
	}
	pointer := weak.Make(own)
	p.shelves.Store(hash, pointer)
	runtime.AddCleanup(own, func(hash [32]byte) { p.shelves.CompareAndDelete(hash, pointer) }, hash)
	return own
}
