package wire

import (
	"bytes"
	"cmp"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// Messages that carry what machines say unasked. Package bulletin explains them.
const (
	kindPostBulletin Kind = 165 + iota
	kindBulletinKept
	kindBulletinSums
	kindBulletins
)

const (
	// MaxBulletins is the most in one message. It keeps their signatures to a few milliseconds of an event loop.
	MaxBulletins = 128
	// BulletinGroups is the number of groups, by an identity's first byte, in which servers compare their bulletins.
	BulletinGroups = 256
)

func init() {
	define[PostBulletin](160)
	define[BulletinKept](160)
	define[BulletinSums](BulletinGroups*10 + 16)
	define[Bulletins](MaxBulletins*128 + 32)
}

// A Site is where a machine says that it is. The zero value is that of a machine which can name no site.
type Site struct {
	// LAN is the same for the machines of one local network. It means nothing else.
	LAN [8]byte
	// Mobile says that the machine is away from its depot.
	Mobile bool
}

// A Topic is what a bulletin is about. A bulletin replaces only those of its own topic.
type Topic uint8

// The topics, and their number.
const (
	TopicSite Topic = iota
	TopicClone
	Topics
)

// A Fact is what a bulletin says. Only the field of its topic is set.
type Fact struct {
	Topic Topic
	Site  Site
	// Alarm says that the clone alarm stands.
	Alarm bool
}

// Code implements codec.Value.
func (f *Fact) Code(c *codec.Coder) {
	codec.Uint(c, &f.Topic)
	switch f.Topic {
	case TopicSite:
		c.Fixed(f.Site.LAN[:])
		c.Bool(&f.Site.Mobile)
	case TopicClone:
		c.Bool(&f.Alarm)
	default:
		c.Reject("unknown topic")
	}
}

// A Bulletin is a machine's word on itself, signed by its identity key.
type Bulletin struct {
	Identity trust.PublicKey
	Fact
	// Serial rises with each of the machine's bulletins on the topic.
	Serial    uint64
	Signature trust.Signature
}

func (b *Bulletin) codeSigned(c *codec.Coder) {
	b.Identity.Code(c)
	b.Fact.Code(c)
	codec.Uint(c, &b.Serial)
}

// Code implements codec.Value.
func (b *Bulletin) Code(c *codec.Coder) {
	b.codeSigned(c)
	b.Signature.Code(c)
}

func (b *Bulletin) statement(network trust.Hash) trust.Statement {
	return trust.NewStatement("machine bulletin", network, codec.Func(b.codeSigned))
}

// SignBulletin returns a machine's bulletin.
func SignBulletin(network trust.Hash, identity trust.PrivateKey, fact Fact, serial uint64) Bulletin {
	b := Bulletin{Identity: identity.Public(), Fact: fact, Serial: serial}
	b.Signature = identity.Sign(b.statement(network))
	return b
}

// Genuine reports whether the machine that it names has signed it.
func (b *Bulletin) Genuine(v *trust.Verifier, network trust.Hash) bool {
	return v.Verify(b.Identity, b.statement(network), b.Signature)
}

// Replaces orders one machine's bulletins on one topic. Copies of a machine may sign the same serial, and then an alarm wins.
func (b *Bulletin) Replaces(old *Bulletin) bool {
	if b.Serial == old.Serial && b.Alarm != old.Alarm {
		return b.Alarm
	}
	return cmp.Or(cmp.Compare(b.Serial, old.Serial), bytes.Compare(b.Signature[:], old.Signature[:])) > 0
}

// PostBulletin asks a replica to store a bulletin of the link's own identity.
type PostBulletin struct {
	Tag      uint64
	Bulletin Bulletin
}

// Kind implements Message.
func (*PostBulletin) Kind() Kind { return kindPostBulletin }

// Code implements codec.Value.
func (m *PostBulletin) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Bulletin.Code(c)
}

// BulletinKept answers PostBulletin once the replica's disk has that bulletin, or a later one.
type BulletinKept struct {
	Tag uint64
	// Later is that later one, or nil.
	Later *Bulletin
}

// Kind implements Message.
func (*BulletinKept) Kind() Kind { return kindBulletinKept }

// ReplyTo implements Reply.
func (m *BulletinKept) ReplyTo() uint64 { return m.Tag }

// Code implements codec.Value.
func (m *BulletinKept) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Optional(c, &m.Later)
}

// BulletinSums asks another server for its bulletins in each group whose sum differs.
type BulletinSums struct {
	// Sums has 0 for an empty group.
	Sums [BulletinGroups]uint64
	// AskBack also asks for the other's sums.
	AskBack bool
}

// Kind implements Message.
func (*BulletinSums) Kind() Kind { return kindBulletinSums }

// Code implements codec.Value.
func (m *BulletinSums) Code(c *codec.Coder) {
	for i := range m.Sums {
		codec.Uint(c, &m.Sums[i])
	}
	c.Bool(&m.AskBack)
}

// Bulletins passes some from one server to another.
type Bulletins struct {
	// Height is that of the sender's head, which knows their authors.
	Height uint64
	List   []Bulletin
	// More says that the sender has others waiting for this link, or has yet to get the receiver's sums.
	More bool
}

// Kind implements Message.
func (*Bulletins) Kind() Kind { return kindBulletins }

// Code implements codec.Value.
func (m *Bulletins) Code(c *codec.Coder) {
	codec.Uint(c, &m.Height)
	codec.List(c, &m.List, MaxBulletins)
	c.Bool(&m.More)
}
