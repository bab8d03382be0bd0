package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

func init() {
	define[AskEpochs](64)
	define[Epochs](MaxBody)
}

// AskEpochs asks for the part of a proof that a Branch left out. The answer is Epochs,
// or the Branch again once the asker lacks none of that part.
type AskEpochs struct {
	// Until is the first checkpoint of the Branch.
	Until trust.Head
	// From is the height of the last checkpoint that the asker has verified.
	From uint64
}

// Kind implements Message.
func (*AskEpochs) Kind() Kind { return 243 }

// Code implements codec.Value.
func (m *AskEpochs) Code(c *codec.Coder) {
	m.Until.Code(c)
	codec.Uint(c, &m.From)
}

// Epochs answers an AskEpochs, which it repeats. Its checkpoints begin at From, unless that is the genesis.
type Epochs struct {
	AskEpochs
	Checkpoints []trust.Checkpoint
}

// Kind implements Message.
func (*Epochs) Kind() Kind { return 244 }

// Code implements codec.Value.
func (m *Epochs) Code(c *codec.Coder) {
	m.AskEpochs.Code(c)
	codec.List(c, &m.Checkpoints, MaxCheckpoints)
}
