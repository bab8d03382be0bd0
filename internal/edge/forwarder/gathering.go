package forwarder

import (
	"slices"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/circuit/lane"
)

// A gathering sorts a batch by receiver, and keeps each receiver's order. What many callers send to
// one server then crosses the kernel as one train. The zero value is ready, and reuses its memory.
type gathering struct {
	runs  []tunnel.Run
	index map[lane.Origin]int
}

func (g *gathering) add(to lane.Origin, datagrams [][]byte) {
	i, known := g.index[to]
	if !known {
		if g.index == nil {
			g.index = map[lane.Origin]int{}
		}
		i = len(g.runs)
		g.index[to], g.runs = i, slices.Grow(g.runs, 1)[:i+1]
		g.runs[i] = tunnel.Run{To: to, Datagrams: g.runs[i].Datagrams[:0]}
	}
	g.runs[i].Datagrams = append(g.runs[i].Datagrams, datagrams...)
}

// take returns the runs, which last until the next add.
func (g *gathering) take() []tunnel.Run {
	runs := g.runs
	g.runs = g.runs[:0]
	clear(g.index)
	return runs
}
