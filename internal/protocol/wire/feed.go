package wire

import (
	"encoding/binary"
	"net/netip"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// The limits of the feed's lists.
const (
	MaxFeedBlocks  = 1 << 14
	MaxCheckpoints = 512
	PagesPerPull   = roster.RunPages
	MaxSources     = 8
)

func init() {
	define[Have](64)
	define[Pull](32)
	define[Blocks](MaxBody)
	define[Checkpoints](4 << 20)
	define[PullPages](4 << 10)
	define[Pages](4 << 20)
	define[Fresh](8 << 10)
	define[Witness](8 << 10)
	define[Forked](16 << 10)
	define[AskSources](16)
	define[Sources](256)
}

// A SyncSummary is a short claim of what a node holds. It proves nothing.
type SyncSummary struct {
	Height uint64
	// Head is the start of the head's hash, and Denials the digest of those that are open.
	Head, Denials [8]byte
	// Forked is set if the node holds evidence of a fork.
	Forked bool
}

// Code implements codec.Value.
func (m *SyncSummary) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	c.Fixed(m.Head[:])
	c.Fixed(m.Denials[:])
	c.Bool(&m.Forked)
}

// Have opens the feed in each direction, announces a head, and keeps a link alive.
type Have struct {
	SyncSummary
	// Follow, unless zero, asks for new blocks as they come, and for a sign of
	// life at least every so many seconds.
	Follow uint8
}

// Kind implements Message.
func (*Have) Kind() Kind { return 1 }

// Code implements codec.Value.
func (m *Have) Code(c *codec.Coder) {
	m.SyncSummary.Code(c)
	codec.Uint(c, &m.Follow)
}

// PullMode says in what form a node can take what it lacks.
type PullMode uint8

// The source chooses unless the mode is PullBlocks or PullCheckpoints.
const (
	PullEither PullMode = iota
	PullBlocks
	PullCheckpoints
	// PullChunks is PullEither, but large blocks are answered with their Manifest.
	PullChunks
)

// Pull asks for what follows a height. The answer is Blocks or Checkpoints,
// and may wait until the source has room.
type Pull struct {
	After uint64
	Mode  PullMode
}

// Kind implements Message.
func (*Pull) Kind() Kind { return 2 }

// Code implements codec.Value.
func (m *Pull) Code(c *codec.Coder) {
	codec.Uint(c, &m.After)
	codec.Uint(c, &m.Mode)
}

// Blocks are consecutive, and the last has its seal.
type Blocks struct {
	Blocks []trust.SealedBlock
	// Pulled marks the answer to a Pull, which is empty if the source cannot help.
	Pulled bool
}

// Kind implements Message.
func (*Blocks) Kind() Kind { return 3 }

func (m *Blocks) size() (bytes int) {
	const forHeader, forVote = 128, 1 + len(trust.Signature{})
	for i := range m.Blocks {
		bytes += forHeader + len(m.Blocks[i].Body) + forVote*len(m.Blocks[i].Seal.Votes)
	}
	return bytes
}

// Code implements codec.Value.
func (m *Blocks) Code(c *codec.Coder) {
	codec.List(c, &m.Blocks, MaxFeedBlocks)
	c.Bool(&m.Pulled)
}

// Checkpoints lead to the source's head, whose pages it keeps ready.
type Checkpoints struct {
	Checkpoints []trust.Checkpoint
	// More means that the list stops short, and the next Pull continues it.
	More bool
}

// Kind implements Message.
func (*Checkpoints) Kind() Kind { return 4 }

// Code implements codec.Value.
func (m *Checkpoints) Code(c *codec.Coder) {
	codec.List(c, &m.Checkpoints, MaxCheckpoints)
	c.Bool(&m.More)
}

// PullPages asks for those of PagesPerPull pages, starting at First, that
// differ from the asker's own.
type PullPages struct {
	First uint32
	// Held is the start of the hash of each page that the asker has.
	Held [][16]byte
}

// Kind implements Message.
func (*PullPages) Kind() Kind { return 5 }

// Code implements codec.Value.
func (m *PullPages) Code(c *codec.Coder) {
	codec.Uint(c, &m.First)
	codec.ListOf(c, &m.Held, PagesPerPull, func(c *codec.Coder, hash *[16]byte) { c.Fixed(hash[:]) })
}

// Pages answers PullPages. A page that does not differ is empty, and there are
// none if the source has given the transfer up.
type Pages struct{ Pages [][]byte }

// Kind implements Message.
func (*Pages) Kind() Kind { return 6 }

// size spares Encode from growing its buffer page by page.
func (m *Pages) size() (bytes int) {
	for _, page := range m.Pages {
		bytes += binary.MaxVarintLen16 + len(page)
	}
	return bytes
}

// Code implements codec.Value.
func (m *Pages) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Pages, PagesPerPull, func(c *codec.Coder, page *[]byte) { c.Bytes(page, roster.MaxPageBytes) })
}

// Fresh passes on a beacon.
type Fresh struct{ trust.Beacon }

// Kind implements Message.
func (*Fresh) Kind() Kind { return 8 }

// Witness shows the sender's head to a node that seems to hold a rival.
type Witness struct{ trust.SealedHeader }

// Kind implements Message.
func (*Witness) Kind() Kind { return 9 }

// Forked passes on the evidence of a fork.
type Forked struct{ trust.Fork }

// Kind implements Message.
func (*Forked) Kind() Kind { return 10 }

// AskSources is from a machine whose roster is too old to show its depot.
type AskSources struct {
	Slot  uint32
	Depot roster.Depot
}

// Kind implements Message.
func (*AskSources) Kind() Kind { return 11 }

// Code implements codec.Value.
func (m *AskSources) Code(c *codec.Coder) {
	codec.Uint(c, &m.Slot)
	codec.Uint(c, &m.Depot)
}

// Sources answers AskSources with machines to follow. A root gets none.
type Sources struct{ Addresses []netip.AddrPort }

// Kind implements Message.
func (*Sources) Kind() Kind { return 12 }

// Code implements codec.Value.
func (m *Sources) Code(c *codec.Coder) {
	codec.ListOf(c, &m.Addresses, MaxSources, (*codec.Coder).Address)
}

// A Probe is a ping, its answer or a call. A ping has an empty mark, and an answer the
// sender's own. A call is an answer that nobody asked for, and has only a height of 1.
type Probe struct {
	// Network is the start of the network's hash.
	Network [4]byte
	Slot    uint32
	SyncSummary
	// Answer marks a probe that is not to be answered.
	Answer bool
}

// Code implements codec.Value.
func (m *Probe) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	codec.Uint(c, &m.Slot)
	m.SyncSummary.Code(c)
	c.Bool(&m.Answer)
}

// A SourcesProbe is AskSources as a datagram, which spares a replica a handshake
// for each machine of a fleet that starts empty. The replica sends it back, with
// addresses, to the address that its roster has for the slot.
type SourcesProbe struct {
	// Network is from further on in the hash than a Probe's, to tell the two apart.
	Network [4]byte
	Slot    uint32
	Answer  bool
	Sources
}

// MaxSourcesProbe is the size of the largest.
const MaxSourcesProbe = 64

// SourcesTag returns a SourcesProbe's Network.
func SourcesTag(network trust.Hash) [4]byte { return [4]byte(network[4:]) }

// Code implements codec.Value.
func (m *SourcesProbe) Code(c *codec.Coder) {
	c.Fixed(m.Network[:])
	codec.Uint(c, &m.Slot)
	c.Bool(&m.Answer)
	m.Sources.Code(c)
}
