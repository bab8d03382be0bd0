package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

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
		own := m.end.Kind == record.Revoke && m.end.Hash == e.Update && m.gone == e.Height && slices.Contains(h.authors(m), e.Node)
		if e.State != "" { // a repeat may have the first request's receipt
			r.expect((e.Height == 0 || own) && h.wentAsSaid(m, e), "%s said at %s that %s had gone (%s: %s; receipt %d), but the log has a %q at height %d",
				e.Node, e.At, e.Subject, e.State, e.Reason, e.Height, m.end.Kind, m.gone)
		} else {
			r.expect(own,
				"%s claimed at %s to have revoked %s at height %d, but the log has a %q by %q at height %d", e.Node, e.At, e.Subject, e.Height, m.end.Kind, h.authors(m), m.gone)
		}
	}
}

// authors are the signer that revoked a machine, or those that approved that.
func (h *history) authors(m *machine) (names []string) {
	ids := m.end.Approvers
	if ids == nil && m.end.Kind == record.Revoke && m.end.Cause == "" {
		ids = []int{m.end.Signer}
	}
	for _, id := range ids {
		names = append(names, h.authorityAt(m.gone).Signers[id])
	}
	return names
}

// wentAsSaid compares an answer about a machine that has gone with the log.
func (h *history) wentAsSaid(m *machine, e *record.Event) bool {
	var by uint64
	if _, err := fmt.Sscanf(e.Reason, "it was revoked, or left, in the lost blocks up to height %d", &by); err == nil {
		return m.gone != 0 && m.gone <= by && h.lostBefore(e.At)
	}
	if m.end.Cause != "" {
		why := map[string]string{record.TimeUp: "its time was up", record.StayedOff: "it was suspended as idle"}[m.end.Cause]
		return e.State == "revoked" && strings.HasPrefix(e.Reason, fmt.Sprint("it was revoked at height ", m.gone, " by a quorum's vote, because ", why))
	}
	if m.end.Kind == "leave" {
		return e.State == "left" && e.Reason == fmt.Sprint("it left at height ", m.gone)
	}
	if m.end.Approvers != nil {
		return e.State == "revoked" && strings.HasPrefix(e.Reason, fmt.Sprint("it was revoked at height ", m.gone, ", approved by ", strings.Join(h.authors(m), ", ")))
	}
	return m.gone != 0 && e.State == "revoked" && strings.HasPrefix(e.Reason+",", fmt.Sprint(strings.Join(h.authors(m), ", "), " revoked it at height ", m.gone, ","))
}

// cuts is the rule that a revocation waits for nothing. Spread after a signer has answered, sealed or not, no
// healthy resident exchanges a line with the machine, nor again before somebody asks to undo that. No disk and no server is an excuse.
// A resumption undoes only a suspension.
func (h *history) cuts(r *Result) { h.cutsAt(r, func(*record.Event) bool { return true }) }

func (h *history) cutsAlone(r *Result) {
	h.cutsAt(r, func(e *record.Event) bool {
		return h.alone(e.Began) && !slices.ContainsFunc([]string{e.Node, e.Subject}, func(name string) bool {
			return h.nodes[name] != nil && !h.trusted(e.Node, h.nodes[name].known(e.Began, e.Began), e.At)
		})
	})
}

// bans returns, for each machine, the times from when a signer had called it blocked until the first request to undo that.
func (h *history) bans() map[string][]fault {
	bans, firsts := map[string][]fault{}, h.firstCalls()
	for _, said := range slices.Concat(h.acks, h.denials()) {
		if undo, blocks := map[string]string{record.Revoke: record.Reinstate, record.ShowOwn: record.Reinstate, record.Suspend: record.Resume}[said.Op]; blocks {
			bans[said.Subject] = append(bans[said.Subject], fault{said.Op, said.At, cmp.Or(firsts[[2]string{undo, said.Subject}], never)})
		}
	}
	return bans
}

func (h *history) cutsAt(r *Result, counts func(*record.Event) bool) {
	bans := h.bans()
	for _, e := range slices.Concat(h.of[record.Sent], h.of[record.Delivered], h.of[record.Echoed]) {
		line := *e // from the revoked machine's side
		if e.Role == record.Resident {
			line.Node, line.Subject = e.Subject, e.Node
		}
		since := never
		for _, ban := range bans[line.Node] {
			if e.At.Add(h.skew) < ban.to {
				since = min(since, ban.from)
			}
		}
		resident := h.nodes[line.Subject]
		if resident == nil || e.Began < since || !counts(&line) || h.unlocked(resident.known(e.Began, e.At), e.At) {
			continue
		}
		took := e.Began.Since(since) - h.skew - ailing(since, e.Began, record.Full, resident)
		if e.Kind != record.Sent {
			r.Slowest = max(r.Slowest, took)
		}
		if took > Spread {
			r.expect(e.Kind == record.Sent, "a line of %s passed between %s and %s, which was blocked by %s", e.Began, line.Subject, line.Node, since)
		}
	}
}

// denialsSealed is D5: a denial is sealed with no second command, whatever becomes of its issuer's disk.
func (h *history) denialsSealed(r *Result) {
	for _, denial := range h.denials() {
		// The load may end with a denial on its way.
		if slices.ContainsFunc(h.acks, func(ack acknowledgement) bool { return ack.first > denial.At.Add(Spread) }) {
			m := h.machines[denial.Subject]
			r.expect(m != nil && m.gone != 0, "%s had denied %s by %s, but no revocation was ever sealed", denial.Node, denial.Subject, denial.At)
		}
	}
}

// tokensEnded is the rule that a token that is used up or expired, a closed depot's or a stolen signer's, and all from before a recovery admit nobody.
func (h *history) tokensEnded(r *Result) {
	for _, try := range h.of[record.Call] {
		if try.Op != record.Gatecrash {
			continue
		}
		closed := slices.ContainsFunc(h.of[record.Answer], func(e *record.Event) bool {
			return e.Exit == 0 && e.Depot == try.Depot && try.Issued < e.Began && e.At < try.At
		})
		recovered := slices.ContainsFunc(h.gapEnds, func(end uint64) bool { at := h.lostAt(end); return try.Issued < at && at < try.At })
		expired := try.Reason == record.Expired && try.At.Since(try.Issued) > record.ShortLife
		stolen := try.Reason == record.Stolen && h.theftSealedAt() < try.At
		ended, admitted := closed || recovered || expired || stolen || try.Reason == record.UsedUp, h.machines[try.Subject] != nil
		r.expect(ended && !admitted, "%s tried a token for %s at %s; it was said to have ended: %t; the machine is in the log: %t",
			try.Subject, try.Depot, try.At, ended, admitted)
	}
}
