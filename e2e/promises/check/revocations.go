package check

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/e2e/promises/record"
)

// denials are the answers in which a signer said that a machine is blocked. They have no height.
func (h *history) denials() (denials []acknowledgement) {
	firsts := h.firstCalls()
	for _, e := range h.of[record.Answer] {
		if e.Op == record.ShowOwn && e.State == "blocked" {
			denials = append(denials, acknowledgement{Event: e, first: firsts[[2]string{record.Revoke, e.Subject}]})
		}
	}
	return denials
}

// revokeTrue is the rule that `revoke` claims only what that signer did, and otherwise says how the machine went.
func (h *history) revokeTrue(r *Result) {
	for _, e := range h.of[record.Answer] {
		if e.Op != record.Revoke || e.Exit != 0 {
			continue
		}
		m := cmp.Or(h.machines[e.Subject], new(machine))
		if e.State != "" {
			r.expect(e.Height == 0 && h.wentAsSaid(m, e), "%s said at %s that %s had gone (%s: %s; receipt %d), but the log has a %q at height %d",
				e.Node, e.At, e.Subject, e.State, e.Reason, e.Height, m.end.Kind, m.gone)
		} else {
			r.expect(m.end.Kind == "revoke" && m.end.Hash == e.Update && m.gone == e.Height && h.author(m) == e.Node,
				"%s claimed at %s to have revoked %s at height %d, but the log has a %q by %q at height %d", e.Node, e.At, e.Subject, e.Height, m.end.Kind, h.author(m), m.gone)
		}
	}
}

// author is the signer that revoked a machine.
func (h *history) author(m *machine) string {
	if m.end.Kind != "revoke" {
		return ""
	}
	return h.authorityAt(m.gone).Signers[m.end.Signer]
}

// wentAsSaid compares an answer about a machine that has gone with the log.
func (h *history) wentAsSaid(m *machine, e *record.Event) bool {
	var by uint64
	if _, err := fmt.Sscanf(e.Reason, "it was revoked, or left, in the lost blocks up to height %d", &by); err == nil {
		return m.gone != 0 && m.gone <= by && h.lostBefore(e.At)
	}
	if m.end.Kind == "leave" {
		return e.State == "left" && e.Reason == fmt.Sprint("it left at height ", m.gone)
	}
	return m.gone != 0 && e.State == "revoked" && e.Reason == fmt.Sprint(h.author(m), " revoked it at height ", m.gone)
}

// cuts is the rule that a revocation waits for nothing. Spread after a signer has answered, sealed or not, no
// healthy resident exchanges a line with the machine, nor ever again. No disk and no server is an excuse.
func (h *history) cuts(r *Result) { h.cutsAt(r, func(*record.Event) bool { return true }) }

func (h *history) cutsAlone(r *Result) {
	h.cutsAt(r, func(e *record.Event) bool {
		return h.alone(e.Began) && !slices.ContainsFunc([]string{e.Node, e.Subject}, func(name string) bool {
			return h.nodes[name] != nil && !h.trusted(e.Node, h.nodes[name].known(e.Began, e.Began))
		})
	})
}

func (h *history) cutsAt(r *Result, counts func(*record.Event) bool) {
	revoked := map[string]record.Time{}
	for _, said := range slices.Concat(h.acknowledgements(), h.denials()) {
		if said.Op == record.Revoke || said.Op == record.ShowOwn {
			revoked[said.Subject] = min(said.At, cmp.Or(revoked[said.Subject], never))
		}
	}
	for _, e := range slices.Concat(h.of[record.Sent], h.of[record.Delivered], h.of[record.Echoed]) {
		line := *e // from the revoked machine's side
		if e.Role == record.Resident {
			line.Node, line.Subject = e.Subject, e.Node
		}
		since, found := revoked[line.Node]
		resident := h.nodes[line.Subject]
		if !found || resident == nil || e.Began < since || !counts(&line) || h.unlocked(resident.known(e.Began, e.At), e.At) {
			continue
		}
		took := e.Began.Since(since) - h.skew - ailing(since, e.Began, record.Full, resident)
		if e.Kind != record.Sent {
			r.Slowest = max(r.Slowest, took)
		}
		if took > Spread {
			r.expect(e.Kind == record.Sent, "a line of %s passed between %s and %s, which was revoked by %s", e.Began, line.Subject, line.Node, since)
		}
	}
}

// denialsSealed is D5: a denial is sealed with no second command, whatever becomes of its issuer's disk.
func (h *history) denialsSealed(r *Result) {
	acks := h.acknowledgements()
	for _, denial := range h.denials() {
		// The load may end with a denial on its way.
		if slices.ContainsFunc(acks, func(ack acknowledgement) bool { return ack.first > denial.At.Add(Spread) }) {
			m := h.machines[denial.Subject]
			r.expect(m != nil && m.gone != 0, "%s had denied %s by %s, but no revocation was ever sealed", denial.Node, denial.Subject, denial.At)
		}
	}
}

// tokensEnded is the rule that a closed depot's tokens, and all from before a recovery, admit nobody.
func (h *history) tokensEnded(r *Result) {
	for _, try := range h.of[record.Call] {
		if try.Op != record.Gatecrash {
			continue
		}
		closed := slices.ContainsFunc(h.of[record.Answer], func(e *record.Event) bool {
			return e.Exit == 0 && e.Depot == try.Depot && try.Issued < e.Began && e.At < try.At
		})
		recovered := slices.ContainsFunc(h.gapEnds, func(end uint64) bool { at := h.lostAt(end); return try.Issued < at && at < try.At })
		admitted := h.machines[try.Subject] != nil
		r.expect((closed || recovered) && !admitted, "%s tried a token for %s at %s; it was said to have ended: %t; the machine is in the log: %t",
			try.Subject, try.Depot, try.At, closed || recovered, admitted)
	}
}
