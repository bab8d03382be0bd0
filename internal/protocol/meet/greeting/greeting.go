// Package greeting has the formats and the cryptography of a contact in datagrams. It has no clock and does no I/O.
//
//	Call     caller -> callee   psk, e   the caller's slot and fingerprint, and padding
//	Answer   callee -> caller   e, ee    the callee's Greeting, signed with its identity key
//	Confirm  caller -> callee            the caller's Greeting, signed with its identity key
//
// The first two are Noise's NNpsk0, and the third is the first message under its keys. The pre-shared key comes
// from the callee's fingerprint in the roster, so a stranger gets silence, or a Decline from a busy machine.
// That key proves no identity. The signatures do: each covers its role, both ephemeral keys, both fingerprints and the Greeting, so none can be used twice.
//
// Every datagram starts with a lane.Type and three bytes for a lane.Tag. Nothing here runs the gate.
//
//	handshake.go  the three messages, and a Decline
//	channel.go    later messages between the two
//	relay.go      the envelopes in which a Call and its Answer pass a relay
package greeting

import (
	"bytes"
	"io"
	"net/netip"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/wire"
)

const headerSize, idSize, keySize, macSize = 4, 8, 32, 16

// An ID names one contact in all of its datagrams. It is the start of the caller's ephemeral key.
type ID [idSize]byte

// IDOf returns the ID in a datagram for which lane.TypeOf is not zero.
func IDOf(datagram []byte) ID { return ID(datagram[headerSize:]) }

// SameButForTag reports whether two datagrams of one type are copies, which may have come on different paths.
func SameButForTag(a, b []byte) bool { return bytes.Equal(a[headerSize:], b[headerSize:]) }

func header(kind lane.Type, room int) []byte {
	return append(make([]byte, 0, room), byte(kind), 0, 0, 0)
}

// A Greeting is what one end says of itself.
type Greeting struct {
	Credential trust.Credential
	// Summary is its head and the digest of its open denials, and Denials is their number.
	Summary wire.SyncSummary
	Denials uint32
	// Address is where it takes links, and TunnelPort is WireGuard's port there.
	Address    netip.AddrPort
	TunnelPort uint16
	// Relayed says that the caller got its answer by ringing through a relay, so the two have a choice of paths.
	Relayed bool
	// Keep says that the two are peers already, and that the caller wants only new paths.
	Keep bool
}

// Code implements codec.Value.
func (g *Greeting) Code(c *codec.Coder) {
	g.Credential.Code(c)
	g.Summary.Code(c)
	codec.Uint(c, &g.Denials)
	c.Address(&g.Address)
	codec.Uint(c, &g.TunnelPort)
	c.Bool(&g.Relayed)
	c.Bool(&g.Keep)
}

// A Party is one machine's means to take part in contacts.
type Party struct {
	Network  trust.Hash
	Identity trust.PrivateKey
	Verifier *trust.Verifier
	Entropy  io.Reader
	// CallsOldAgents has Calls encrypt their padding, as agents of 0.9.1 need. A ring then has to carry it.
	CallsOldAgents bool
}

func (p *Party) statement(purpose string, transcript, body []byte) trust.Statement {
	return trust.NewStatement(purpose, p.Network, codec.Func(func(c *codec.Coder) {
		c.Bytes(&transcript, len(transcript))
		c.Fixed(body)
	}))
}

// sign returns a value's encoding, followed by a signature on that and on a transcript.
func (p *Party) sign(purpose string, transcript []byte, value codec.Value) []byte {
	body := codec.Encode(value)
	signature := p.Identity.Sign(p.statement(purpose, transcript, body))
	return append(body, signature[:]...)
}

// verify decodes what sign made. The signer's key is a part of the value.
func (p *Party) verify(purpose string, transcript, signed []byte, value codec.Value, signer *trust.PublicKey) bool {
	claim, decoded := p.unsign(purpose, transcript, signed, value, signer)
	return decoded && p.Verifier.Verify(claim.Key, claim.Statement, claim.Signature)
}

// unsign is verify, but returns the signature unchecked.
func (p *Party) unsign(purpose string, transcript, signed []byte, value codec.Value, signer *trust.PublicKey) (claim trust.SignedStatement, decoded bool) {
	end := len(signed) - len(trust.Signature{})
	if end < 0 || codec.Decode(signed[:end], value) != nil {
		return claim, false
	}
	return trust.SignedStatement{Key: *signer, Statement: p.statement(purpose, transcript, signed[:end]), Signature: trust.Signature(signed[end:])}, true
}

// An ephemeral is Noise's X25519 with a key pair that was made beforehand, so that a signature can cover the pair.
// Noise's own would also take twice as long, since it derives the public key again for each shared secret.
type ephemeral noise.DHKey

func (p *Party) newEphemeral() ephemeral { return ephemeralOf(p.drawKey()) }

func (p *Party) drawKey() *[keySize]byte {
	private := new([keySize]byte)
	_, _ = io.ReadFull(p.Entropy, private[:]) // it never fails
	return private
}

func ephemeralOf(private *[keySize]byte) ephemeral {
	var public [keySize]byte
	x25519.ScalarBaseMult(&public, private)
	return ephemeral{Private: private[:], Public: public[:]}
}

func (e ephemeral) GenerateKeypair(io.Reader) (noise.DHKey, error) { return noise.DHKey(e), nil }
func (ephemeral) DH(private, public []byte) ([]byte, error)        { return x25519.X25519(private, public) }
func (ephemeral) DHLen() int                                       { return keySize }
func (ephemeral) DHName() string                                   { return "25519" }

// begin starts a handshake. The key pair need only be set by the time that this end writes its message.
func (p *Party) begin(own *ephemeral, config noise.Config) *noise.HandshakeState {
	config.CipherSuite = noise.NewCipherSuite(own, noise.CipherChaChaPoly, noise.HashSHA256)
	config.Prologue = append([]byte("meshlock/1 contact "), p.Network[:]...)
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		panic(err) // only a pre-shared key of the wrong length fails
	}
	return state
}
