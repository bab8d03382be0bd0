package signer

import (
	"context"
	"fmt"
	"log/slog"

	"meshlock/internal/core/trust"
)

// This file writes the changes of trust to the signer's process log. `meshlock log --follow` is the record without gaps.

// logSealed writes a line for each update in some blocks. It leaves out rotations and the upkeep of the roster, which change nobody's trust.
func logSealed(log *slog.Logger, authority *trust.Authority, applied []trust.Applied) {
	if !log.Enabled(context.Background(), slog.LevelInfo) {
		return
	}
	for i := range applied {
		for j := range applied[i].Entries {
			switch e := &applied[i].Entries[j]; e.Update.Kind {
			case trust.KindRotate, trust.KindRestore, trust.KindBind:
			default:
				log.Info("a change was sealed", append([]any{"height", applied[i].Header.Height}, describeEntry(authority, e)...)...)
			}
		}
	}
}

func describeEntry(authority *trust.Authority, e *trust.Entry) []any {
	u, kind := &e.Update, e.Update.Kind
	if u.Revokes() {
		kind = trust.KindRevoke
	}
	var by, items []string
	for _, approval := range u.Approvals {
		if int(approval.Signer) < len(authority.Signers) { // a refused revocation may name any number
			by = append(by, authority.Signers[approval.Signer].Name)
		}
	}
	if _, sequenced := kind.Sequence(); sequenced && len(by) == 0 {
		by = append(by, authority.Signers[u.Signer].Name)
	}
	refused := 0
	for item, outcome := range e.Outcomes {
		switch {
		case outcome.Refusal != 0:
			refused++
		case outcome.Old != nil:
			items = append(items, describeSubject(&outcome.Old.Subject))
		case kind == trust.KindAdmit:
			items = append(items, describeSubject(&u.Admissions[item].Subject))
		case kind == trust.KindWithdraw:
			items = append(items, fmt.Sprintf("%.16s", u.Tokens[item]))
		default:
			items = describeRecord(authority, u.Record)
		}
	}
	return []any{"kind", kind.String(), "by", by, "items", items, "refused", refused}
}

func describeSubject(s *trust.Subject) string {
	return fmt.Sprintf("%s in %s (%.16s)", s.Name, s.Depot, s.Identity)
}

func describeRecord(authority *trust.Authority, record trust.Record) (items []string) {
	switch r := record.(type) {
	case *trust.TokenBatch:
		for _, t := range r.Tokens {
			items = append(items, fmt.Sprintf("%.16s %s", t.Key, t.Label))
		}
	case *trust.Permit:
		items = append(items, fmt.Sprintf("%.16s %s", r.Key, r.Label))
	case *trust.Closure:
		items = append(items, r.Depot+r.Label)
	case *trust.Adoption:
		items = append(items, fmt.Sprintf("those of %s up to height %d", authority.Signers[r.Issuer].Name, r.Through))
	case *trust.Note:
		items = append(items, fmt.Sprintf("reason %q, actor %q", r.Reason, r.Actor))
		for _, machine := range r.Machines {
			items = append(items, fmt.Sprintf("%.16s", machine.Identity))
		}
	}
	return items
}

// logDenied writes a line for the signer's own denials, which are in force whether or not they are ever sealed.
func (s *Signer) logDenied(targets []trust.Target) {
	var items []string
	for _, target := range targets {
		subject := &trust.Subject{Identity: target.Identity}
		if k := s.ledger.Directory().Meant(target); k != nil {
			subject = &k.Subject
		}
		items = append(items, describeSubject(subject))
	}
	s.env.Log().Info("sent out a revocation", "items", items)
}
