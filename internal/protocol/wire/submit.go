package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Requests that anyone may put to any replica, and their replies. A request
// has a tag of its sender's choosing, which each reply repeats.
const (
	kindSubmit Kind = 60 + iota
	kindProof
	kindReceipt
	kindRefusal
	kindPushback
	kindLookup
	kindFound
	kindGetGenesis
	kindGenesis
	kindPing
)

// MaxReason is the longest explanation in a Refusal or a Pushback, in bytes.
const MaxReason = 512

func init() {
	define[Submit](trust.MaxBody)
	define[Proof](MaxBody)
	define[Receipt](16)
	define[Refusal](MaxReason + 32)
	define[Pushback](MaxReason + 32)
	define[Lookup](trust.MaxName + 32)
	define[Found](1 << 10)
	define[GetGenesis](16)
	define[Genesis](64 << 10)
	define[Ping](0)
}

// A Reply answers the request that had a tag.
type Reply interface {
	Message
	ReplyTo() (tag uint64)
}

// Submit asks for an update to be sealed. It may be repeated. The reply is a
// Receipt, a Refusal or a Pushback.
type Submit struct {
	Tag    uint64
	Update trust.Update
}

// Code implements codec.Value.
func (m *Submit) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Update.Code(c)
}

// Proof is a block, and the blocks after it up to the first that has a seal.
// It comes before the receipts for that block, so one copy serves them all.
type Proof struct{ Blocks []trust.SealedBlock }

// Code implements codec.Value.
func (m *Proof) Code(c *codec.Coder) { codec.List(c, &m.Blocks, 1<<16) }

// Receipt says that the update is in the first block of the last Proof on this
// link, and that a majority of replicas have that block on disk.
type Receipt struct{ Tag uint64 }

// Code implements codec.Value.
func (m *Receipt) Code(c *codec.Coder) { codec.Uint(c, &m.Tag) }

// Refusal says that an update cannot go into a block. Nothing proves it.
type Refusal struct {
	Tag    uint64
	Reason trust.Refusal
	Detail string // the reason in full
}

// Code implements codec.Value.
func (m *Refusal) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Uint(c, &m.Reason)
	c.String(&m.Detail, MaxReason)
}

// Pushback says that the request was dropped, and should be made again later.
type Pushback struct {
	Tag    uint64
	Reason string
}

// Code implements codec.Value.
func (m *Pushback) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	c.String(&m.Reason, MaxReason)
}

// Lookup asks for a credential: by Name if that is set, and otherwise by Slot.
type Lookup struct {
	Tag  uint64
	Slot uint32
	Name string
}

// Code implements codec.Value.
func (m *Lookup) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Uint(c, &m.Slot)
	c.String(&m.Name, trust.MaxName)
}

// Found answers a Lookup. The asker checks it against its own roster.
type Found struct {
	Tag        uint64
	Credential *trust.Credential // nil if there is no such machine
}

// Code implements codec.Value.
func (m *Found) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Optional(c, &m.Credential)
}

// GetGenesis asks for the genesis, of which a join token has only the hash.
type GetGenesis struct{ Tag uint64 }

// Code implements codec.Value.
func (m *GetGenesis) Code(c *codec.Coder) { codec.Uint(c, &m.Tag) }

// Genesis answers GetGenesis.
type Genesis struct {
	Tag        uint64
	Checkpoint trust.Checkpoint
}

// Code implements codec.Value.
func (m *Genesis) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Checkpoint.Code(c)
}

// Ping is a keep-alive, which a replica sends back.
type Ping struct{}

// Code implements codec.Value.
func (*Ping) Code(*codec.Coder) {}

// Kind implements Message.
func (*Submit) Kind() Kind { return kindSubmit }

// Kind implements Message.
func (*Proof) Kind() Kind { return kindProof }

// Kind implements Message.
func (*Receipt) Kind() Kind { return kindReceipt }

// Kind implements Message.
func (*Refusal) Kind() Kind { return kindRefusal }

// Kind implements Message.
func (*Pushback) Kind() Kind { return kindPushback }

// Kind implements Message.
func (*Lookup) Kind() Kind { return kindLookup }

// Kind implements Message.
func (*Found) Kind() Kind { return kindFound }

// Kind implements Message.
func (*GetGenesis) Kind() Kind { return kindGetGenesis }

// Kind implements Message.
func (*Genesis) Kind() Kind { return kindGenesis }

// Kind implements Message.
func (*Ping) Kind() Kind { return kindPing }

// ReplyTo implements Reply.
func (m *Receipt) ReplyTo() uint64 { return m.Tag }

// ReplyTo implements Reply.
func (m *Refusal) ReplyTo() uint64 { return m.Tag }

// ReplyTo implements Reply.
func (m *Pushback) ReplyTo() uint64 { return m.Tag }

// ReplyTo implements Reply.
func (m *Found) ReplyTo() uint64 { return m.Tag }

// ReplyTo implements Reply.
func (m *Genesis) ReplyTo() uint64 { return m.Tag }
