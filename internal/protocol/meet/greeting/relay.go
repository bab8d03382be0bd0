package greeting

import (
	"io"
	"net/netip"
	"slices"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
)

// A Request asks a relay to pass on a Call, or what answers one. It is signed, so that the relay can run its gate,
// and sealed to the relay's identity key with Noise's pattern N, so that nobody else learns who calls whom.
type Request struct {
	Credential trust.Credential
	// Callee is the slot that is wanted. The callee itself gives the Ticket of its ring, and a caller gives zero.
	Callee uint32
	Ticket uint64
	// ReplyKey is the caller's, for the Reply.
	ReplyKey [keySize]byte
	Datagram []byte
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	r.Credential.Code(c)
	codec.Uint(c, &r.Callee)
	codec.Uint(c, &r.Ticket)
	c.Fixed(r.ReplyKey[:])
	c.Bytes(&r.Datagram, CallSize)
}

// SealRequest returns the datagram for the relay that has an identity key, or nil if that key is a weak one.
func (p *Party) SealRequest(r *Request, relay trust.PublicKey) []byte {
	static, valid := x25519.EdPublicKeyToX25519(relay[:])
	if !valid {
		return nil
	}
	own := p.newEphemeral()
	state := p.begin(&own, noise.Config{Pattern: noise.HandshakeN, Initiator: true, PeerStatic: static})
	datagram, _, _, _ := state.WriteMessage(header(lane.Request, 2*CallSize), p.sign("relay request", slices.Concat(relay[:], own.Public), r))
	TagOfTicket(r.Ticket).Mark(datagram)
	return datagram
}

// TagOfTicket returns the part of a ticket that a callee's Request shows in clear, by which a busy relay tells it from a caller's. Agents of 0.9.1 show none.
func TagOfTicket(ticket uint64) lane.Tag { return lane.Tag(ticket) & lane.MaxTag }

// NoReceipt is the tag of a Request whose caller already knows that its datagrams get through. No ticket has it.
const NoReceipt = lane.MaxTag

// ShowsTicket reports whether a Request's tag is a callee's.
func ShowsTicket(tag lane.Tag) bool { return tag != 0 && tag != NoReceipt }

// Receipt returns what a busy relay sends for a Request that it has yet to open. It proves only that datagrams get through.
func Receipt(request []byte) []byte {
	return append(header(lane.Reply, receiptSize), request[headerSize:receiptSize]...)
}

// IsReceipt reports whether a datagram has the form of one. Its ID is the Request's.
func IsReceipt(datagram []byte) bool {
	return len(datagram) == receiptSize && lane.TypeOf(datagram) == lane.Reply
}

const receiptSize = 28

// An Opener reads the requests for one relay. It is safe for concurrent use.
type Opener struct {
	party  *Party
	relay  trust.PublicKey
	static noise.DHKey
}

// Opener returns the party's own.
func (p *Party) Opener() *Opener {
	seed, identity := p.Identity.Seed(), p.Identity.Public()
	public, _ := x25519.EdPublicKeyToX25519(identity[:]) // a key that comes from a seed is valid
	return &Opener{&Party{Network: p.Network}, identity, noise.DHKey{Private: x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])), Public: public}}
}

// Open returns a Request for each datagram, which is nil unless the holder of its identity key made it for this relay. It may be a replay.
// The signatures are checked together, which halves their cost.
func (o *Opener) Open(datagrams ...[]byte) []*Request {
	requests, claims := make([]*Request, len(datagrams)), make([]trust.SignedStatement, 0, len(datagrams))
	for i, datagram := range datagrams {
		if r, claim := o.unseal(datagram); r != nil {
			requests[i], claims = r, append(claims, claim)
		}
	}
	good := new(trust.Verifier).VerifyEach(claims)
	for i := range requests {
		if requests[i] == nil {
			continue
		}
		if !good[0] {
			requests[i] = nil
		}
		good = good[1:]
	}
	return requests
}

// unseal returns a Request with its signature unchecked, or nil.
func (o *Opener) unseal(datagram []byte) (*Request, trust.SignedStatement) {
	if lane.TypeOf(datagram) != lane.Request {
		return nil, trust.SignedStatement{}
	}
	state := o.party.begin(new(ephemeral), noise.Config{Pattern: noise.HandshakeN, StaticKeypair: o.static})
	signed, _, _, err := state.ReadMessage(nil, datagram[headerSize:])
	r := new(Request)
	claim, decoded := o.party.unsign("relay request", slices.Concat(o.relay[:], state.PeerEphemeral()), signed, r, &r.Credential.Identity)
	if err != nil || !decoded {
		return nil, claim
	}
	return r, claim
}

// Hints tell a callee how to answer a Call that a relay brings. They stand in the place of the Call's tag, where agents of 0.9.1 ignore them.
// Nothing proves them, and they only choose among paths.
type Hints lane.Tag

// The hints.
const (
	// DepotOnLinks says that the callee's depot has lately reached the relay only on links.
	DepotOnLinks Hints = 1 << iota
	// CallerOnLink says that the ring has no address to send a Punch to.
	CallerOnLink
	// LinksOnly is the caller's wish that no UDP be used.
	LinksOnly
	// Unconfirmed says that the caller's last Confirm got no reply. The callee's UDP may work only outwards.
	Unconfirmed
)

// HintsOf returns a Call's hints.
func HintsOf(call []byte) Hints { return Hints(lane.TagOf(call)) }

// Hinted returns a copy of a Call with further hints.
func Hinted(call []byte, hints Hints) []byte {
	hinted := slices.Clone(call)
	lane.Tag(HintsOf(call) | hints).Mark(hinted)
	return hinted
}

// A Reply brings the caller what the callee has sent. One without a Datagram says that the relay can do nothing without a link.
type Reply struct {
	// Name is the relay's, and Tag marks the caller's datagrams there.
	Name string
	Tag  lane.Tag
	// Callee is the address from which the relay saw the answer come.
	Callee   netip.AddrPort
	Datagram []byte
}

// Ringing returns the Reply which says that the relay is still ringing. Its Datagram is too short for an agent of 0.9.1 to act on.
func Ringing() *Reply { return &Reply{Datagram: []byte{0}} }

// IsRinging reports whether r is such a Reply.
func (r *Reply) IsRinging() bool { return len(r.Datagram) == 1 }

// Code implements codec.Value.
func (r *Reply) Code(c *codec.Coder) {
	c.String(&r.Name, trust.MaxName)
	codec.Uint(c, &r.Tag)
	c.Address(&r.Callee)
	c.Bytes(&r.Datagram, CallSize)
}

const replyStart = headerSize + idSize + chacha20poly1305.NonceSizeX

// SealReply draws a nonce, since a replayed Request brings its key again.
func (p *Party) SealReply(r *Reply, id ID, key *[keySize]byte) []byte {
	datagram := append(header(lane.Reply, 2*CallSize), id[:]...)[:replyStart]
	nonce := datagram[headerSize+idSize:]
	_, _ = io.ReadFull(p.Entropy, nonce)     // it never fails
	aead, _ := chacha20poly1305.NewX(key[:]) // the key has the right length
	return aead.Seal(datagram, nonce, codec.Encode(r), nil)
}

// OpenReply returns nil unless a datagram was sealed with the key.
func OpenReply(datagram []byte, key *[keySize]byte) *Reply {
	if len(datagram) < replyStart {
		return nil
	}
	aead, _ := chacha20poly1305.NewX(key[:]) // the key has the right length
	plain, err := aead.Open(nil, datagram[headerSize+idSize:replyStart], datagram[replyStart:], nil)
	r := new(Reply)
	if err != nil || codec.Decode(plain, r) != nil || r.Tag > lane.MaxTag {
		return nil
	}
	return r
}
