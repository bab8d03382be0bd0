package vote

import (
	"bytes"
	"errors"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

var errNoStart = errors.New("the block does not carry this signer's start")

// annexWishes are what the signer wants the next block to say about the log's branches.
//
// Its disk or memory may be an old one, so after a start or a pause it prepares only a block that carries a new nonce.
// If enough signers have forgotten votes to fork the log, the first block of the new branch thus begins a run.
type annexWishes struct {
	// nonce is nil once a sealed block has carried it.
	nonce *lineage.Nonce
	// starts counts the nonces that this process has drawn.
	starts int
	// told is the last message to the replicas, and toldAbout what that was made from.
	told      wire.Frame
	toldAbout []byte
}

// drawNonce follows a start, and a leap of the clocks.
func (se *Sealer) drawNonce() {
	seed := trust.GenerateKey(se.env.Entropy()).Seed()
	se.annex.nonce = new(lineage.Nonce(seed[:]))
	se.annex.starts++
	se.tellAnnex()
}

// checkAnnex refuses a block that lacks the signer's start.
func (se *Sealer) checkAnnex(block *trust.Proposal) error {
	id, err := se.view.ID()
	if nonce := se.annex.nonce; nonce != nil && se.view.Head().Authority().HasRecords() && (err != nil || !block.Annex.Carries(id, *nonce)) {
		return errNoStart
	}
	return nil
}

// settleAnnex follows each new head.
func (se *Sealer) settleAnnex(applied []trust.Applied) {
	id, err := se.view.ID()
	if nonce := se.annex.nonce; nonce != nil && err == nil && slices.ContainsFunc(applied, func(b trust.Applied) bool {
		annex, err := b.Annex()
		return err == nil && annex.Carries(id, *nonce)
	}) {
		se.annex.nonce = nil
	}
	se.tellAnnex()
}

// tellAnnex sends the wishes to every replica, if they or the run have changed.
func (se *Sealer) tellAnnex() {
	head, wishes := se.view.Head(), &se.annex
	id, err := se.view.ID()
	if err != nil || !head.Authority().HasRecords() {
		return
	}
	m := &wire.Annex{Run: head.Summary.Extension.Lineage.Current()}
	if wishes.nonce != nil {
		m.Starts = []trust.Start{{Nonce: *wishes.nonce, Vote: trust.Vote{Signer: id}}}
	}
	unsigned := codec.Encode(m)
	if bytes.Equal(unsigned, wishes.toldAbout) {
		return
	}
	if wishes.nonce != nil {
		m.Starts[0].Signature = se.key.Sign(trust.StartStatement(head.Network, m.Run, *wishes.nonce))
	}
	wishes.told, wishes.toldAbout = wire.Encode(m), unsigned
	for _, link := range se.view.Replicas() {
		se.RepeatAnnex(link)
	}
}

// RepeatAnnex sends the wishes on one link. They pass the mail, since sealing may wait for them.
func (se *Sealer) RepeatAnnex(link node.Link) {
	if se.annex.told != nil {
		link.SendFirst(se.annex.told)
	}
}

// Starts counts the starts and pauses of this process.
func (se *Sealer) Starts() int { return se.annex.starts }

// StartNonce returns the nonce that the next block must carry, or nil.
func (se *Sealer) StartNonce() *lineage.Nonce { return se.annex.nonce }
