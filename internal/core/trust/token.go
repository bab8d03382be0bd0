package trust

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"meshlock/internal/core/codec"
)

// A Grant is the public half of a join token: a signer's promise to admit
// machines whose applications the token's key signs.
type Grant struct {
	Key    PublicKey
	Issuer SignerID
	Uses   uint32
	// Depot is the only depot allowed, unless it is empty.
	Depot string
	// Expires is in Unix seconds. Only the issuer reads it.
	Expires   uint64
	Signature Signature
}

func (g *Grant) codeSigned(c *codec.Coder) {
	g.Key.Code(c)
	codec.Uint(c, &g.Issuer)
	codec.Uint(c, &g.Uses)
	c.String(&g.Depot, MaxName)
	codec.Uint(c, &g.Expires)
}

// Code implements codec.Value.
func (g *Grant) Code(c *codec.Coder) {
	g.codeSigned(c)
	g.Signature.Code(c)
}

func (g *Grant) statement(network Hash) Statement {
	return NewStatement("grant", network, codec.Func(g.codeSigned))
}

// LostTokens is no token's key. Once the log has it withdrawn, the issuer refuses
// every token of which it has no record. Like expiry, only the issuer reads it.
func LostTokens(issuer SignerID) PublicKey {
	return PublicKey(HashOf("lost tokens", codec.Func(func(c *codec.Coder) { codec.Uint(c, &issuer) })))
}

// A Token is all that a new machine needs. Only the machine sees its seed.
type Token struct {
	Network      Hash
	Pin          Pin
	Coordinators []Coordinator
	Grant        Grant
	seed         *[32]byte
}

// NewToken issues a token whose key comes from a fresh random seed. The grant
// gives the issuer and the limits.
func (t *Trail) NewToken(signingKey PrivateKey, seed [32]byte, grant Grant) *Token {
	grant.Key = NewKey(seed).Public()
	grant.Signature = signingKey.Sign(grant.statement(t.Network))
	return &Token{t.Network, t.Pin(), t.Authority().Coordinators, grant, &seed}
}

// Code implements codec.Value. The encoding is secret.
func (t *Token) Code(c *codec.Coder) {
	t.Network.Code(c)
	t.Pin.Code(c)
	codec.List(c, &t.Coordinators, MaxCoordinators)
	t.Grant.Code(c)
	if t.seed == nil {
		t.seed = new([32]byte)
	}
	c.Fixed(t.seed[:])
}

const (
	tokenPrefix   = "meshlock-token-1-"
	checksumBytes = 4
)

// Reveal returns the token as the secret text that ParseToken reads.
func (t *Token) Reveal() string {
	data := codec.Encode(t)
	sum := sha256.Sum256(data)
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(append(data, sum[:checksumBytes]...))
}

// ParseToken reads a token. White space is passed over, so a token survives
// being wrapped in a message. Errors never quote the text.
func ParseToken(text string) (*Token, error) {
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	if !ok {
		return nil, errors.New("not a join token: one starts with " + tokenPrefix)
	}
	damaged := errors.New("the join token is cut short or mistyped")
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(data) < checksumBytes {
		return nil, damaged
	}
	data, checksum := data[:len(data)-checksumBytes], data[len(data)-checksumBytes:]
	if sum := sha256.Sum256(data); !bytes.Equal(sum[:checksumBytes], checksum) {
		return nil, damaged
	}
	var t Token
	if err := codec.Decode(data, &t); err != nil {
		return nil, fmt.Errorf("join token: %w", err)
	}
	if len(t.Coordinators) == 0 {
		return nil, errors.New("the join token names no coordinator")
	}
	return &t, nil
}

// A JoinRequest proves that the holder of a token made one application. The
// coordinator that carries it cannot use it for any other machine.
type JoinRequest struct {
	Grant       Grant
	Application Application
	Signature   Signature
}

// Code implements codec.Value.
func (j *JoinRequest) Code(c *codec.Coder) {
	j.Grant.Code(c)
	j.Application.Code(c)
	j.Signature.Code(c)
}

// Request signs an application with the token.
func (t *Token) Request(a Application) JoinRequest {
	return JoinRequest{t.Grant, a, NewKey(*t.seed).Sign(NewStatement("join", t.Network, &a))}
}

// CheckJoin verifies a request's signatures, form and depot. Its expiry is for
// the issuer to check, and its use count for the Directory.
func (t *Trail) CheckJoin(v *Verifier, j *JoinRequest) error {
	issuer := t.Authority().Active(j.Grant.Issuer)
	if issuer == nil {
		return ErrNotSigner
	}
	if j.Grant.Key.Weak() || !v.all([]signed{
		bySigner(issuer.SigningKey, j.Grant.statement(t.Network), j.Grant.Signature),
		{key: j.Grant.Key, statement: NewStatement("join", t.Network, &j.Application), signature: j.Signature},
	}) {
		return ErrTokenForged
	}
	if j.Grant.Depot != "" && FoldName(j.Grant.Depot) != FoldName(j.Application.Depot) {
		return ErrTokenDepot
	}
	return j.Application.Check(v, t.Network)
}

// SignedBy reports whether a key is that of the grant's issuer. It needs no head.
func (g *Grant) SignedBy(v *Verifier, network Hash, key PublicKey) bool {
	return !key.Weak() && v.Verify(key, g.statement(network), g.Signature)
}
