package trust

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meshlock/internal/core/codec"
)

type (
	// Hash is a SHA-256 digest. A network is named by the hash of its genesis.
	Hash [32]byte
	// PublicKey is an Ed25519 public key.
	PublicKey [32]byte
	// Signature is an Ed25519 signature.
	Signature [64]byte
	// NodeKey is a WireGuard public key.
	NodeKey [32]byte
)

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Coder) { c.Fixed(h[:]) }

// Code implements codec.Value.
func (k *PublicKey) Code(c *codec.Coder) { c.Fixed(k[:]) }

// Code implements codec.Value.
func (s *Signature) Code(c *codec.Coder) { c.Fixed(s[:]) }

// Code implements codec.Value.
func (k *NodeKey) Code(c *codec.Coder) { c.Fixed(k[:]) }

func (h Hash) String() string      { return hex.EncodeToString(h[:]) }
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }
func (s Signature) String() string { return hex.EncodeToString(s[:]) }
func (k NodeKey) String() string   { return hex.EncodeToString(k[:]) }

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// MarshalText writes hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// MarshalText writes hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// MarshalText writes hexadecimal.
func (k NodeKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return fromHex(h[:], text) }

// UnmarshalText reads hexadecimal.
func (k *PublicKey) UnmarshalText(text []byte) error { return fromHex(k[:], text) }

// UnmarshalText reads hexadecimal.
func (s *Signature) UnmarshalText(text []byte) error { return fromHex(s[:], text) }

// UnmarshalText reads hexadecimal.
func (k *NodeKey) UnmarshalText(text []byte) error { return fromHex(k[:], text) }

func fromHex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hexadecimal digits, got %d characters", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// PrivateKey is an Ed25519 private key. Printing it shows nothing secret.
type PrivateKey struct{ key *[ed25519.PrivateKeySize]byte }

// NewKey derives a key from a seed.
func NewKey(seed [32]byte) PrivateKey {
	return PrivateKey{(*[ed25519.PrivateKeySize]byte)(ed25519.NewKeyFromSeed(seed[:]))}
}

// GenerateKey makes a key from a source of entropy that cannot fail.
func GenerateKey(entropy io.Reader) PrivateKey {
	var seed [32]byte
	if _, err := io.ReadFull(entropy, seed[:]); err != nil {
		panic(fmt.Sprintf("trust: no entropy: %v", err))
	}
	return NewKey(seed)
}

// Seed returns the secret from which NewKey derives k.
func (k PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// Public returns the public half.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// Sign signs a statement.
func (k PrivateKey) Sign(s Statement) Signature { return Signature(ed25519.Sign(k.key[:], s)) }

// A Statement is the exact bytes that a signature covers.
type Statement []byte

// Hash names the statement.
func (s Statement) Hash() Hash { return sha256.Sum256(s) }

// NewStatement binds a body to its purpose and its network, so that a
// signature means one thing in one place.
//
// Its bytes are "meshlock/1 ", the purpose, a zero byte, the network's hash and the encoded body.
func NewStatement(purpose string, network Hash, body codec.Value) Statement {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = codec.Append(append(label((*buf)[:0], purpose), network[:]...), body)
	return bytes.Clone(*buf)
}

// HashOf hashes a value under a purpose.
//
// The hash is SHA-256 of "meshlock/1 ", the purpose, a zero byte and the encoded value.
func HashOf(purpose string, body codec.Value) Hash {
	buf := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = codec.Append(label((*buf)[:0], purpose), body)
	return sha256.Sum256(*buf)
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func label(buf []byte, purpose string) []byte {
	return append(append(append(buf, "meshlock/1 "...), purpose...), 0)
}
