package daemon

import (
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

// tokenRoutes serves a signer's tokens, depots and admissions.
func tokenRoutes(server *control.Server, s *supervisor[signerRole]) {
	handleStored(server, s, control.TokensRoute, issueTokens)
	handle(server, s, control.TokenListRoute, listTokens)
	handle(server, s, control.TokenFindRoute, func(k signerRole, name string) ([]trust.PublicKey, error) {
		return k.role.FindTokens(name), nil
	})
	handle(server, s, control.TokenJudgeRoute, judgeTokens)
	handleLater(server, s, control.AdmitRoute, admit)
	handleLater(server, s, control.WithdrawRoute, func(k signerRole, w control.Withdrawal, done func(control.Receipt, error)) {
		if len(w.Labels) > 0 {
			k.role.WithdrawLabels(w.IDs, w.Labels, receipting(k, done))
		} else {
			k.role.WithdrawTokens(w.IDs, receipting(k, done))
		}
	})
	handleLater(server, s, control.WithdrawDepotsRoute, closeDepots)
	handle(server, s, control.EmptiedRoute, func(k signerRole, targets []trust.Target) ([]string, error) {
		return k.role.DepotsEmptiedBy(targets), nil
	})
}

func closeDepots(k signerRole, c control.Closure, done func(control.Closed, error)) {
	k.role.WithdrawDepots(c.Depots, c.Going, func(closed []string, sealed ledger.Receipt, err error) {
		receipting(k, func(r control.Receipt, err error) { done(control.Closed{Receipt: r, Depots: closed}, err) })(sealed, err)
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

func judgeTokens(k signerRole, asked []control.Grant) ([]control.Token, error) {
	grants := make([]trust.Grant, len(asked))
	for i, g := range asked {
		grants[i] = trust.Grant{Key: g.ID, Issuer: g.Issuer, Uses: g.Uses, Depot: g.Depot, Expires: g.Expires}
	}
	return describeTokens(k.role.JudgeTokens(grants)), nil
}

func listTokens(k signerRole, _ control.None) ([]control.Token, error) {
	return describeTokens(k.role.Tokens()), nil
}

func describeTokens(list []signer.TokenInfo) []control.Token {
	tokens := []control.Token{}
	for _, t := range list {
		state, known := tokenStates[t.Refusal]
		if !known {
			state = control.TokenWithdrawn // with its signer
		}
		tokens = append(tokens, control.Token{ID: t.Key, Label: t.Label, Depot: t.Depot, Uses: t.Uses, Used: t.Used, Expires: t.Expires.UTC(), State: state})
	}
	return tokens
}
