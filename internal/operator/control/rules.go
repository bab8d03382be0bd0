package control

import (
	"fmt"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/amend"
)

// The routes of access rules and tags that signers and replicas serve. None changes anything.
var (
	RulesRoute = Route[None, Rules]{Path: "/v1/rules"}
	// CompileRulesRoute checks a file against the network, and previews it.
	CompileRulesRoute = Route[RulesFile, CompiledRules]{Path: "/v1/rules/compile"}
	// CheckTagsRoute fails if new machines with some sets of tags would break a test of the rules.
	CheckTagsRoute = Route[[][]string, None]{Path: "/v1/rules/check-tags"}
	VerdictRoute   = Route[VerdictQuery, RulesVerdict]{Path: "/v1/rules/verdict"}
)

// Those that only a signer serves.
var (
	// AccessPreviewRoute takes a proposal's text, and says who would gain and lose access.
	AccessPreviewRoute = Route[string, []string]{Path: "/v1/proposals/access"}
	// PlanAmendRoute changes nothing.
	PlanAmendRoute = Route[Amendment, AmendPlan]{Path: "/v1/amendments/plan"}
	// BarrierRoute logs that no earlier request may undo the wishes that are fulfilled.
	BarrierRoute = Route[Amendment, Receipt]{Path: "/v1/amendments/barrier"}
	// AmendRoute spends a ticket for each machine, and fails with NeedsApprovals if the signer may not do it alone.
	AmendRoute       = Route[Amendment, Receipt]{Path: "/v1/amendments"}
	AdmitTaggedRoute = Route[TaggedApplications, Receipt]{Path: "/v1/admit/tagged"}
)

// Rules are a network's tags and access rules.
type Rules struct {
	Version string `json:"version"`
	// Mode is "open", "report" or "enforce".
	Mode string `json:"mode"`
	// File is what `rules set` takes.
	File *rules.File `json:"file"`
	Tags []TagUse    `json:"tags"`
	// Untagged counts the machines that have no tags.
	Untagged int `json:"machines_without_tags"`
}

// CheckDefined refuses the first of some folded names that is no tag, and more tags than a machine can have.
func (r *Rules) CheckDefined(tags []string) error {
	if len(tags) > trust.MaxMachineTags {
		return fmt.Errorf("a machine has at most %d tags", trust.MaxMachineTags)
	}
	for _, name := range tags {
		if _, defined := r.File.Tags[name]; !defined {
			return fmt.Errorf("%w: %.70q", trust.ErrUnknownTag, name)
		}
	}
	return nil
}

// A TagUse is a tag, the current signers that may give it alone, and the number of machines that have it.
type TagUse struct {
	Name     string   `json:"name"`
	Granters []string `json:"granters"`
	Machines int      `json:"machines"`
}

// A RulesFile is a file as it was saved.
type RulesFile struct {
	Saved []byte `json:"saved"`
	// Mode replaces the file's, unless it is empty.
	Mode string `json:"mode,omitempty"`
	// NewDepots may be named although no machine is in them.
	NewDepots []string `json:"new_depots,omitempty"`
}

// CompiledRules are a file that has passed every check.
type CompiledRules struct {
	Version string `json:"version"`
	Mode    string `json:"mode"`
	Rules   int    `json:"rules"`
	Tests   int    `json:"tests"`
	// Does and Access say in sentences what would change, and who would gain and lose access.
	Does   []string `json:"does,omitempty"`
	Access []string `json:"access,omitempty"`
	// Edit is for a Draft.
	Edit *proposal.Access `json:"edit,omitempty"`
}

// SummaryOf counts the parts of a Set.
func SummaryOf(set *rules.Set) CompiledRules {
	return CompiledRules{Version: set.Version(), Mode: set.Mode.String(), Rules: len(set.Rules), Tests: len(set.Tests)}
}

// A VerdictQuery asks what the rules allow between two machines.
type VerdictQuery struct {
	Caller Machine `json:"caller"`
	Callee Machine `json:"callee"`
	// Port is as in a rule. Without one, the question is whether either machine may call the other at all.
	Port string `json:"port,omitempty"`
}

// A RulesVerdict is the answer to a VerdictQuery.
type RulesVerdict struct {
	Mode string `json:"mode"`
	// Allowed is the rules' word. In the mode "report", the traffic passes anyway.
	Allowed bool `json:"allowed"`
	// Rules names those that allow some of it, and Reasons explain in sentences.
	Rules   []string `json:"rules,omitempty"`
	Reasons []string `json:"reasons"`
}

// Passes reports whether machines let the traffic through.
func (v *RulesVerdict) Passes() bool { return v.Allowed || v.Mode != rules.Enforce.String() }

// A Wish is what an operator wants of one machine's tags, name and depot.
type Wish = amend.Wish

// An Amendment retags, renames or moves machines.
type Amendment struct {
	Wishes []Wish `json:"wishes"`
	// NewDepots may be moved to although no machine is in them.
	NewDepots []string `json:"new_depots,omitempty"`
	Motive    Motive   `json:"motive,omitzero"`
}

// An AmendPlan has a change for each machine that is not yet as wished.
type AmendPlan struct {
	Changes []Change `json:"changes"`
	// Access says in sentences who would gain and lose access.
	Access []string `json:"access,omitempty"`
	// WhyApprovals says why the signer may not do it alone, if so.
	WhyApprovals string `json:"why_approvals,omitempty"`
}

// A Change is a machine's name, depot and tags, before and after an amendment.
type Change struct {
	Identity trust.PublicKey `json:"identity"`
	Before   Labels          `json:"before"`
	After    Labels          `json:"after"`
}

// Labels are what an amendment can change.
type Labels struct {
	Name  string   `json:"name"`
	Depot string   `json:"depot"`
	Tags  []string `json:"tags,omitempty"`
}

// TaggedApplications are machines to admit by hand, with the same tags.
type TaggedApplications struct {
	Applications []trust.Application `json:"applications"`
	Tags         []string            `json:"tags"`
}
