package record

// The commands that concern access rules.
const (
	// SetRules proposes the Rules. Its Subject is the name of that version, which is also the name of its first rule.
	SetRules = "set-rules"
	// Tag gives the Subject exactly the Tags.
	Tag = "tag"
	// Why asks whether the Subject may call the Port of the machine in Reason. The answer's State is Allowed or Forbidden.
	Why = "why"
)

// The answers of Why.
const (
	Allowed   = "allowed"
	Forbidden = "forbidden"
)

// The kinds of event on ports that the rules open and close.
const (
	// Passed is a line that Subject wrote at Began on its call to a Port of Node, and that arrived there.
	Passed Kind = "passed"
	// Pushed is a line that Subject wrote at Began on Node's call to its Port, and that arrived at Node.
	Pushed Kind = "pushed"
	// Ended is a connection that Node dialled at Began to a Port of Subject. Its State says how it ended.
	Ended Kind = "ended"
)

// The ends of a connection.
const (
	// Unopened means that the dial failed.
	Unopened = "unopened"
	// Reset means that the connection opened, and broke before the caller was done with it.
	Reset = "reset"
	// Closed means that the connection stood until the caller closed it.
	Closed = "closed"
)

// A Rule is an access rule as an operator writes it in the file.
type Rule struct {
	Name       string   `json:"name,omitempty"`
	From       []string `json:"from"`
	To         []string `json:"to"`
	FromDepots []string `json:"from_depots,omitempty"`
	ToDepots   []string `json:"to_depots,omitempty"`
	SameDepot  bool     `json:"same_depot,omitempty"`
	Allow      []string `json:"allow"`
}

// A Tagging gives a slot's holder all its tags, by their numbers, at its admission or later.
type Tagging struct {
	Slot uint32   `json:"slot"`
	Tags []uint16 `json:"tags"`
}
