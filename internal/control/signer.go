package control

import (
	"time"

	"meshlock/internal/proposal"
	"meshlock/internal/trust"
)

// A signer's routes. Those that return a Receipt wait for the seal.
var (
	TokensRoute    = Route[[]TokenRequest, []Token]{Path: "/v1/tokens/issue"}
	TokenListRoute = Route[None, []Token]{Path: "/v1/tokens/list"}
	WithdrawRoute  = Route[[]trust.PublicKey, Receipt]{Path: "/v1/tokens/withdraw"}
	AdmitRoute     = Route[[]trust.Application, Receipt]{Path: "/v1/admit"}
	RevouchRoute   = Route[[]trust.Target, Receipt]{Path: "/v1/revouch"}
	// RevokeRoute spends the signer's budget, and fails with NeedsApprovals if that is too small.
	RevokeRoute = Route[[]trust.Target, Receipt]{Path: "/v1/revoke"}

	// ProposeRoute drafts a proposal. It approves nothing, so it serves as a preview.
	ProposeRoute = Route[Draft, Review]{Path: "/v1/proposals/draft"}
	ReviewRoute  = Route[*proposal.Proposal, Review]{Path: "/v1/proposals/review"}
	ApproveRoute = Route[*proposal.Proposal, Review]{Path: "/v1/proposals/approve"}
	SubmitRoute  = Route[*proposal.Proposal, Receipt]{Path: "/v1/proposals/submit"}
	// ProposalsRoute lists those that this signer approved and the log has yet to settle.
	ProposalsRoute = Route[None, []Review]{Path: "/v1/proposals/list"}
)

// Receipt says where an update was sealed.
type Receipt struct {
	Update trust.Hash `json:"update,omitzero"`
	Height uint64     `json:"height"`
	Head   trust.Hash `json:"head"`
	// Refusals has one text for each item, empty if it took effect. It is nil if all did.
	Refusals []string `json:"refusals,omitempty"`
}

// TokenRequest asks for one join token.
type TokenRequest struct {
	Uses     uint32        `json:"uses"`
	Depot    string        `json:"depot,omitempty"`
	Lifetime time.Duration `json:"lifetime"`
	// Label says what the token is for.
	Label string `json:"label,omitempty"`
}

// Token is a join token that this signer issued.
type Token struct {
	ID trust.PublicKey `json:"id"`
	// Secret is the token itself. It is given once, and the signer does not keep it.
	Secret  string    `json:"token,omitempty"`
	Label   string    `json:"label,omitempty"`
	Depot   string    `json:"depot,omitempty"`
	Uses    uint32    `json:"uses"`
	Used    uint32    `json:"used"`
	Expires time.Time `json:"expires"`
	// State is "valid", "used-up", "expired" or "withdrawn".
	State string `json:"state"`
}

// Draft asks for a proposal: to revoke, to pardon, or else to change the authority.
type Draft struct {
	Revoke []trust.Target `json:"revoke,omitempty"`
	Pardon []trust.Target `json:"pardon,omitempty"`
	Edit   proposal.Edit  `json:"edit,omitzero"`
}

// Review is a verified proposal, and what this signer's log adds to it.
type Review struct {
	ID       string             `json:"id"`
	Proposal *proposal.Proposal `json:"proposal"`
	Does     []string           `json:"does"`
	Approved []string           `json:"approved_by"`
	Missing  int                `json:"approvals_missing"`
	// Done says that the log already holds all that the proposal asks for.
	Done bool `json:"done"`
	// Adopted counts the machines that a removal hands over, and ShutOut lists those it cuts off.
	Adopted int       `json:"machines_adopted,omitempty"`
	ShutOut []Machine `json:"machines_shut_out,omitempty"`
}
