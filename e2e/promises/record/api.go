package record

// The operations in a Call or an Answer that concern the HTTP API. Revoke and Show are sent over it too.
const (
	// Permit makes the permit whose label is the Subject, and EndPermit withdraws it. Both are commands.
	Permit    = "permit"
	EndPermit = "end-permit"
	// Fetch asks for a token, with the Subject as its idempotency key.
	Fetch = "fetch"
	// Progress asks how far the Subject's revocation has come.
	Progress = "progress"
	// List reads every page of the machines.
	List = "list"
	// Follow reads the event stream. It succeeds only if the signer ends the stream as a whole one.
	Follow = "follow"
)

// A Grant is what a permit allows.
type Grant struct {
	// Key is known once the permit is made.
	Key         string   `json:"key,omitempty"`
	Scopes      []string `json:"scopes"`
	Depots      []string `json:"depots,omitempty"`
	Tokens      int      `json:"tokens"`
	Revocations int      `json:"revocations"`
}

// A Response is the HTTP side of an Answer.
type Response struct {
	// Permit is the label of the permit that the request showed.
	Permit string `json:"permit"`
	// Status is 0 if the connection failed.
	Status int    `json:"status,omitempty"`
	Effect string `json:"effect,omitempty"`
	// Depots are all that the body names anywhere.
	Depots []string `json:"depots,omitempty"`
	// Token is a token's ID, and Machines are the names in a listing.
	Token    string   `json:"token,omitempty"`
	Machines []string `json:"machines,omitempty"`
	// Polled says that the fleet was asked. The machines that did not confirm are Off or Unconfirmed.
	Polled      bool     `json:"polled,omitempty"`
	Off         []string `json:"off,omitempty"`
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

// A Filter is what a follower asks of the event stream. An empty field lets everything pass.
type Filter struct {
	Kinds []string `json:"kinds,omitempty"`
	Depot string   `json:"depot,omitempty"`
}
