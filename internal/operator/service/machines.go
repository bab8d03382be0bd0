package service

import (
	"context"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
)

// MaxShown is how many lines of a long list are shown to a person.
const MaxShown = 20

// ListSome gives the first few machines a line each.
func ListSome(line func(string, ...any), machines []control.Machine) {
	for _, m := range machines[:min(len(machines), MaxShown)] {
		line("  %s in %s (%s, vouched for by %s at height %d)", m.Name, m.Depot, m.MeshIP, m.Voucher, m.Vouched)
	}
	if len(machines) > MaxShown {
		line("  and %d more; --dry-run --json lists them all", len(machines)-MaxShown)
	}
}

// Find returns a selection's machines, once each. If any is in doubt it returns none.
func (s Service) Find(ctx context.Context, chosen *selection.Selection) ([]control.Machine, error) {
	resolutions, err := call(ctx, s, control.ResolveRoute, chosen.Texts())
	return s.learn(chosen, resolutions, err)
}

// Resolve is Find for a caller that also answers for a text which means no machine. The selection gives the Meaning of each.
func (s Service) Resolve(ctx context.Context, texts ...string) (*selection.Selection, error) {
	chosen := selection.Of(texts...)
	resolutions, err := call(ctx, s, control.ResolveRoute, chosen.Texts())
	chosen.Learn(s.confined(chosen, resolutions))
	return chosen, err
}

// findQuickly is Find without the machines' chains of signatures.
func (s Service) findQuickly(ctx context.Context, chosen *selection.Selection) ([]control.Machine, error) {
	resolutions, err := call(ctx, s, control.LookUpRoute, control.LookUp{Texts: chosen.Texts()})
	return s.learn(chosen, resolutions, err)
}

// findAgain is findQuickly after a revocation. A text that means no current machine keeps its meaning.
func (s Service) findAgain(ctx context.Context, chosen *selection.Selection) ([]control.Machine, error) {
	resolutions, err := call(ctx, s, control.LookUpRoute, control.LookUp{Texts: chosen.Texts(), Current: true})
	if err != nil {
		return nil, err
	}
	chosen.Update(s.confined(chosen, resolutions))
	return chosen.Machines()
}

// learn gives a selection the node's answer, and returns its machines.
func (s Service) learn(chosen *selection.Selection, resolutions []control.Resolution, failure error) ([]control.Machine, error) {
	chosen.Learn(s.confined(chosen, resolutions))
	if failure != nil {
		return nil, failure
	}
	return chosen.Machines()
}

// RefuseDoubtful keeps a workflow from acting on a text that may have been meant for another machine than it led to.
// A person who attends, and is about to be asked, is told about replacements instead.
func (s Service) RefuseDoubtful(chosen *selection.Selection, action selection.Action, attended bool) error {
	warning, err := chosen.Doubts(action, attended)
	if warning != "" {
		s.note("%s", warning)
	}
	return err
}

// A Vantage is where an answer about trust was given from. A signer can revoke alone, and until that is
// sealed only its denial shows it. So a machine that is trusted here may be refused by those who have heard an absent signer.
type Vantage struct {
	Height uint64 `json:"at_height"`
	// NotHeard names the current signers that this server has not heard lately.
	NotHeard []string `json:"signers_not_heard"`
	// LockOff says that machines also accept those that are cut off.
	LockOff bool `json:"lock_off,omitempty"`
}

// VantageOf reads a node's vantage from its status.
func VantageOf(status *control.Status) Vantage {
	v, heard := Vantage{Height: status.Height, NotHeard: []string{}, LockOff: status.LockOff}, slices.Clone(status.Unable)
	switch {
	case status.Signer != nil:
		heard = append(append(heard, status.Signer.Name), status.Signer.Signers...)
	case status.Replica != nil:
		heard = append(heard, status.Replica.Signers...)
	default:
		return v // a machine does not keep track of the signers
	}
	for _, s := range status.Authority.Signers {
		if s.State == control.SignerCurrent && !slices.Contains(heard, s.Name) {
			v.NotHeard = append(v.NotHeard, s.Name)
		}
	}
	return v
}

// vantage is read before the machines, so their states are never older than the height that is given.
func (s Service) vantage(ctx context.Context) (Vantage, error) {
	status, err := s.RunningStatus(ctx)
	return VantageOf(&status), err
}

// A Listing is the machines that match a query.
type Listing struct {
	Machines control.Machines `json:"machines"`
	// Unsure are left out although they may match, because blocks or their tokens' labels are missing.
	Unsure control.Machines `json:"unsure,omitempty"`
	// Forgotten counts others that may match: they joined and went in lost blocks, and left no record.
	Forgotten int `json:"forgotten,omitempty"`
	Vantage
}

var (
	// certainStates are those that every machine with a record is known to be in, or not.
	certainStates = []string{"", control.StateAny, control.StateUnknown, control.StateRevoked}
	// goneStates ask for machines that have gone.
	goneStates = []string{control.StateAny, control.StateRevoked, control.StateLeft}
)

// List answers from the node's own head. Call CatchUp first to answer for the network.
func (s Service) List(ctx context.Context, q control.Query) (list Listing, err error) {
	if q.Name, err = s.NameAsStored(ctx, q.Name); err != nil {
		return list, err
	}
	if q.Depot, err = s.DepotAsStored(ctx, q.Depot); err != nil {
		return list, err
	}
	if err := s.requireDepot(q.Depot); err != nil {
		return list, err
	}
	if list.Vantage, err = s.vantage(ctx); err != nil {
		return list, err
	}
	if q.Idle > 0 && q.Page.Limit > 0 {
		q.Page.Limit = roster.MaxSlots // a page counts only the idle
	}
	list.Machines, err = call(ctx, s, control.MachinesRoute, q)
	if err == nil && q.Idle > 0 {
		list.Machines, err = s.keepIdle(ctx, list.Machines, q.Idle)
	}
	if err == nil && (q.Name+q.Depot+q.Key+q.Signer != "" || len(q.Tokens) > 0 || !slices.Contains(certainStates, q.State)) {
		list.Unsure, err = call(ctx, s, control.UnsureRoute, q)
	}
	if err == nil && slices.Contains(goneStates, q.State) && (q.Key == "" || len(list.Machines) == 0) {
		var lost control.LostAdmissions
		lost, err = call(ctx, s, control.LostAdmissionsRoute, q.Issued)
		list.Forgotten = lost.Forgotten
	}
	list.Machines, list.Unsure = s.seenOf(list.Machines), s.seenOf(list.Unsure)
	if list.Machines == nil {
		list.Machines = control.Machines{}
	}
	return list, err
}

// Shown is one machine, with its chain of trust.
type Shown struct {
	control.Machine
	Vantage
	// Doubt says why the text may have meant another machine.
	Doubt string `json:"doubt,omitempty"`
}

// Show finds a machine by name, mesh address or key. Like List, it answers from the node's own head.
func (s Service) Show(ctx context.Context, text string) (Shown, error) {
	from, err := s.vantage(ctx)
	if err != nil {
		return Shown{}, err
	}
	chosen := selection.Of(text)
	machines, err := s.Find(ctx, chosen)
	if err != nil {
		return Shown{}, err
	}
	_, meaning := chosen.Meaning(text)
	s.addSighting(ctx, &machines[0])
	return Shown{machines[0], from, meaning.Doubt}, nil
}
