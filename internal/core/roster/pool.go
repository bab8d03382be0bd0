package roster

import (
	"runtime"
	"sync"
	"weak"
)

// A Pool lets the rosters of many machines in one process keep one copy of
// identical pages. It saves memory only: each machine still computes and hashes
// a page before it is swapped for the shared copy. A nil Pool shares nothing.
type Pool struct {
	nodes sync.Map // hash to weak.Pointer[node]
}

// Empty returns an empty roster whose successors use the pool.
func (p *Pool) Empty() Roster { return Roster{pool: p} }

func (p *Pool) share(hash [32]byte, build func() *node) *node {
	if p == nil {
		return build()
	}
	if held, ok := p.nodes.Load(hash); ok {
		if shared := held.(weak.Pointer[node]).Value(); shared != nil {
			return shared
		}
	}
	built := build()
	pointer := weak.Make(built)
	p.nodes.Store(hash, pointer)
	runtime.AddCleanup(built, func(hash [32]byte) { p.nodes.CompareAndDelete(hash, pointer) }, hash)
	return built
}
