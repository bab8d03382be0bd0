package replica

import (
	"meshlock/internal/kv"
	"meshlock/internal/node"
	"meshlock/internal/wire"
)

// A gate holds back what the feed sends to signers and machines while the head
// is not on a majority of disks.
type gate struct {
	node.Link
	r    *Replica
	conn *conn
	held []wire.Frame
}

func (g *gate) Send(frame wire.Frame) {
	if g.conn.role == roleReplica || g.held == nil && g.r.headCommitted() {
		g.Link.Send(frame)
		return
	}
	if g.held == nil {
		g.r.gated = append(g.r.gated, g)
	}
	g.held = append(g.held, frame)
}

func (r *Replica) headCommitted() bool { return r.group.Durable() >= r.head().Height() }

func (r *Replica) releaseFeed() {
	if !r.headCommitted() {
		return
	}
	for _, g := range r.gated {
		for _, frame := range g.held {
			g.Link.Send(frame)
		}
		g.held = nil
	}
	r.gated = nil
}

func (r *Replica) saveProposal(proposal []byte) {
	var batch kv.Batch
	batch.Set([]byte("Rproposal"), proposal)
	if err := r.cfg.DB.Write(&batch); err != nil {
		r.env.Fail(err)
	}
}
