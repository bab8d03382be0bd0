package check

import (
	"slices"
	"strings"
	"time"

	"meshlock/e2e/promises/record"
)

// Pause is how long a busy machine's rotation may hold up a transfer.
const Pause = time.Second

// busyRotations returns, by machine, the answered rotations that began just after a crowd had streamed to it.
func (h *history) busyRotations() map[string][]*record.Event {
	busy := map[string][]*record.Event{}
	for _, rotation := range h.of[record.Answer] {
		if rotation.Op != record.Rotate {
			continue
		}
		callers := map[string]bool{}
		for _, e := range h.of[record.Streamed] {
			if e.Subject == rotation.Node && e.Problem == "" && rotation.Began.Add(-Silence) < e.At && e.At < rotation.Began {
				callers[e.Node] = true
			}
		}
		if len(callers) >= record.CrowdSize {
			busy[rotation.Node] = append(busy[rotation.Node], rotation)
		}
	}
	return busy
}

// crowdPauses judges each line from a rotation's start until its peers have changed over. A fault of either end excuses a line, and a starved host its own share.
func (h *history) crowdPauses(r *Result) {
	busy := h.busyRotations()
	for _, e := range h.of[record.Streamed] {
		across := slices.ContainsFunc(busy[e.Subject], func(rotation *record.Event) bool { return rotation.Began < e.At && e.Began < rotation.At.Add(Spread) })
		if caller, hub := h.nodes[e.Node], h.nodes[e.Subject]; across && ailing(e.Began.Add(-Pause), e.At, "", caller, hub) == 0 {
			took := e.At.Since(e.Began) - covered(e.Began, e.At, slices.Concat(h.strains(), caller.stalls))
			r.Slowest = max(r.Slowest, took)
			r.expect(e.Problem == "" && took <= Pause, "the connection from %s to %s stood still from %s to %s, across a rotation: %s", e.Node, e.Subject, e.Began, e.At, e.Problem)
		}
	}
}

func (h *history) crowdOldKey(r *Result) {
	busy := h.busyRotations()
	h.attempts(r, func(e *record.Event) bool {
		name, isCopy := strings.CutSuffix(e.Node, record.OldCopy)
		return isCopy && busy[name] != nil
	})
}
