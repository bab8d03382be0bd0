package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
)

// Messages about the branches of the log.
const (
	kindBranch Kind = 145 + iota
	kindAskBranch
	kindBranchPart
	kindAnnex
)

const (
	// MaxBranchCheckpoints is how much of a proof a Branch shows. AskEpochs gets the rest.
	MaxBranchCheckpoints = 64
	// BranchPartBytes is the size of each part of a snapshot but the last.
	BranchPartBytes = 32 << 10
)

func init() {
	define[Branch](MaxBody)
	define[AskBranch](64)
	define[BranchPart](BranchPartBytes + 64)
	define[Annex](16 << 10)
}

// Branch shows a head whose roster the sender holds, to a node that may be on another branch.
// Checkpoints are the end of the head's proof.
type Branch struct{ Checkpoints []trust.Checkpoint }

// Code implements codec.Value.
func (m *Branch) Code(c *codec.Coder) { codec.List(c, &m.Checkpoints, MaxBranchCheckpoints) }

// AskBranch asks for a part of the snapshot of a head that the receiver has shown in a Branch.
type AskBranch struct {
	Head   trust.Hash
	Offset uint64
}

// Code implements codec.Value.
func (m *AskBranch) Code(c *codec.Coder) {
	m.Head.Code(c)
	codec.Uint(c, &m.Offset)
}

// BranchPart answers an AskBranch, which it repeats.
type BranchPart struct {
	AskBranch
	Data []byte
}

// Code implements codec.Value.
func (m *BranchPart) Code(c *codec.Coder) {
	m.AskBranch.Code(c)
	c.Bytes(&m.Data, BranchPartBytes)
}

// Annex is what one signer wants in the annex of the next block: its own start, which is signed for a run.
// Only a signer of 0.9.1 also asks for a supersession. The message replaces that signer's last.
type Annex struct {
	Run lineage.ID
	trust.Annex
}

// Code implements codec.Value.
func (m *Annex) Code(c *codec.Coder) {
	c.Fixed(m.Run[:])
	m.Annex.Code(c)
}

// Kind implements Message.
func (*Branch) Kind() Kind { return kindBranch }

// Kind implements Message.
func (*AskBranch) Kind() Kind { return kindAskBranch }

// Kind implements Message.
func (*BranchPart) Kind() Kind { return kindBranchPart }

// Kind implements Message.
func (*Annex) Kind() Kind { return kindAnnex }
