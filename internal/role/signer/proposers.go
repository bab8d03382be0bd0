package signer

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/rows"
)

// The log holds a revocation's approvals in no telling order. So the proposer is known
// only to the signers that saw the proposal while it had that one approval.

func proposerRow(targets []trust.Target) []byte {
	return rows.Key(proposerPrefix, trust.HashOf("proposed revocation", codec.Func(func(c *codec.Coder) { codec.List(c, &targets, trust.MaxItems) })))
}

func (h *held) proposerRows() (rows [][]byte) {
	if h.Kind == proposal.KindRevoke {
		for _, targets := range h.Targets() {
			rows = append(rows, proposerRow(targets))
		}
	}
	return rows
}

func (h *held) putProposer(batch *kv.Batch) {
	if h.proposed {
		for _, row := range h.proposerRows() {
			batch.Set(row, codec.Encode(signerNumber(&h.charged)))
		}
	}
}

func (h *held) deleteProposer(batch *kv.Batch) {
	for _, row := range h.proposerRows() {
		batch.Delete(row)
	}
}

func signerNumber(id *trust.SignerID) codec.Func { return func(c *codec.Coder) { codec.Uint(c, id) } }

// Proposer returns who proposed an approved revocation, if this signer knows. Any
// goroutine may call it.
func (dk *proposalStore) Proposer(revocation *trust.Update) (id trust.SignerID, known bool) {
	row, err := dk.disk.Get(proposerRow(revocation.Targets))
	known = err == nil && codec.Decode(row, signerNumber(&id)) == nil
	return id, known
}
