package trust

import (
	"crypto/sha256"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// MaxBody is the size cap of a block's body, in bytes.
const MaxBody = 1 << 20

// A Head names a block.
type Head struct {
	Height uint64
	Hash   Hash
}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Coder) {
	codec.Uint(c, &h.Height)
	h.Hash.Code(c)
}

// A Header is what a block's hash covers. It holds no round and no seal,
// because one block can be sealed in two rounds.
type Header struct {
	Height uint64
	// Epoch is that of the signers who seal the block.
	Epoch uint32
	// Time is the coordinator's clock in Unix milliseconds. No rule reads it.
	Time   uint64
	Parent Hash
	Body   Hash
	// State is the hash of the Summary after the block.
	State Hash
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Coder) {
	codec.Uint(c, &h.Height)
	codec.Uint(c, &h.Epoch)
	codec.Uint(c, &h.Time)
	h.Parent.Code(c)
	h.Body.Code(c)
	h.State.Code(c)
}

// Hash returns the block's hash.
func (h *Header) Hash() Hash { return HashOf("header", h) }

// Head returns the block's height and hash.
func (h *Header) Head() Head { return Head{h.Height, h.Hash()} }

// A Block is a header, with encoded entries and perhaps an Annex. The body stays encoded so that a
// program too old to read it can still follow the header.
type Block struct {
	Header Header
	Body   []byte
}

// Code implements codec.Value.
func (b *Block) Code(c *codec.Coder) {
	b.Header.Code(c)
	c.Bytes(&b.Body, MaxBody)
}

// Head returns the block's height and hash.
func (b *Block) Head() Head { return b.Header.Head() }

// Intact reports whether the body is the one that the header names: by its ObjectHash, or by its SHA-256 as before version 3.
func (b *Block) Intact() bool {
	return ObjectHash(b.Body) == b.Header.Body || sha256.Sum256(b.Body) == b.Header.Body
}

// maxEntries bounds the memory that decoding a body can take.
const maxEntries = 4096

// A SealedBlock is a block of the log. Its Seal is empty if the holder has
// verified only a later block's seal, which covers this one through the chain.
type SealedBlock struct {
	Block
	Seal Certificate
}

// Code implements codec.Value.
func (b *SealedBlock) Code(c *codec.Coder) {
	b.Block.Code(c)
	b.Seal.Code(c)
}

// A SealedHeader is a sealed block without its body.
type SealedHeader struct {
	Header Header
	Seal   Certificate
}

// Code implements codec.Value.
func (h *SealedHeader) Code(c *codec.Coder) {
	h.Header.Code(c)
	h.Seal.Code(c)
}

// An Entry is an update in a block, with one outcome for each of its items.
type Entry struct {
	Update   Update
	Outcomes []Outcome
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	e.Update.Code(c)
	codec.List(c, &e.Outcomes, MaxItems)
}

// An Outcome is what became of one item of an update.
type Outcome struct {
	// Refusal is set if the item had no effect.
	Refusal Refusal
	// Slot is where an admitted machine went, and Fresh is as in its Credential.
	Slot  uint32
	Fresh roster.Host
	// Old is the credential that the item replaced or removed, so that a
	// machine can check the item against its roster.
	Old *Credential
}

// maxOutcomeBytes is more than any encoded Outcome. While no credential can have a First, it is what servers of 0.9.1 reckon with.
func (s *Settings) maxOutcomeBytes() int {
	if s.OldAgentsEnded {
		return 550
	}
	return 400
}

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Coder) {
	codec.Uint(c, &o.Refusal)
	codeSlot(c, &o.Slot, &o.Fresh)
	codec.Optional(c, &o.Old)
}

// An Effect is what one accepted item did.
type Effect struct {
	// Kind is KindRevoke, KindSuspend, KindResume or KindAmend by what became of a machine, whichever kind of update did that.
	// It is KindRestore for a reclaim.
	Kind Kind
	// Old and New are a slot's credential before and after. Old is nil for an admission or a reinstatement, and New for
	// a departure. They are the same for a suspension, a resumption or a retag, and both nil where no machine is concerned.
	// Old is a stand-in if New is restored, and may be one wherever a statement names a machine by its entry.
	Old, New *Credential
	// Token is the token that was used or withdrawn, if any.
	Token PublicKey
	// ReusableAt is when a freed slot ends its rest.
	ReusableAt uint64
	// Logged is set for a record, for a reinstatement, and where a machine with tags gives up its name.
	Logged *Logged
	// Bound is the slots whose machines a binding has bound, or whose tags a stolen signer's removal has ended.
	Bound []uint32
}

// Applied is a verified block with what it held and did.
type Applied struct {
	SealedBlock
	Hash    Hash
	Entries []Entry
	Effects []Effect
	// Recovery is the state after the block if that is a recovery. A directory begins again from it.
	Recovery *State
}

// SealedBlocks returns the blocks alone, to store or send.
func SealedBlocks(applied []Applied) []SealedBlock {
	blocks := make([]SealedBlock, len(applied))
	for i := range applied {
		blocks[i] = applied[i].SealedBlock
	}
	return blocks
}
