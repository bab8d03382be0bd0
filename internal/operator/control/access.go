package control

import (
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// The routes of access rules and tags. Replicas serve the first two as well.
var (
	RulesRoute  = Route[None, *rules.File]{Path: "/v1/rules"}
	AccessRoute = Route[AccessQuery, Access]{Path: "/v1/rules/access"}
	// LossesRoute takes a proposal's text, and says in sentences which machines would lose access to what.
	LossesRoute = Route[string, []string]{Path: "/v1/rules/losses"}
	// PlanRetagRoute changes nothing, and fails with NeedsApprovals if RetagRoute would.
	PlanRetagRoute = Route[[]Tagging, None]{Path: "/v1/tags/plan"}
	// RetagRoute spends the signer's budget.
	RetagRoute       = Route[[]Tagging, Receipt]{Path: "/v1/tags/set"}
	AdmitTaggedRoute = Route[TaggedApplications, Receipt]{Path: "/v1/admit/tagged"}
)

// A Tagging gives all the tags of one machine.
type Tagging = proposal.Tagging

// TaggedApplications are machines to admit by hand, with the same tags.
type TaggedApplications struct {
	Applications []trust.Application `json:"applications"`
	Tags         []string            `json:"tags"`
}

// An AccessQuery asks what the rules allow between two machines.
type AccessQuery struct {
	Caller Machine `json:"caller"`
	Callee Machine `json:"callee"`
	// Port is as in a rule. Without one, the question is whether either machine may call the other at all.
	Port string `json:"port,omitempty"`
}

// Access is the answer to an AccessQuery.
type Access struct {
	// Enforced is false in a network that has no rules.
	Enforced bool `json:"enforced"`
	Allowed  bool `json:"allowed"`
	// Rules are the numbers, from 1, of those that allow it, and Reasons say the same in sentences.
	Rules   []int    `json:"rules,omitempty"`
	Reasons []string `json:"reasons"`
}

// Filtered counts what the access rules have stopped on a machine since its agent started.
type Filtered struct {
	PacketsOut uint64 `json:"packets_out"`
	PacketsIn  uint64 `json:"packets_in"`
	// ConnectionsOut and ConnectionsIn are the attempts to open a TCP connection among those.
	ConnectionsOut uint64 `json:"connections_out"`
	ConnectionsIn  uint64 `json:"connections_in"`
	// ConnectionsReset counts the open ones that a change of rules or tags has ended.
	ConnectionsReset uint64 `json:"connections_reset"`
}

// AccessStatus is the rules that a machine enforces, and their work.
type AccessStatus struct {
	Version string   `json:"version"`
	Refused Filtered `json:"refused"`
}
