package trust

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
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
	// Expires is in Unix seconds. Only signers read it.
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

// statement names the epoch of the latest beginning. So a grant shows by itself whether a recovery has ended it, and whether it is older than records.
func (g *Grant) statement(network Hash, recovered uint32) Statement {
	if recovered == 0 {
		return NewStatement("grant", network, codec.Func(g.codeSigned))
	}
	return NewStatement("grant after recovery", network, codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &recovered)
		g.codeSigned(c)
	}))
}

// beginnings returns the epochs that recoveries and the switch to records opened, the latest first, and then the genesis's.
func (t *Trail) beginnings() (epochs []uint32) {
	for i := len(t.Epochs) - 1; i > 0; i-- {
		k := &t.Epochs[i]
		switched := k.Summary.Authority.HasRecords() && !t.Epochs[i-1].Summary.Authority.HasRecords()
		if switched || k.Summary.Recovered() == k.Header.Height {
			epochs = append(epochs, k.EpochAfter())
		}
	}
	return append(epochs, 0)
}

// GrantedAfter returns the height of the latest recovery before a current signer's grant, or 0 if there was none.
func (t *Trail) GrantedAfter(v *Verifier, g *Grant) (recovered uint64, genuine bool) {
	if k := t.beginningOf(v, g); k != nil {
		return k.Summary.Recovered(), true
	}
	return 0, false
}

// GrantedBeforeRecords reports whether a current signer made a grant while the log did not record tokens.
func (t *Trail) GrantedBeforeRecords(v *Verifier, g *Grant) bool {
	k := t.beginningOf(v, g)
	return k != nil && !k.Summary.Authority.HasRecords()
}

// beginningOf returns the checkpoint of the epoch that a grant names, or nil if no current signer made the grant.
func (t *Trail) beginningOf(v *Verifier, g *Grant) *Checkpoint {
	issuer := t.Authority().Active(g.Issuer)
	for _, epoch := range t.beginnings() {
		if issuer != nil && v.all([]signed{bySigner(issuer.SigningKey, g.statement(t.Network, epoch), g.Signature)}) {
			return t.OpeningOf(epoch)
		}
	}
	return nil
}

// A Token is all that a new machine needs. Only the machine sees its seed.
//
// Its text is "meshlock-token-1-" and then, in unpadded URL-safe base64, the token, any Name, and the first 4 bytes of their
// SHA-256.
type Token struct {
	Network      Hash
	Pin          Pin
	Coordinators []Coordinator
	Grant        Grant
	// Name is the only one that the token admits, or empty. The token's record decides, and this tells the machine.
	Name string
	seed *[32]byte
}

// NewToken issues a token whose key comes from a fresh random seed. The grant
// gives the issuer and the limits.
func (t *Trail) NewToken(signingKey PrivateKey, seed [32]byte, grant Grant) *Token {
	grant.Key = NewKey(seed).Public()
	grant.Signature = signingKey.Sign(grant.statement(t.Network, t.beginnings()[0]))
	return &Token{t.Network, t.Pin(), t.Authority().Coordinators, grant, "", &seed}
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

// codeText adds the Name, which a machine that stores its token has taken already.
func (t *Token) codeText(c *codec.Coder) {
	if t.Code(c); c.AtEnd() || !c.Decoding() && t.Name == "" {
		return
	}
	if c.String(&t.Name, MaxName); t.Name == "" {
		c.Reject("an empty name is left out")
	}
}

const (
	tokenPrefix   = "meshlock-token-1-"
	checksumBytes = 4
)

// Reveal returns the token as the secret text that ParseToken reads.
func (t *Token) Reveal() string {
	data := codec.Encode(codec.Func(t.codeText))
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
	if err := codec.Decode(data, codec.Func(t.codeText)); err != nil {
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
	return JoinRequest{t.Grant, a, NewKey(*t.seed).Sign(a.joinStatement(t.Network))}
}

func (a *Application) joinStatement(network Hash) Statement { return NewStatement("join", network, a) }

// CheckJoin verifies a request's signatures, form and depot. Its expiry is for
// the signer to check, and its use count for the Directory.
func (t *Trail) CheckJoin(v *Verifier, j *JoinRequest) error {
	if t.Authority().Active(j.Grant.Issuer) == nil {
		return ErrNotSigner
	}
	if _, genuine := t.GrantedAfter(v, &j.Grant); !genuine {
		return ErrTokenForged
	}
	return j.check(v, t.Network)
}

// check is CheckJoin for a grant that is known to be genuine.
func (j *JoinRequest) check(v *Verifier, network Hash) error {
	if j.Grant.Key.Weak() || !v.Verify(j.Grant.Key, j.Application.joinStatement(network), j.Signature) {
		return ErrTokenForged
	}
	if j.Grant.Depot != "" && FoldName(j.Grant.Depot) != FoldName(j.Application.Depot) {
		return ErrTokenDepot
	}
	return j.Application.Check(v, network)
}

// IssuedBy reports whether a key is that of the token's issuer. It needs no head, so it tries each epoch that the grant may name.
func (t *Token) IssuedBy(v *Verifier, key PublicKey) bool {
	for epoch := uint32(0); !key.Weak() && epoch <= min(t.Pin.Epoch, math.MaxUint16); epoch++ {
		if v.Verify(key, t.Grant.statement(t.Network, epoch), t.Grant.Signature) {
			return true
		}
	}
	return false
}
