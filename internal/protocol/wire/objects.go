package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// These messages carry immutable objects in chunks. Package fetch explains them.

// MaxPiece is the most bytes in a Piece or a SharedChunk. It holds a chunk of any object, and the patch of any page.
const MaxPiece = 32 << 10

func init() {
	define[Manifest](4 << 20)
	define[Get](roster.PageSumsBytes + 64)
	define[Piece](MaxPiece + 16)
	define[DenialPiece](MaxPiece + 16)
	define[PullManifest](0)
	define[Watch](0)
	define[SharedChunk](MaxPiece + 48)
}

// A Class is a kind of object. A lower class is more urgent.
type Class uint8

// An object is the frame of one large denial, the bodies of consecutive blocks, or the pages of a roster.
const (
	ClassDenial Class = iota
	ClassBlocks
	ClassPages
)

// An ObjectName is the start of a hash of an object's list of chunks.
type ObjectName [16]byte

// A Chunk describes the smallest part of an object that can be verified by itself.
type Chunk struct {
	Hash trust.Hash
	Size uint32
}

// Code implements codec.Value.
func (k *Chunk) Code(c *codec.Coder) {
	k.Hash.Code(c)
	codec.Uint(c, &k.Size)
}

// A BlockOutline is what a block's header has beside its place in the chain and the hash of its body.
type BlockOutline struct {
	Time  uint64
	State trust.Hash
	// Chunks is how many of the manifest's chunks make the body.
	Chunks uint32
}

// Code implements codec.Value.
func (b *BlockOutline) Code(c *codec.Coder) {
	codec.Uint(c, &b.Time)
	b.State.Code(c)
	codec.Uint(c, &b.Chunks)
}

// A Manifest offers an object. It lists the chunks, with what ties their hashes to a seal.
type Manifest struct {
	Class  Class
	Chunks []Chunk
	// Shared says that the sender is still receiving the object, and will pass each chunk on unasked.
	Shared bool

	// Denial is the ID of a denial.
	Denial trust.Hash

	// Blocks follow the head After and are all of one Epoch. Seal is that of the last.
	After  trust.Head
	Epoch  uint32
	Blocks []BlockOutline
	Seal   trust.Certificate

	// Checkpoints lead to the head whose pages these are. An answer to PullManifest has none, since the asker has them.
	Checkpoints []trust.Checkpoint
}

// Kind implements Message.
func (*Manifest) Kind() Kind { return 190 }

// Code implements codec.Value.
func (m *Manifest) Code(c *codec.Coder) {
	m.codeChunks(c)
	c.Bool(&m.Shared)
	switch m.Class {
	case ClassDenial:
		m.Denial.Code(c)
	case ClassBlocks:
		m.After.Code(c)
		codec.Uint(c, &m.Epoch)
		codec.List(c, &m.Blocks, MaxFeedBlocks)
		m.Seal.Code(c)
	case ClassPages:
		codec.List(c, &m.Checkpoints, MaxCheckpoints)
	default:
		c.Reject("unknown class of object %d", m.Class)
	}
}

func (m *Manifest) codeChunks(c *codec.Coder) {
	codec.Uint(c, &m.Class)
	codec.List(c, &m.Chunks, roster.MaxPages)
}

// Name returns the name by which the object's chunks are asked for.
func (m *Manifest) Name() ObjectName {
	hash := trust.HashOf("object", codec.Func(m.codeChunks))
	return ObjectName(hash[:])
}

// Get asks for some bytes of one chunk of an object that the other end has offered.
type Get struct {
	// Tag is repeated in the answer.
	Tag                   uint32
	Object                ObjectName
	Chunk, Offset, Length uint32
	// Sums, if set, are the roster.PageSums of the asker's copy of a page. The answer is then a patch for the whole page.
	Sums []byte
}

// Kind implements Message.
func (*Get) Kind() Kind { return 191 }

// Code implements codec.Value.
func (m *Get) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	c.Fixed(m.Object[:])
	codec.Uint(c, &m.Chunk)
	codec.Uint(c, &m.Offset)
	codec.Uint(c, &m.Length)
	c.Bytes(&m.Sums, roster.PageSumsBytes)
}

// A Piece answers Get. It has no bytes if the source no longer holds the object.
type Piece struct {
	Tag   uint32
	Bytes []byte
}

// Kind implements Message.
func (*Piece) Kind() Kind { return 192 }

func (m *Piece) size() int { return len(m.Bytes) }

// Code implements codec.Value.
func (m *Piece) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	c.Bytes(&m.Bytes, MaxPiece)
}

// A DenialPiece is a Piece of a denial. It is sent even if that denial has since shut the asker out.
type DenialPiece struct{ Piece }

// Kind implements Message.
func (*DenialPiece) Kind() Kind { return 193 }

// PullManifest asks for the Manifest of the pages of the head that the last Checkpoints led to.
type PullManifest struct{}

// Kind implements Message.
func (*PullManifest) Kind() Kind { return 194 }

// Code implements codec.Value.
func (*PullManifest) Code(*codec.Coder) {}

// Watch asks a machine of the same depot to share, for a while, whatever is crossing the depot's uplink.
type Watch struct{}

// Kind implements Message.
func (*Watch) Kind() Kind { return 195 }

// Code implements codec.Value.
func (*Watch) Code(*codec.Coder) {}

// A SharedChunk is a verified chunk of an object whose Manifest was Shared.
type SharedChunk struct {
	Hash  trust.Hash
	Bytes []byte
}

// Kind implements Message.
func (*SharedChunk) Kind() Kind { return 196 }

func (m *SharedChunk) size() int { return len(m.Bytes) }

// Code implements codec.Value.
func (m *SharedChunk) Code(c *codec.Coder) {
	m.Hash.Code(c)
	c.Bytes(&m.Bytes, MaxPiece)
}
