package control

import "net/netip"

var (
	// SurveyRoute has a signer ask machines in every depot for their heads. It changes nothing.
	SurveyRoute = Route[None, Survey]{Path: "/v1/recovery/survey"}
	// GapRoute takes the height after which BlocksRoute has no blocks.
	GapRoute = Route[uint64, Gap]{Path: "/v1/recovery/gap"}
)

// Survey says what a recovery would go on from, and who may know of more.
type Survey struct {
	// Held is the last height that the signer has, and From the highest sealed one that it has found.
	Held     uint64 `json:"held"`
	From     uint64 `json:"from"`
	Machines uint32 `json:"machines"`
	// Sealed is the most that a signer says that it has held, if that is above From.
	Sealed uint64 `json:"once_held,omitempty"`
	// Answered counts those machines that have shown that they hold nothing later.
	Answered int `json:"machines_heard"`
	// Heard counts the depots in which a machine has answered.
	Heard   int           `json:"depots_heard"`
	Unheard []SilentDepot `json:"depots_unheard"`
	// Unmoved names the signers that only a recovery in full would bring to vote, if a seal needs them.
	Unmoved []string `json:"signers_unmoved,omitempty"`
}

// SilentDepot is one in which no machine has answered.
type SilentDepot struct {
	Depot    string `json:"depot"`
	Machines int    `json:"machines"`
	// Address is that of one of them.
	Address netip.AddrPort `json:"address"`
}

// Gap is a run of lost blocks, as records of an exported log. Last is 0 if there is none.
type Gap struct {
	Last    uint64   `json:"last"`
	Records [][]byte `json:"records"`
}
