package signer

import (
	"encoding/binary"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/rows"
)

// The log does not name proposals. So a signer keeps the latest that were settled, and a command can be repeated with their IDs.

const keptConcluded = 64

func concludedRow(h *held) []byte {
	return binary.BigEndian.AppendUint64([]byte(concludedPrefix), h.order)
}

func (dk *proposalStore) keepConcluded(h *held) {
	kept := &held{Proposal: *h.copy()}
	if n := len(dk.concluded); n > 0 {
		kept.order = dk.concluded[n-1].order + 1
	}
	var batch kv.Batch
	if len(dk.concluded) >= keptConcluded {
		batch.Delete(concludedRow(dk.concluded[0]))
		dk.concluded = slices.Delete(dk.concluded, 0, 1)
	}
	batch.Set(concludedRow(kept), codec.Encode(kept.brief()))
	dk.disk.Put(&batch)
	dk.concluded = append(dk.concluded, kept)
}

func (dk *proposalStore) loadConcluded() (err error) {
	dk.concluded, err = rows.Load[held](dk.disk, concludedPrefix)
	for i := 0; i < len(dk.concluded) && err == nil; i++ {
		dk.concluded[i].rebase(dk.state())
	}
	return err
}

// KnownProposals returns those that are open, discarded here or lately settled, without their approvals.
func (dk *proposalStore) KnownProposals() (known []proposal.Proposal) {
	for _, h := range slices.Concat(dk.concluded, dk.proposals) {
		p := h.Proposal
		p.Approvals = nil
		known = append(known, p)
	}
	return known
}
