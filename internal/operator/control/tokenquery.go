package control

import "meshlock/internal/core/trust"

// TokenSelectRoute lists recorded tokens in the order of their IDs.
var TokenSelectRoute = Route[TokenQuery, []Token]{Path: "/v1/tokens/select"}

// A TokenQuery selects tokens. A field that is zero selects all.
type TokenQuery struct {
	ID trust.PublicKey `json:"id,omitzero"`
	// Permit is the key of the permit that fetched them.
	Permit trust.PublicKey `json:"permit,omitzero"`
	// Depots leaves out the tokens of other depots, and those that name none.
	Depots []string `json:"depots,omitempty"`
	Owner  string   `json:"owner,omitempty"`
	// All adds the tokens that have ended.
	All bool `json:"all,omitempty"`
	// After is the last ID of the page before, and Limit the size of a page.
	After trust.PublicKey `json:"after,omitzero"`
	Limit int             `json:"limit"`
}
