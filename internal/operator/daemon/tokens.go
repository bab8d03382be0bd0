package daemon

import (
	"context"
	"slices"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
	"meshlock/internal/role/signer/admit"
)

// tokenRoutes serves a signer's tokens and admissions.
func tokenRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleLater(server, s, control.TokensRoute, issueTokens)
	handle(server, s, control.TokenListRoute, func(k signerRole, _ control.None) ([]control.Token, error) {
		return describeTokens(authorityOf(k), k.role.Book().Tokens()), nil
	})
	handle(server, s, control.TokenSelectRoute, func(k signerRole, q control.TokenQuery) ([]control.Token, error) {
		page, err := k.role.Book().SelectTokens(admit.TokenQuery(q))
		return describeTokens(authorityOf(k), page), err
	})
	handle(server, s, control.TokenFindRoute, func(k signerRole, name string) ([]control.Token, error) {
		return describeTokens(authorityOf(k), k.role.Book().FindTokens(name)[0]), nil
	})
	handle(server, s, control.TokenFindEachRoute, func(k signerRole, names []string) (each [][]control.Token, _ error) {
		for _, found := range k.role.Book().FindTokens(names...) {
			each = append(each, describeTokens(authorityOf(k), found))
		}
		return each, nil
	})
	control.Handle(server, control.TokenJudgeRoute, func(ctx context.Context, asked []control.Grant) ([]control.Token, error) {
		return judgeTokens(ctx, s, asked)
	})
	handle(server, s, control.FirstClosureRoute, func(k signerRole, depot string) (control.Closing, error) {
		height, lost := k.role.Book().FirstClosure(depot)
		return control.Closing{Height: height, Lost: lost}, nil
	})
	handleStored(server, s, control.UnfinishedRoute, func(k signerRole, w control.WithdrawalSubjects) (control.None, error) {
		return control.None{}, k.role.Book().Unfinished(admit.Subjects(w.Depots, w.Names), w.Through)
	})
	handle(server, s, control.FinishedRoute, func(k signerRole, w control.WithdrawalSubjects) (control.None, error) {
		k.role.Book().Finished(admit.Subjects(w.Depots, w.Names))
		return control.None{}, nil
	})
	handle(server, s, control.ReadmittingRoute, readmitting)
	handleLater(server, s, control.WithdrawRoute, func(k signerRole, w control.Withdrawal, done func(control.Receipt, error)) {
		k.role.Book().Withdraw(admit.Withdrawal{Keys: w.IDs, Depots: w.Depots, Labels: w.Labels, Through: w.Through}, receipting(k, done))
	})
	handleLater(server, s, control.AdmitTaggedRoute, admitByHand)
	handleLater(server, s, control.AdmitRoute, func(k signerRole, applications []trust.Application, done func(control.Receipt, error)) {
		admitByHand(k, control.TaggedApplications{Applications: applications}, done)
	})
}

func authorityOf(k signerRole) *trust.Authority { return k.role.Ledger().State().Authority() }

// admitByHand answers once every application has. It fails only if all of them do.
func admitByHand(k signerRole, request control.TaggedApplications, done func(control.Receipt, error)) {
	applications := request.Applications
	if len(applications) == 0 {
		done(control.Receipt{}, control.Errorf(control.Invalid, "no application was given"))
		return
	}
	var receipt control.Receipt
	left, failed := len(applications), 0
	for i, application := range applications {
		k.role.AdmitTagged(application, request.Tags, func(admitted signer.Admitted, err error) {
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

// onceSaved passes on a result once a majority of replicas has stored its record. No secret leaves before then.
func onceSaved[T any](k signerRole, result T, receipt ledger.Receipt, err error, done func(T, error)) {
	receipting(k, func(_ control.Receipt, err error) {
		if err != nil {
			result = *new(T)
		}
		done(result, err)
	})(receipt, err)
}

func issueTokens(k signerRole, requests []control.TokenRequest, done func([]control.Token, error)) {
	specs := make([]admit.TokenSpec, len(requests))
	for i, r := range requests {
		specs[i] = admit.TokenSpec{Uses: r.Uses, Depot: r.Depot, Lifetime: r.Lifetime, Label: r.Label, Owner: r.Owner, Tags: r.Tags, Life: r.Logged()}
	}
	k.role.Book().IssueTokens(specs, func(issued []*trust.Token, receipt ledger.Receipt, err error) {
		tokens := make([]control.Token, len(issued))
		for i, t := range issued {
			tokens[i] = query.NewToken(t, requests[i].Label)
			tokens[i].Owner = requests[i].Owner
			tokens[i].Issuer, tokens[i].Tags = query.SignerName(authorityOf(k), t.Grant.Issuer), requests[i].Tags
			tokens[i].Life = requests[i].Life
		}
		onceSaved(k, tokens, receipt, err, done)
	})
}

func judgeTokens(ctx context.Context, s *supervisor[signerRole], asked []control.Grant) ([]control.Token, error) {
	tokens := make([]admit.Issued, len(asked))
	for i, g := range asked {
		tokens[i] = admit.Issued{Grant: trust.Grant{Key: g.ID, Issuer: g.Issuer, Uses: g.Uses, Depot: g.Depot, Expires: g.Expires}, Height: g.Issued}
		copy(tokens[i].Signature[:], g.Signature)
	}
	judge, err := ask(ctx, s, func(k signerRole) (func() ([]control.Token, error), error) {
		authority, read := authorityOf(k), k.role.Book().JudgeTokens(tokens)
		return func() ([]control.Token, error) {
			list, err := read()
			return describeTokens(authority, list), classify(err)
		}, nil
	})
	if err != nil {
		return nil, err
	}
	return judge()
}

// readmitting lists the live tokens that admit to one of some depots.
func readmitting(k signerRole, texts []string) (control.SomeTokens, error) {
	asked, admitting := map[string]bool{"": true}, map[trust.PublicKey]bool{}
	for _, text := range texts {
		var identity trust.PublicKey
		if identity.UnmarshalText([]byte(text)) != nil { // no name is as long
			asked[trust.FoldName(text)] = true
		} else if m, err := k.role.Ledger().Machine(identity); err == nil && m.Credential != nil && m.Relabelled > 0 {
			token, _ := k.role.Ledger().TokenOf(m.Credential) // lost blocks may hide it
			admitting[token] = true
		}
	}
	return someTokens(k, func(t *admit.TokenInfo) bool {
		return admitting[t.Key] || asked[trust.FoldName(t.Depot)] || asked[trust.UnknownDepot(trust.DepotOf(t.Depot))]
	}), nil
}

// endedBy lists the live tokens and permits that end with the signers that a proposal removes, and those that outlast them. A recovery ends them all.
func endedBy(k signerRole, p *proposal.Proposal) (ends control.Ends) {
	if p.Change() == nil {
		return ends
	}
	book, next := k.role.Book(), &p.Change().Authority
	if !p.Recovers() && len(authorityOf(k).NewHandOvers(next)) == 0 {
		return ends
	}
	ends.TokensEnded = someTokens(k, func(t *admit.TokenInfo) bool { return p.Recovers() || !book.TokenOutlasts(t, next) })
	stays := func(id trust.SignerID) bool { return next.Active(id) != nil }
	goes := func(id trust.SignerID) bool { return authorityOf(k).Active(id) != nil && !stays(id) }
	ends.TokensKept = someTokens(k, func(t *admit.TokenInfo) bool { return !p.Recovers() && goes(t.Issuer) && book.TokenOutlasts(t, next) })
	for _, permit := range slices.DeleteFunc(book.Permits(), func(p admit.PermitInfo) bool { return p.Withdrawn }) {
		if p.Recovers() || !book.Outlasts(permit.Issuer, next) {
			ends.PermitsEnded = append(ends.PermitsEnded, describePermit(k, permit))
			continue
		}
		if goes(permit.Issuer) {
			ends.PermitsKept = append(ends.PermitsKept, describePermit(k, permit))
		}
		actsAt := append([]trust.SignerID{permit.Issuer}, permit.Acceptors...)
		if permit.Scopes&(trust.ScopeRevoke|trust.ScopeSuspend) != 0 && slices.ContainsFunc(actsAt, goes) && !slices.ContainsFunc(actsAt, stays) {
			ends.PermitsDisarmed = append(ends.PermitsDisarmed, describePermit(k, permit))
		}
	}
	return ends
}

func someTokens(k signerRole, wanted func(*admit.TokenInfo) bool) control.SomeTokens {
	live := k.role.Book().LiveTokens(wanted)
	if len(live) == 0 {
		return control.SomeTokens{}
	}
	return control.SomeTokens{Count: len(live), Tokens: describeTokens(authorityOf(k), live[:min(len(live), control.MaxListed)])}
}

var tokenStates = map[trust.Refusal]string{
	0:                        control.TokenValid,
	trust.ErrTokenUsedUp:     control.TokenUsedUp,
	trust.ErrTokenExpired:    control.TokenExpired,
	trust.ErrTokenWithdrawn:  control.TokenWithdrawn,
	trust.ErrNotSigner:       control.TokenWithdrawn, // with its signer
	trust.ErrTagNotGranted:   control.TokenBarred,
	trust.ErrTokenNeedsDepot: control.TokenBarred,
	trust.ErrAmendedSince:    control.TokenBarred,
}

func describeTokens(authority *trust.Authority, list []admit.TokenInfo) []control.Token {
	tokens := make([]control.Token, len(list))
	for i, t := range list {
		tokens[i] = control.Token{
			ID: t.Key, Issuer: query.SignerName(authority, t.Issuer), Label: t.Label, Owner: t.Owner, Depot: t.Depot, Tags: t.Tags,
			Uses: t.Uses, Used: t.Used, Expires: t.Expires, State: tokenStates[t.Refusal], Issued: t.Issued, Life: query.LifeOf(t.Life),
		}
	}
	return tokens
}
