package daemon

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

func proposalRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleDraft := func(route control.Route[control.Draft, control.Review], serve func(signerRole, control.Draft, func(control.Review, error))) {
		handleLater(server, s, route, func(k signerRole, draft control.Draft, done func(control.Review, error)) {
			if err := cmp.Or(refuseClones(k.role, draft.Reinstate), k.view().CheckReplaces(draft.Edit.Access), refuseRulesForOldAgents(k.role, draft.Edit.Access)); err != nil {
				done(control.Review{}, err)
			} else {
				serve(k, draft, done)
			}
		})
	}
	handleDraft(control.PreviewRoute, preview)
	handleDraft(control.ProposeRoute, func(k signerRole, draft control.Draft, done func(control.Review, error)) {
		k.role.Propose(signer.Draft(draft), func(p *proposal.Proposal, err error) { stored(k, done)(reviewDraft(k, p, err)) })
	})
	handle(server, s, control.SharedRoute, func(k signerRole, _ control.None) (bool, error) { return k.role.Feed().Shared(), nil })
	handleLater(server, s, control.SurveyRoute, survey)
	handle(server, s, control.ReviewRoute, reviewing((*signer.Signer).Review))
	handle(server, s, control.ExportRoute, export)
	handleStored(server, s, control.ApproveRoute, reviewing(func(role *signer.Signer, p *proposal.Proposal) (signer.Review, error) {
		if err := refuseClones(role, control.Targets(query.Concerned(p, control.Reinstate))); err != nil {
			return signer.Review{}, err
		}
		return role.Approve(p)
	}))
	handleStored(server, s, control.ImportRoute, reviewing((*signer.Signer).Import))
	handleLater(server, s, control.SubmitRoute, func(k signerRole, text string, done func(control.Receipt, error)) {
		if p, err := findProposal(k, text); err != nil {
			done(control.Receipt{}, err)
		} else {
			k.role.Submit(p, receipting(k, done))
		}
	})
	handleLater(server, s, control.DiscardRoute, discard)
	handle(server, s, control.ProposedRoute, proposed)
	handle(server, s, control.ProposalsRoute, func(k signerRole, _ control.None) ([]control.Review, error) {
		reviews := []control.Review{}
		for _, review := range k.role.Proposals() {
			reviews = append(reviews, describeReview(k, review))
		}
		return reviews, nil
	})
}

func preview(k signerRole, draft control.Draft, done func(control.Review, error)) {
	k.role.Preview(signer.Draft(draft), func(p *proposal.Proposal, err error) {
		review, err := reviewDraft(k, p, err)
		if removals := draft.Edit.Remove; len(removals) == 1 && !removals[0].Before.IsZero() {
			if earlier, ok := k.role.EarlierCutOff(removals[0].Signer); ok && (review.Done || review.CutOff != nil && *review.CutOff == earlier) {
				review.CutOff, review.CutOffKept = &earlier, true
			}
		}
		done(review, err)
	})
}

func proposed(k signerRole, q control.Proposed) (reviews []control.Review, _ error) {
	if !q.Act.Valid() {
		return nil, control.Errorf(control.Invalid, "there is no such act")
	}
	for _, r := range k.role.Proposals() {
		if slices.ContainsFunc(r.Proposal.Machines(query.ProposedAs[q.Act]), func(m trust.Credential) bool { return m.Identity == q.Identity }) {
			whole := describeReview(k, r)
			reviews = append(reviews, control.Review{ID: whole.ID, Approved: whole.Approved, Missing: whole.Missing, Problem: whole.Problem})
		}
	}
	return reviews, nil
}

// discard answers once the log has taken the signer's approval back.
func discard(k signerRole, text string, done func(control.Discarded, error)) {
	p, err := findProposal(k, text)
	report := func(err error) {
		if err != nil {
			done(control.Discarded{}, err)
			return
		}
		review, err := k.role.Review(p)
		void := errors.Is(review.Problem, trust.ErrWrongEpoch)
		tooLate := err == nil && (review.Done || review.Denied || review.Proposal.Missing() == 0 && !void)
		stored(k, done)(control.Discarded{Retracted: review.OwnRetracted && !tooLate, TooLate: tooLate, Void: void}, err)
	}
	if err != nil {
		report(err)
	} else {
		k.role.Discard(p, report)
	}
}

// findProposal takes a proposal's text, or the start of the ID of one that is held.
func findProposal(k signerRole, text string) (*proposal.Proposal, error) {
	if text != "" && len(text) <= 64 && strings.Trim(text, "0123456789abcdef") == "" {
		return k.role.FindProposal(text)
	}
	p := new(proposal.Proposal)
	if err := p.UnmarshalText([]byte(text)); err != nil {
		return nil, control.Errorf(control.Invalid, "%v", err)
	}
	return p, nil
}

func reviewing(act func(*signer.Signer, *proposal.Proposal) (signer.Review, error)) func(signerRole, string) (control.Review, error) {
	return func(k signerRole, text string) (control.Review, error) {
		p, err := findProposal(k, text)
		if err != nil {
			return control.Review{}, err
		}
		review, err := act(k.role, p)
		if err != nil {
			return control.Review{}, err
		}
		return describeOne(k, review), nil
	}
}

func export(k signerRole, text string) (control.Review, error) {
	p, err := findProposal(k, text)
	if err != nil {
		return control.Review{}, err
	}
	r, err := k.role.Review(p)
	if err != nil {
		return control.Review{}, err
	}
	review, log := describeReview(k, r), k.role.Ledger()
	review.Proposal = r.Proposal.File(r.Proposal.ProveNames(log.State(), log.Directory()))
	return review, nil
}

func reviewDraft(k signerRole, p *proposal.Proposal, err error) (control.Review, error) {
	if errors.Is(err, signer.ErrNothingToDo) {
		return control.Review{Done: true}, nil
	} else if err = classify(err); control.Is(err, control.Failed) {
		return control.Review{}, control.Errorf(control.Refused, "%v", err) // a failed disk ends the role instead
	} else if err != nil {
		return control.Review{}, err
	}
	review, err := k.role.Review(p)
	if err != nil {
		return control.Review{}, err
	}
	return describeOne(k, review), nil
}

// describeOne adds what takes a search of the tokens or the roster, which a list of a thief's proposals must not repeat.
func describeOne(k signerRole, r signer.Review) control.Review {
	review := describeReview(k, r)
	if !r.Done {
		review.Ends = endedBy(k, r.Proposal)
	}
	if !r.Done && r.Missing > 0 {
		review.Does = append(review.Does, k.view().NotesOnAmends(r.Proposal)...)
	}
	if change := r.Proposal.Change(); change != nil && !r.Done {
		review.Does = append(review.Does, k.view().NotesOnRemoval(change)...)
	}
	return review
}

func describeReview(k signerRole, r signer.Review) control.Review {
	review := query.Summarize(r.Proposal)
	view := k.view()
	review.Does, review.Note, review.Voids = view.NameRelays(review.Does, r.Proposal.Summary(), r.Proposal.Change()), view.NoteOnProposal(r.Proposal), r.Voids
	review.Unsuspends = view.SuspensionsEnded(r.Proposal)
	review.Missing, review.Done, review.Adopted, review.Unknown = r.Missing, r.Done, r.Adopted, r.Unknown
	if review.Denied = r.Denied; review.CutOff != nil && !r.Done {
		review.MayLack = k.role.MayLack()
	}
	for _, id := range r.Retracted {
		review.Retracted = append(review.Retracted, r.Proposal.Authority().Signers[id].Name)
	}
	if r.Problem != nil {
		review.Problem = r.Problem.Error()
	}
	describe := func(credentials []*trust.Credential) (machines []control.Machine) {
		for _, credential := range credentials {
			machines = append(machines, view.Describe(ledger.Machine{Credential: credential}))
		}
		return machines
	}
	review.ShutOut, review.Released, review.LeftOver = describe(r.ShutOut), describe(r.Released), describe(r.LeftOver)
	review.StaysIn = describe(r.StaysIn)
	if r.Proposal.Change() != nil {
		for _, k := range r.Proposal.Machines(proposal.Revoke) {
			review.RevokedFirst = append(review.RevokedFirst, view.Describe(ledger.Machine{Credential: &k}))
		}
	}
	return review
}
