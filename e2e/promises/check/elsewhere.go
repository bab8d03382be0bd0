package check

import (
	"slices"

	"meshlock/e2e/promises/record"
)

// joinsElsewhere is the rule that a token works while its issuer is down: a machine that is given one then joins before it is back, if that takes Reach.
func (h *history) joinsElsewhere(r *Result) {
	for _, given := range h.of[record.Presented] {
		issuer := h.nodes[given.Terms.Issuer]
		joined := slices.ContainsFunc(h.answersTo(record.Join), func(e *record.Event) bool { return e.Node == given.Node && issuer.down(given.At, e.At) })
		if joined || issuer.down(given.At, given.At.Add(Reach)) {
			r.expect(joined, "%s had a token of %s from %s, and could not join while that signer was down", given.Node, issuer.name, given.At)
		}
	}
}

// takers returns how many machines were given a token, and those that the log admits.
func (h *history) takers(token string) (given int, admitted []*machine) {
	for _, e := range h.of[record.Presented] {
		if e.Token != token {
			continue
		}
		if given++; h.machines[e.Node] != nil {
			admitted = append(admitted, h.machines[e.Node])
		}
	}
	return given, admitted
}

// exactUses is the rule that all signers together admit as many machines as a token has uses.
func (h *history) exactUses(r *Result) {
	judged := map[string]bool{}
	for _, e := range h.of[record.Presented] {
		if given, admitted := h.takers(e.Token); given > e.Terms.Uses && !judged[e.Token] {
			judged[e.Token] = true
			r.expect(len(admitted) == e.Terms.Uses, "%s has %d uses, and admitted %d of %d machines", e.Token, e.Terms.Uses, len(admitted), given)
		}
	}
}

// cameTooLate reports whether others had had all the uses of a machine's token when its join was refused.
func (h *history) cameTooLate(refusal *record.Event) bool {
	given := h.presented(refusal.Node)
	_, admitted := h.takers(given.Token)
	admitted = slices.DeleteFunc(admitted, func(m *machine) bool { return h.log[m.admitted()].Time > refusal.At.Add(h.skew) })
	return given.Token != "" && h.machines[refusal.Node] == nil && len(admitted) >= given.Terms.Uses
}

// backer returns the issuer of a machine's token, if another signer admitted it.
func (h *history) backer(name string) (id int, backed bool) {
	id = slices.Index(h.authorityAt(forever).Signers, h.presented(name).Terms.Issuer)
	return id, id >= 0 && h.machines[name] != nil && h.machines[name].voucher != id
}

func (h *history) backers(r *Result) {
	for name, m := range h.machines {
		if id, backed := h.backer(name); backed {
			r.expect(slices.Contains(m.backers, id), "%s joined on a token of signer %d, and has the backers %v", name, id, m.backers)
		}
	}
}

// backedByThief reports whether another signer admitted a machine on a stolen one's token, and whether that was after the cut-off.
func (h *history) backedByThief(name string) (backed, late bool) {
	id, backed := h.backer(name)
	final := h.authorityAt(forever)
	if !backed || !slices.Contains(final.Stolen, id) {
		return false, false
	}
	return true, h.machines[name].admitted() > final.CutOffs[id]
}

func (h *history) shutOutBacked(r *Result) {
	h.attempts(r, func(e *record.Event) bool { _, late := h.backedByThief(e.Node); return late })
}

// theftSealedAt is when a node first showed a stolen signer's removal.
func (h *history) theftSealedAt() record.Time {
	if height := slices.IndexFunc(h.authority, func(a *record.Authority) bool { return len(a.Stolen) > 0 }); height >= 0 {
		return h.shownBy(uint64(height))
	}
	return never
}

// sparesBacked is the rule that a cut-off spares what the token admitted before it, up to the end of the run.
func (h *history) sparesBacked(r *Result) {
	echoes, removed := h.echoes(), h.theftSealedAt()
	for name := range h.machines {
		if backed, late := h.backedByThief(name); backed && !late {
			for _, resident := range h.byRole[record.Resident] {
				from := max(removed, h.nodes[name].last.Add(-2*Silence))
				r.expect(firstFrom(echoes[[2]string{name, resident.name}], from) != nil, "%s joined before the cut-off, and heard nothing from %s after %s", name, resident.name, from)
			}
		}
	}
}
