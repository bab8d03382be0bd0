package record

// The commands of a network with access rules.
const (
	// SetRules is only a Call. It has the Rules that an operator is about to propose.
	SetRules = "set-rules"
	// Amend gives its Subject those of the Labels that are set. The Height of its Answer is a head that has them, and no receipt.
	Amend = "amend"
	// MayCall asks `why` whether its Subject may call the Port of the Callee.
	MayCall = "may-call"
)

// The kinds of event in such a network.
const (
	// Passed is a line that Subject wrote at Began on its call to a Port of Node, and that arrived there.
	Passed Kind = "passed"
	// Pushed is a line that Subject wrote at Began on Node's call to its Port, and that arrived at Node.
	Pushed Kind = "pushed"
	// Ended is a connection that Node dialled at Began to a Port of Subject. Its State says how it ended.
	Ended Kind = "ended"
	// Resolved is Node's answer to a DNS query for the name in Subject: a MeshIP, or else a State.
	Resolved Kind = "resolved"
)

// The States of a connection that has Ended.
const (
	// Unopened means that the dial failed.
	Unopened = "unopened"
	// Reset means that the connection opened, and broke before the caller was done with it.
	Reset = "reset"
	// Closed means that the connection stood until the caller closed it.
	Closed = "closed"
)

// The States of a name that was Resolved to no address.
const (
	NoSuchName = "no such name"
	TryAgain   = "try again"
)

// Staff is the one tag of every token.
const Staff = "staff"

// VersionPrefix begins the name of one rule in each file. That name tells the file from all others.
const VersionPrefix = "version"

// Labels are a machine's name, depot and sorted tags. The record calls a machine by its first name throughout.
type Labels struct {
	Name  string   `json:"name,omitempty"`
	Depot string   `json:"depot,omitempty"`
	Tags  []string `json:"tags,omitempty"`
}

// Rules are a file as an operator writes it.
type Rules struct {
	Mode  string              `json:"mode"`
	Tags  map[string][]string `json:"tags"`
	Rules []Rule              `json:"rules"`
	Tests []Test              `json:"tests,omitempty"`
}

// A Rule allows some calls.
type Rule struct {
	Name       string   `json:"name,omitempty"`
	From       []string `json:"from"`
	To         []string `json:"to"`
	FromDepots []string `json:"from_depots,omitempty"`
	ToDepots   []string `json:"to_depots,omitempty"`
	SameDepot  bool     `json:"same_depot,omitempty"`
	Allow      []string `json:"allow"`
}

// A Test denies some calls, whatever the rules allow.
type Test struct {
	From string   `json:"from"`
	To   string   `json:"to"`
	Deny []string `json:"deny"`
}

// Access is what a change of the settings says of the rules.
type Access struct {
	// Version is the name of the rule that has the VersionPrefix.
	Version string `json:"version,omitempty"`
	// Tags has their names, by number.
	Tags []string `json:"tags,omitempty"`
}
