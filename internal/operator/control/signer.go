package control

import (
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/amend"
)

// A signer's routes. Those that return a Receipt wait until a majority of replicas has stored the update.
var (
	TokensRoute    = Route[[]TokenRequest, []Token]{Path: "/v1/tokens/issue"}
	TokenListRoute = Route[None, []Token]{Path: "/v1/tokens/list"}
	// TokenFindRoute takes a label or the start of an ID, and finds even tokens too old to be listed.
	TokenFindRoute = Route[string, []Token]{Path: "/v1/tokens/named"}
	// TokenFindEachRoute is TokenFindRoute for many names at once.
	TokenFindEachRoute = Route[[]string, [][]Token]{Path: "/v1/tokens/named-each"}
	// TokenJudgeRoute says what became of each token, whoever issued it.
	TokenJudgeRoute = Route[[]Grant, []Token]{Path: "/v1/tokens/judge"}
	// FirstClosureRoute finds the first closure of a depot's tokens.
	FirstClosureRoute = Route[string, Closing]{Path: "/v1/tokens/first-closure"}
	// UnfinishedRoute raises the alarm for a withdrawal that had no quorum, and returns once that is on disk. FinishedRoute ends the alarm.
	UnfinishedRoute = Route[WithdrawalSubjects, None]{Path: "/v1/tokens/unfinished"}
	FinishedRoute   = Route[WithdrawalSubjects, None]{Path: "/v1/tokens/finished"}
	// ReadmittingRoute lists the live tokens with which a machine could join one of some depots. An identity among those adds the token that admitted a moved machine.
	ReadmittingRoute = Route[[]string, SomeTokens]{Path: "/v1/tokens/readmitting"}
	WithdrawRoute    = Route[Withdrawal, Receipt]{Path: "/v1/tokens/withdraw"}
	AdmitRoute       = Route[[]trust.Application, Receipt]{Path: "/v1/admit"}
	RevouchRoute     = Route[[]trust.Target, Receipt]{Path: "/v1/revouch"}
	// RevokeRoute spends the signer's budget, and fails with NeedsApprovals if that is too small.
	RevokeRoute = Route[[]trust.Target, Receipt]{Path: "/v1/revoke"}
	// SavedRoute waits until a majority of replicas has stored all of the signer's log.
	SavedRoute = Route[None, None]{Path: "/v1/saved"}

	// PreviewRoute says what ProposeRoute would propose, and changes nothing.
	PreviewRoute = Route[Draft, Review]{Path: "/v1/proposals/preview"}
	// ProposeRoute approves a new proposal and sends it to the other signers.
	ProposeRoute = Route[Draft, Review]{Path: "/v1/proposals/propose"}
	// DiscardRoute takes a proposal's text or the start of its ID.
	DiscardRoute = Route[string, Discarded]{Path: "/v1/proposals/cancel"}
	// These take a proposal's text, or the start of its ID. The last approval
	// submits it, and SubmitRoute waits until it is sealed.
	ImportRoute  = Route[string, Review]{Path: "/v1/proposals/import"}
	ReviewRoute  = Route[string, Review]{Path: "/v1/proposals/review"}
	ApproveRoute = Route[string, Review]{Path: "/v1/proposals/approve"}
	SubmitRoute  = Route[string, Receipt]{Path: "/v1/proposals/submit"}
	// ProposalsRoute lists those that wait for approvals.
	ProposalsRoute = Route[None, []Review]{Path: "/v1/proposals/list"}
)

// Receipt says where an update was sealed. That of a revocation refuses the machines
// which had gone in another way, and names no update if all had.
type Receipt struct {
	Update trust.Hash `json:"update,omitzero"`
	Height uint64     `json:"height"`
	Head   trust.Hash `json:"head"`
	// Refusals has one text for each item, empty if it took effect. It is nil if all did.
	Refusals []string `json:"refusals,omitempty"`
}

// Refuse records why one of so many items took no effect.
func (r *Receipt) Refuse(item, items int, why error) {
	if r.Refusals == nil {
		r.Refusals = make([]string, items)
	}
	r.Refusals[item] = why.Error()
}

// Refused lists the items that took no effect.
func (r *Receipt) Refused() (items []int) {
	for item, why := range r.Refusals {
		if why != "" {
			items = append(items, item)
		}
	}
	return items
}

// Sealed returns the receipt without its refusals, or nil if it names no update.
func (r *Receipt) Sealed() *Receipt {
	if r.Update == (trust.Hash{}) {
		return nil
	}
	return &Receipt{Update: r.Update, Height: r.Height, Head: r.Head}
}

// Draft asks for a proposal: to act on machines, to release, or else to change the authority.
type Draft struct {
	Revoke    []trust.Target `json:"revoke,omitempty"`
	Suspend   []trust.Target `json:"suspend,omitempty"`
	Resume    []trust.Target `json:"resume,omitempty"`
	Reinstate []trust.Target `json:"reinstate,omitempty"`
	Amend     []amend.Wish   `json:"amend,omitempty"`
	Motive    Motive         `json:"motive,omitzero"`
	// Release names a signer whose unsealed revocations are to end.
	Release string `json:"release,omitempty"`
	Edit    Edit   `json:"edit,omitzero"`
	Recover bool   `json:"recover,omitempty"`
	// KeepTokens has a recovery only end the wait for machines, if no block is known to be lost.
	KeepTokens bool `json:"keep_tokens,omitempty"`
}

// Review is a verified proposal, and what this signer's log adds to it.
type Review struct {
	ID       string `json:"id"`
	Proposal string `json:"proposal"`
	// Summary counts the machines that it acts on, by depot. It is empty if there are none.
	Summary  string   `json:"summary,omitempty"`
	Does     []string `json:"does"`
	Approved []string `json:"approved_by"`
	Missing  int      `json:"approvals_missing"`
	// Note is the motive that its approvers sign.
	Note *Note `json:"note,omitempty"`
	// Retracted are the signers that have discarded it, with any approval that they had given.
	Retracted []string `json:"retracted_by,omitempty"`
	// Problem says why a proposal that has its approvals is not sealed.
	Problem string `json:"problem,omitempty"`
	// Done says that the log already holds all that the proposal asks for.
	Done bool `json:"done"`
	// Denied says that it is in force as a denial until it is sealed.
	Denied bool `json:"noticed,omitempty"`
	// Running counts those of its machines that have just answered a poll, if there was one.
	Running *int `json:"machines_running,omitempty"`
	// ChangesAccess says that it changes the access rules, or amends machines. Access then says who gains and loses access, once that is asked for.
	ChangesAccess bool     `json:"changes_access,omitempty"`
	Access        []string `json:"access,omitempty"`
	// Unsuspends has a sentence for each suspension that a reinstatement ends.
	Unsuspends []string `json:"unsuspends,omitempty"`
	// CutOff is set for a removal, which hands over Adopted machines and cuts off ShutOut.
	CutOff *uint64 `json:"cut_off,omitempty"`
	// CutOffKept says that a time was given, and that an earlier proposal's cut-off stands.
	CutOffKept bool      `json:"cut_off_kept,omitempty"`
	Adopted    int       `json:"machines_adopted,omitempty"`
	ShutOut    []Machine `json:"machines_shut_out,omitempty"`
	// Unknown counts the machines that it may shut out too, whose voucher is unknown since a recovery.
	Unknown int `json:"machines_unknown,omitempty"`
	// MayLack says why the signer may lack blocks, which the counts then leave out.
	MayLack string `json:"may_lack_blocks,omitempty"`
	// Ends is what the removal of a signer ends besides: the tokens and permits that it issued.
	Ends
	// Released are the machines that this signer blocks and that the proposal lets back in.
	Released []Machine `json:"notices_ended,omitempty"`
	// RevokedFirst are the machines that a change revokes, because their denials could not be sealed after it.
	RevokedFirst []Machine `json:"notices_sealed,omitempty"`
	// StaysIn are the machines that a removal would cut off, had an earlier removal not kept them.
	StaysIn []Machine `json:"stays_in,omitempty"`
	// LeftOver are the machines that stay blocked and unsealed after a change.
	LeftOver []Machine `json:"notices_left_over,omitempty"`
	// Voids has the IDs of the other open proposals, which a change ends.
	Voids []string `json:"voids,omitempty"`
}

// Discarded says what discarding a proposal did beyond this signer's own list.
type Discarded struct {
	// Retracted says that the log has taken this signer's approval back.
	Retracted bool `json:"approval_retracted"`
	// TooLate says that the proposal has all its approvals, and keeps them.
	TooLate bool `json:"too_late"`
	// Void says that another change has ended the proposal.
	Void bool `json:"void,omitempty"`
}

// The parts of a Draft.
type (
	Edit    = proposal.Edit
	Removal = proposal.Removal
)
