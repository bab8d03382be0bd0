package check

import (
	"slices"
	"strings"

	"meshlock/e2e/promises/record"
)

// fulfils reports whether labels have all that is set in a wish.
func fulfils(l, wish record.Labels) bool {
	return (wish.Name == "" || l.Name == wish.Name) && (wish.Depot == "" || l.Depot == wish.Depot) && (wish.Tags == nil || slices.Equal(l.Tags, wish.Tags))
}

// differences returns those of the new labels that are not the old ones.
func differences(old, next record.Labels) (changed record.Labels) {
	if next.Name != old.Name {
		changed.Name = next.Name
	}
	if next.Depot != old.Depot {
		changed.Depot = next.Depot
	}
	if !slices.Equal(next.Tags, old.Tags) {
		changed.Tags = append([]string{}, next.Tags...)
	}
	return changed
}

// eachLabelling visits each admission and amendment in a network with rules.
func (h *history) eachLabelling(visit func(height uint64, u record.Update, name string, old, next record.Labels)) {
	h.eachUpdate(func(height uint64, u record.Update) {
		for _, effect := range u.Effects {
			if h.rules[height] != nil && (u.Kind == "admit" || u.Kind == record.Amend) {
				visit(height, u, effect.Machine, h.labelsAt(effect.Machine, height-1), h.labelsAt(effect.Machine, height))
			}
		}
	})
}

// labelsAsked is A1: a machine starts with its token's tags, and its labels and the rules change only as somebody had asked.
func (h *history) labelsAsked(r *Result) {
	h.eachLabelling(func(height uint64, u record.Update, name string, old, next record.Labels) {
		asked := u.Kind == "admit" && slices.Equal(next.Tags, []string{record.Staff}) || slices.ContainsFunc(h.of[record.Call], func(e *record.Event) bool {
			return e.Op == u.Kind && e.Subject == name && e.At <= h.builtBy(height) && fulfils(e.Labels, differences(old, next))
		})
		r.expect(asked && next.Tags != nil, "height %d makes %s %v from %v, which nobody had asked for", height, name, next, old)
	})
	for height := 1; height < len(h.rules); height++ {
		if rules := h.rules[height]; rules != h.rules[height-1] {
			r.expect(rules != nil && rules.Mode != "", "height %d takes the rules away, or has some that nobody had written", height)
		}
	}
}

// grants is A2: one signer alone gives or takes only tags that the rules let it grant. A rename or a move touches them all.
func (h *history) grants(r *Result) {
	h.eachLabelling(func(height uint64, u record.Update, name string, old, next record.Labels) {
		if u.Approvers != nil {
			return
		}
		signer, relabelled := h.authorityAt(height).Signers[u.Signer], old.Name != next.Name || old.Depot != next.Depot
		for _, tag := range slices.Concat(old.Tags, next.Tags) {
			if relabelled || slices.Contains(old.Tags, tag) != slices.Contains(next.Tags, tag) {
				r.expect(slices.Contains(h.rules[height-1].Tags[tag], signer), "at height %d, %s alone touched the tag %s of %s", height, signer, tag, name)
			}
		}
	})
}

// amendmentsKept is P2 for `tag`, `rename` and `move`: after a success the log has the labels, at the height that the answer names.
func (h *history) amendmentsKept(r *Result) {
	for _, e := range h.answersTo(record.Amend) {
		floor := h.acknowledgedBy(e.Began)
		r.expect(h.atAny(floor, e.At, func(height uint64) bool {
			return (e.Height == 0 || height == e.Height) && fulfils(h.labelsAt(e.Subject, height), e.Labels)
		}), "%s said at %s that %s is %v at height %d, which the log from %d does not bear out", e.Node, e.At, e.Subject, e.Labels, e.Height, floor)
	}
}

// labelsShown is the rule that a member's status, and `show`, give the name and tags of a head that is recent enough.
func (h *history) labelsShown(r *Result) {
	judge := func(e *record.Event, name string, floor uint64) {
		if h.rules[len(h.rules)-1] == nil || h.machines[name] == nil || floor >= uint64(len(h.log)) {
			return
		}
		shown := record.Labels{Name: e.Labels.Name, Tags: append([]string{}, e.Labels.Tags...)}
		r.expect(h.atAny(floor, e.At, func(height uint64) bool { return fulfils(h.labelsAt(name, height), shown) }),
			"%s showed %s as %v at %s, unlike the log from height %d", e.Node, name, shown, e.At, floor)
	}
	for _, e := range h.of[record.Status] {
		if e.Member {
			judge(e, e.Node, e.Height)
		}
	}
	for _, e := range h.answersTo(record.Show) {
		if e.State == "trusted" {
			judge(e, e.Subject, h.acknowledgedBy(e.Began))
		}
	}
}

// mayRefuseAmendment reports whether a change or another amendment raced with this one, or the name was another's, or the rules had a test to break.
// Just after a recovery, a rename or a move also waits for the machine to bring its credential.
func (h *history) mayRefuseAmendment(e *record.Event) bool {
	floor := h.acknowledgedBy(e.Began)
	unknown := e.Labels.Tags == nil && slices.ContainsFunc(h.gapEnds, func(end uint64) bool {
		return h.lostAt(end) < e.At && e.Began < h.log[end+1].Time.Add(Reach)
	})
	return unknown && strings.Contains(e.Problem, "lacked this machine's credential") || h.atAny(floor, e.At, func(height uint64) bool {
		holder := h.holderAt(e.Labels.Name, height)
		raced := height > floor && slices.ContainsFunc(h.log[height].Updates, func(u record.Update) bool {
			return u.Kind == "authority-change" || affects(u, record.Amend, e.Subject)
		})
		return raced || holder != "" && holder != e.Subject || e.Labels.Name == "" && h.rules[height].Tests != nil
	})
}
