package daemon

import (
	"context"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/role/signer"
)

// tokenRoutes serves a signer's tokens, depots and admissions.
func tokenRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.TokensRoute, func(k signerRole, requests []control.TokenRequest, done func([]control.Token, error)) {
		whenClocksAreKnown(k, done, func() { stored(k, done)(issueTokens(k, requests)) })
	})
	handle(server, s, control.TokenListRoute, listTokens)
	handle(server, s, control.TokenFindRoute, func(k signerRole, name string) ([]trust.PublicKey, error) {
		return k.role.FindTokens(name), nil
	})
	control.Handle(server, control.TokenJudgeRoute, func(ctx context.Context, asked []control.Grant) ([]control.Token, error) {
		return judgeTokens(ctx, s, asked)
	})
	handleLater(server, s, control.AdmitRoute, admit)
	handleLater(server, s, control.WithdrawRoute, func(k signerRole, w control.Withdrawal, done func(control.Receipt, error)) {
		if len(w.Labels) > 0 {
			k.role.WithdrawLabels(w.IDs, w.Labels, receipting(k, done))
		} else {
			k.role.WithdrawTokens(w.IDs, receipting(k, done))
		}
	})
	handleLater(server, s, control.WithdrawDepotsRoute, withdrawDepots)
	handle(server, s, control.ReadmittingRoute, readmitting)
}

func withdrawDepots(k signerRole, c control.Closure, done func(control.Withdrawn, error)) {
	switch {
	case c.Numbers == nil: // it would take the numbers for a receipt
		done(control.Withdrawn{}, control.Errorf(control.Unavailable,
			"this signer runs a later release of meshlock, so only that release's program can withdraw a depot's tokens: use it for `meshlock token withdraw --depot`"))
		return
	case len(c.Numbers) == 0 && len(c.Depots) > 0:
		done(control.Withdrawn{Again: k.role.NextClosures(c.Depots)}, nil)
		return
	}
	k.role.WithdrawDepots(c.Numbers, c.Patience, func(w signer.Withdrawn, err error) {
		if err == nil && len(w.Again) > 0 {
			done(control.Withdrawn{Again: w.Again}, nil)
			return
		}
		receipting(k, func(r control.Receipt, err error) { done(control.Withdrawn{Receipt: r}, err) })(w.Receipt, err)
	})
}

// admit answers once every application has. It fails only if all of them do.
func admit(k signerRole, applications []trust.Application, done func(control.Receipt, error)) {
	if len(applications) == 0 {
		done(control.Receipt{}, control.Errorf(control.Invalid, "no application was given"))
		return
	}
	var receipt control.Receipt
	left, failed := len(applications), 0
	for i, application := range applications {
		k.role.Admit(application, func(admitted signer.Admitted, err error) {
			if err != nil {
				failed++
				receipt.Refuse(i, len(applications), err)
			} else if admitted.Head.Height >= receipt.Height {
				receipt.Update, receipt.Height, receipt.Head = admitted.Update, admitted.Head.Height, admitted.Head.Hash
			}
			if left--; failed == len(applications) {
				done(receipt, err)
			} else if left == 0 {
				k.role.AwaitSaved(receipt.Height, func(err error) { done(receipt, err) })
			}
		})
	}
}

// whenClocksAreKnown comes before a token or a permit is dated.
func whenClocksAreKnown[T any](k signerRole, done func(T, error), issue func()) {
	k.role.AwaitIssuingTime(confirmPatience, func(err error) {
		if err != nil {
			done(*new(T), err)
			return
		}
		issue()
	})
}

func issueTokens(k signerRole, requests []control.TokenRequest) ([]control.Token, error) {
	specs := make([]signer.TokenSpec, len(requests))
	for i, r := range requests {
		specs[i] = signer.TokenSpec(r)
	}
	issued, err := k.role.IssueTokens(specs)
	tokens := make([]control.Token, len(issued))
	for i, t := range issued {
		tokens[i] = query.NewToken(t, requests[i].Label)
	}
	return tokens, err
}

var tokenStates = map[trust.Refusal]string{
	0:                       control.TokenValid,
	trust.ErrTokenUsedUp:    control.TokenUsedUp,
	trust.ErrTokenExpired:   control.TokenExpired,
	trust.ErrTokenWithdrawn: control.TokenWithdrawn,
}

func judgeTokens(ctx context.Context, s *supervisor[signerRole], asked []control.Grant) ([]control.Token, error) {
	tokens := make([]signer.Issued, len(asked))
	for i, g := range asked {
		tokens[i] = signer.Issued{Grant: trust.Grant{Key: g.ID, Issuer: g.Issuer, Uses: g.Uses, Depot: g.Depot, Expires: g.Expires}, Height: g.Issued}
		copy(tokens[i].Signature[:], g.Signature)
	}
	judge, err := ask(ctx, s, func(k signerRole) (func() ([]signer.TokenInfo, error), error) { return k.role.JudgeTokens(tokens), nil })
	if err != nil {
		return nil, err
	}
	list, err := judge()
	return describeTokens(list), classify(err)
}

func listTokens(k signerRole, _ control.None) ([]control.Token, error) {
	tokens := describeTokens(k.role.Tokens())
	if key, some := k.role.UnlistedTokens(); some {
		tokens = append(tokens, control.Token{ID: key, State: control.TokenUnknown, Unlisted: true})
	}
	return tokens, nil
}

func describeTokens(list []signer.TokenInfo) []control.Token {
	tokens := []control.Token{}
	for _, t := range list {
		state, known := tokenStates[t.Refusal]
		if !known {
			state = control.TokenWithdrawn // with its signer
		}
		tokens = append(tokens, control.Token{ID: t.Key, Label: t.Label, Depot: t.Depot, Uses: t.Uses, Used: t.Used, Expires: t.Expires.UTC(), State: state, Issued: t.Issued, Unlisted: t.Unlisted})
	}
	return tokens
}

// readmitting lists the live tokens that admit to one of some depots.
func readmitting(k signerRole, depots []string) (control.SomeTokens, error) {
	return someTokens(slices.DeleteFunc(k.role.Tokens(), func(t signer.TokenInfo) bool {
		inDepot := func(depot string) bool { return trust.FoldName(depot) == trust.FoldName(t.Depot) }
		return t.Refusal != 0 || t.Depot != "" && !slices.ContainsFunc(depots, inDepot)
	})), nil
}

// endedBy lists the live tokens of this signer, if a proposal removes it.
func endedBy(k signerRole, p *proposal.Proposal) (ends control.Ends) {
	if status := k.role.Status(); status.Current && p.Change != nil && p.Change.Authority.Active(status.ID) == nil {
		ends.TokensEnded = someTokens(slices.DeleteFunc(k.role.Tokens(), func(t signer.TokenInfo) bool { return t.Refusal != 0 }))
	}
	return ends
}

func someTokens(list []signer.TokenInfo) control.SomeTokens {
	if len(list) == 0 {
		return control.SomeTokens{}
	}
	return control.SomeTokens{Count: len(list), Tokens: describeTokens(list[:min(len(list), control.MaxListed)])}
}
