package control

import (
	"time"

	"meshlock/internal/core/trust"
)

// TokenRequest asks for one join token.
type TokenRequest struct {
	Uses     uint32        `json:"uses"`
	Depot    string        `json:"depot,omitempty"`
	Lifetime time.Duration `json:"lifetime"`
	// Label says what the token is for.
	Label string `json:"label,omitempty"`
	// Owner says whose its machines are.
	Owner string `json:"owner,omitempty"`
	// Tags are those that its machines get.
	Tags []string `json:"tags,omitempty"`
	Life
	// Replaced is the admission of the machine that Replaces names.
	Replaced trust.Target `json:"replaced,omitzero"`
}

// Logged returns the request's life as the log has it.
func (r *TokenRequest) Logged() trust.Life {
	return trust.Life{MemberFor: r.MemberFor, Idle: r.Ephemeral, Name: r.Replaces, Replaces: r.Replaced}
}

// Token is a join token.
type Token struct {
	ID trust.PublicKey `json:"id"`
	// Secret is the token itself. It is given once, and the signer does not keep it.
	Secret string `json:"token,omitempty"`
	// Issuer names the signer that issued it.
	Issuer  string    `json:"issuer,omitempty"`
	Label   string    `json:"label,omitempty"`
	Owner   string    `json:"owner,omitempty"`
	Depot   string    `json:"depot,omitempty"`
	Tags    []string  `json:"tags,omitempty"`
	Uses    uint32    `json:"uses"`
	Used    uint32    `json:"used"`
	Expires time.Time `json:"expires"`
	State   string    `json:"state"`
	Life
	// Issued is the height at which it was issued, if that is known.
	Issued uint64 `json:"issued_at_height,omitempty"`
}

// The states of a Token.
const (
	TokenValid     = "valid"
	TokenUsedUp    = "used-up"
	TokenExpired   = "expired"
	TokenWithdrawn = "withdrawn"
	// TokenBarred admits nobody while the access rules keep its signer from giving its tags, or need it to name a depot.
	// So does one whose machine to replace has been changed.
	TokenBarred = "barred"
)

// SomeTokens is a count of tokens, and the first MaxListed of them.
type SomeTokens struct {
	Count  int     `json:"count"`
	Tokens []Token `json:"listed"`
}

// MaxListed is the most tokens that a plan or a result lists. `token list` has them all.
const MaxListed = 1000

// Ends lists the live tokens and permits that a proposal ends, and those of a retiring signer that it does not.
type Ends struct {
	TokensEnded  SomeTokens `json:"tokens_ended,omitzero"`
	PermitsEnded []Permit   `json:"permits_ended,omitempty"`
	TokensKept   SomeTokens `json:"tokens_kept,omitzero"`
	PermitsKept  []Permit   `json:"permits_kept,omitempty"`
	// PermitsDisarmed stay, and lose the last signer at which they may revoke or suspend.
	PermitsDisarmed []Permit `json:"permits_disarmed,omitempty"`
}

// Grant is as much of a token as it takes to judge it. It is no secret.
type Grant struct {
	ID     trust.PublicKey `json:"id"`
	Issuer trust.SignerID  `json:"issuer"`
	Uses   uint32          `json:"uses"`
	Depot  string          `json:"depot,omitempty"`
	// Expires is in Unix seconds.
	Expires uint64 `json:"expires"`
	// Issued is the height that the token pins.
	Issued    uint64 `json:"issued"`
	Signature []byte `json:"signature,omitempty"`
}

// Withdrawal names tokens and permits to end, whoever issued them.
type Withdrawal struct {
	IDs []trust.PublicKey `json:"ids"`
	// Depots and Labels end the tokens that were recorded up to the height Through. The command
	// fixes that height, so a request that a paused signer reads late ends no later token.
	Depots  []string `json:"depots,omitempty"`
	Labels  []string `json:"labels,omitempty"`
	Through uint64   `json:"through,omitempty"`
}

// A Closing is the first closure of a depot's tokens. Its Height is 0 if there is none.
type Closing struct {
	Height uint64 `json:"height"`
	// Lost says that blocks are lost from Height on, and that none came before them.
	Lost bool `json:"lost,omitempty"`
}

// WithdrawalSubjects are what a command to withdraw tokens has named.
type WithdrawalSubjects struct {
	Depots []string `json:"depots,omitempty"`
	// Names are labels, or the starts of IDs.
	Names []string `json:"names,omitempty"`
	// Through is the height up to which an unfinished withdrawal covers their tokens.
	Through uint64 `json:"through,omitempty"`
}

// Closed names the depots whose tokens were withdrawn.
type Closed struct {
	Receipt
	Depots []string `json:"depots"`
}
