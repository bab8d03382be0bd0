package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A machine sends Join to any replica, which passes it, under a tag of its own,
// to the token's issuer or another signer, and passes the JoinReply back.
const (
	kindJoin Kind = 90 + iota
	kindJoinReply
	kindCrowd
	kindEnded
	kindAskEnd
	kindEndVote
)

func init() {
	define[Join](1 << 10)
	define[JoinReply](1 << 10)
	define[Crowd](8)
	define[Ended](128)
	define[AskEnd](64)
	define[EndVote](128)
}

// Join asks for a machine's admission. It is safe to repeat.
type Join struct {
	Tag     uint64
	Request trust.JoinRequest
}

// Kind implements Message.
func (*Join) Kind() Kind { return kindJoin }

// Code implements codec.Value.
func (m *Join) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Request.Code(c)
}

// JoinReply holds a credential or a refusal. With neither, the issuer cannot
// answer now and the machine asks again. A reply proves nothing: the machine
// checks the credential against a verified head.
type JoinReply struct {
	Tag        uint64
	Credential *trust.Credential
	// Update and Head name the update that admitted the machine, and its block.
	Update trust.Hash
	Head   trust.Head
	// Refusal is why the machine is not admitted.
	Refusal trust.Refusal
}

// Retry reports whether the reply decides nothing.
func (m *JoinReply) Retry() bool { return m.Credential == nil && m.Refusal == 0 }

// ReplyTo returns the tag of the Join.
func (m *JoinReply) ReplyTo() uint64 { return m.Tag }

// Kind implements Message.
func (*JoinReply) Kind() Kind { return kindJoinReply }

// Code implements codec.Value.
func (m *JoinReply) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	codec.Optional(c, &m.Credential)
	m.Update.Code(c)
	m.Head.Code(c)
	codec.Uint(c, &m.Refusal)
}

// Crowd asks a replica how many machines are joining through it, and is its answer.
type Crowd struct{ Size uint32 }

// Kind implements Message.
func (*Crowd) Kind() Kind { return kindCrowd }

// Code implements codec.Value.
func (m *Crowd) Code(c *codec.Coder) { codec.Uint(c, &m.Size) }

// Ended comes before a JoinReply that refuses an identity as used. It is the issuer's signed word that
// the identity was admitted and has gone, on which a machine with no credential gives that identity up.
type Ended struct {
	Tag       uint64
	Issuer    trust.PublicKey
	Signature trust.Signature
}

// EndedStatement is what the issuer signs.
func EndedStatement(network trust.Hash, identity trust.PublicKey) trust.Statement {
	return trust.NewStatement("ended identity", network, &identity)
}

// Kind implements Message.
func (*Ended) Kind() Kind { return kindEnded }

// Code implements codec.Value.
func (m *Ended) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Issuer.Code(c)
	m.Signature.Code(c)
}

// AskEnd asks a signer about an admission that has ended, and that the log has no record of.
type AskEnd struct {
	Tag    uint64
	Target trust.Target
}

// Kind implements Message.
func (*AskEnd) Kind() Kind { return kindAskEnd }

// Code implements codec.Value.
func (m *AskEnd) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Target.Code(c)
}

// EndVote is the signer's word that it has ended, which the replica passes on. A quorum
// of them is worth a sealed page of the roster, and says nothing of other machines.
type EndVote struct {
	Tag  uint64
	Vote trust.Vote
}

// EndStatement is what the signer signs, with its sealing key.
func EndStatement(network trust.Hash, target trust.Target) trust.Statement {
	return trust.NewStatement("ended admission", network, &target)
}

// Kind implements Message.
func (*EndVote) Kind() Kind { return kindEndVote }

// Code implements codec.Value.
func (m *EndVote) Code(c *codec.Coder) {
	codec.Uint(c, &m.Tag)
	m.Vote.Code(c)
}
