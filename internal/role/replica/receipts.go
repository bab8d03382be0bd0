package replica

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// An encodedProof is kept because receipts come in runs for one block.
type encodedProof struct {
	height uint64
	frame  wire.Frame
}

// noteSealed finds the pool's updates in new blocks, whoever had them sealed.
func (r *Replica) noteSealed(applied []trust.Applied) {
	if len(r.pool.byHash) == 0 {
		return
	}
	for _, block := range applied {
		for i := range block.Entries {
			if s := r.pool.byHash[block.Entries[i].Update.Hash()]; s != nil {
				r.pool.markSealed(s, block.Header.Height)
			}
		}
	}
	r.pool.tidy()
}

// giveReceipts answers for each update whose block is on a majority of disks.
func (r *Replica) giveReceipts() {
	r.tellSaved()
	for _, s := range r.pool.takeSealed(r.group.Saved()) {
		for _, w := range s.waiters {
			r.sendReceipt(w, s.height)
		}
	}
}

// tellSaved spares the signers a round trip. They see a block before it is saved, and would then have to ask for its receipt.
func (r *Replica) tellSaved() {
	height := r.group.Saved()
	if height <= r.toldSaved {
		return
	}
	r.toldSaved = height
	if head, err := r.ledger.HeadAt(height); err == nil {
		r.links.sendToSigners(&wire.SavedHead{Head: head}, everySigner)
	}
}

// repeatReceipt answers a retry from the log. A stranger pays for the proof,
// which may be much larger than the request.
func (r *Replica) repeatReceipt(w waiter, height uint64) {
	if size := len(r.proof(height)); w.conn.proved == height || w.spared(size) || r.affordable(w, size) {
		r.sendReceipt(w, height)
	}
}

// briefFrom is the size from which a proof is left out for one that follows the log. It is a few handshakes.
const briefFrom = 8 << 10

func (w waiter) spared(proofSize int) bool { return w.tag&wire.Brief != 0 && proofSize >= briefFrom }

// sendReceipt passes over another replica, which answers from its own ledger.
func (r *Replica) sendReceipt(w waiter, height uint64) {
	if w.conn.closed || w.conn.role == roleReplica {
		return
	}
	if w.conn.proved != height {
		proof := r.proof(height)
		if proof == nil || w.conn.congested() {
			return
		}
		if w.spared(len(proof)) {
			r.counts.Receipts++
			w.conn.send(&wire.Saved{Tag: w.tag, Height: height})
			return
		}
		w.conn.link.Send(proof)
		w.conn.proved = height
	}
	r.counts.Receipts++
	w.conn.send(&wire.Receipt{Tag: w.tag})
	r.confirmToOldAgent(w, height)
}

func (r *Replica) proof(height uint64) wire.Frame {
	if r.lastProof.height != height {
		blocks, err := r.ledger.Blocks(height-1, 0)
		if err != nil {
			r.env.Fail(err)
			return nil
		}
		r.lastProof = encodedProof{height, wire.Encode(&wire.Proof{Blocks: blocks})}
	}
	return r.lastProof.frame
}
