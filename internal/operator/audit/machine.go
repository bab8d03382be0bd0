package audit

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/query"
	"meshlock/internal/operator/selection"
	"meshlock/internal/protocol/ledger"
)

// PointFor asks about the machine that a text means at a height.
func PointFor(height uint64, text string) Point {
	exact, composed := query.ReadText(text), query.ReadText(selection.Composed(text))
	return Point{height, func(k *trust.Credential) bool { return exact.Fit(k)|composed.Fit(k) != 0 }}
}

// Find takes the text of a Result's PointFor, and reads it as a server would have at that head. It returns the machine if that was
// in. Gone ends with it if it was not, and has any earlier holders of the name or mesh address. A text that could mean two machines is refused.
func (r *Result) Find(text string) (in *trust.Credential, gone []Ending, _ error) {
	chosen := selection.Of(text)
	var resolutions []control.Resolution
	for _, spelling := range chosen.Texts() {
		resolutions = append(resolutions, r.resolve(query.ReadText(spelling)))
	}
	chosen.Learn(resolutions)
	spelling, meaning := chosen.Meaning(text)
	if meaning.Ambiguous {
		return nil, nil, control.Errorf(control.Refused, "the log verifies, but %s", meaning.Problem)
	} else if meaning.Machine == nil {
		return nil, nil, nil
	}
	if i := slices.IndexFunc(r.Credentials, func(k *trust.Credential) bool { return k.Identity == meaning.Machine.Identity }); i >= 0 {
		in = r.Credentials[i]
	}
	for _, e := range r.Endings {
		if e.Machine.Identity == meaning.Machine.Identity || in != nil && sameIdentity(e.Machine, in) || query.ReadText(spelling).Fit(e.Picked...).PassesOn() {
			gone = append(gone, e)
		}
	}
	return in, gone, nil
}

func (r *Result) resolve(text query.Text) control.Resolution {
	var candidates []query.Candidate
	for _, k := range r.Credentials {
		if fit := text.Fit(r.Picked[k.Slot]...); fit != 0 {
			candidates = append(candidates, query.Candidate{Machine: ledger.Machine{Credential: k}, Fit: fit})
		}
	}
	for _, e := range slices.Backward(r.Endings) {
		if slices.ContainsFunc(candidates, func(c query.Candidate) bool { return sameIdentity(c.Credential, e.Machine) }) {
			continue // it was reinstated
		}
		m := ledger.Machine{Credential: e.Machine, End: &ledger.End{Height: e.Height}}
		candidates = append(candidates, query.Candidate{Machine: m, Fit: text.Fit(e.Picked...)})
	}
	chosen := query.Choose(candidates)
	if len(chosen) != 1 {
		return text.Refusal(chosen)
	}
	if r.Nameless() > 0 && text.MayBeAnothersIdentity(candidates) {
		return control.Resolution{Ambiguous: true, Problem: fmt.Sprintf("that is a node key of identity %s, and may also be the identity of a machine that is unknown since a recovery", chosen[0].Identity)}
	}
	return control.Resolution{Machine: new(query.Credential(r.Authority, chosen[0].Credential))}
}

// Nameless counts the machines at the chosen head of which the file gives neither the name nor the identity.
func (r *Result) Nameless() (count int) {
	for _, k := range r.Credentials {
		if !k.Target().HasIdentity() && r.Earlier[k.Slot] == nil {
			count++
		}
	}
	return count
}

// CorrectsCutOffIn reports whether a block above one height and up to another moves a removed signer's cut-off.
// Only that can undo a change to a machine without a trace.
func (r *Result) CorrectsCutOffIn(low, high uint64) bool {
	for i := 1; i < len(r.Head.Epochs); i++ {
		before, opened := &r.Head.Epochs[i-1].Summary.Authority, &r.Head.Epochs[i]
		removed := func(id trust.SignerID) bool { return before.Active(id) == nil }
		if opened.Header.Height > low && opened.Header.Height <= high && slices.ContainsFunc(before.NewHandOvers(&opened.Summary.Authority), removed) {
			return true
		}
	}
	return false
}
