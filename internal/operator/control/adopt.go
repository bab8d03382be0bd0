package control

import "meshlock/internal/core/trust"

// A signer's routes for adopting another signer's tokens.
var (
	// AdoptableRoute plans an adoption, and changes nothing.
	AdoptableRoute = Route[AdoptionWanted, AdoptionPlan]{Path: "/v1/tokens/adoptable"}
	AdoptRoute     = Route[trust.Adoption, Receipt]{Path: "/v1/tokens/adopt"}
)

// AdoptionWanted names a signer, and the last height whose tokens are wanted.
type AdoptionWanted struct {
	Issuer  string `json:"issuer"`
	Through uint64 `json:"through"`
}

// An AdoptionPlan has the live tokens that an adoption would add to those that this signer admits on.
type AdoptionPlan struct {
	Issuer trust.SignerID `json:"issuer_id"`
	// Through is the height of the newest of them.
	Through uint64     `json:"through"`
	Tokens  SomeTokens `json:"tokens"`
}
