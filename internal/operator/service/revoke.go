package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/selection"
	"meshlock/internal/operator/terminal"
	"meshlock/internal/role/signer"
)

// slowSeal is how long a revocation may take before the operator is told what happens meanwhile.
const slowSeal = 4 * time.Second

// An Order asks for the revocation of some machines.
type Order struct {
	Machines *selection.Selection
	Motive   control.Motive
	// Confirm asks a person, who is first told of names that earlier machines had. If it is nil, such names are refused.
	Confirm func([]control.Machine) error
	// DryRun returns the plan, and changes nothing.
	DryRun bool
}

// CheckMotive refuses a motive that the log could not hold.
func CheckMotive(motive control.Motive) error {
	if err := motive.Check(); err != nil {
		return control.Errorf(control.Invalid, "%v", err)
	}
	return nil
}

// Serve adds to a signer's control socket the workflows that run in its process.
func Serve(server *control.Server) {
	control.HandleWorkflow(server, control.RevokeWorkflow, func(ctx context.Context, request control.RevokeRequest, tell func(control.Progress)) (control.Revocation, error) {
		s := Service{Node: server.Local(), Timeout: request.Timeout, Tell: tell}
		return s.Revoke(ctx, Order{Machines: selection.Of(request.Machines...), Motive: request.Motive})
	})
}

// A revocation is one run of the workflow, with its result so far.
type revocation struct {
	service Service
	order   Order
	control.Revocation
	// overtaken are the identities of those that turned out to have left, or to have been revoked by others.
	overtaken []string
}

// Revoke acts on whatever head the signer has, so that it needs nobody else. But
// names pass from one machine to another, so it succeeds only on a confirmed head.
// Beyond the signer's budget it makes proposals, which the result has as pending. Repeating it is safe.
func (s Service) Revoke(ctx context.Context, order Order) (control.Revocation, error) {
	r := &revocation{service: s, order: order}
	err := r.prepare(ctx)
	if err != nil {
		return r.Revocation, control.AsError(err).WithEffect(control.EffectNone)
	}
	if order.DryRun {
		return r.Revocation, nil
	}
	gone := slices.Clone(r.AlreadyGone)
	if len(r.Machines) > 0 {
		if err = r.carryOut(ctx); err == nil {
			err = r.checkNoneMissed(ctx)
		}
	}
	if err == nil && len(r.AlreadyGone) > 0 && !r.pending() {
		err = s.AwaitSaved(ctx)
	}
	if err == nil && len(gone) > 0 {
		err = r.findEarlierReceipt(ctx, gone)
	}
	if err == nil {
		err = r.noteGone(ctx, control.NoteGoneRoute)
	}
	if err == nil {
		r.reportOtherMotives(ctx)
	}
	return r.Revocation, err
}

// RevokeFound is Revoke for machines that the caller has already found and confirmed.
func (s Service) RevokeFound(ctx context.Context, machines []control.Machine, motive control.Motive) (control.Revocation, error) {
	r := &revocation{service: s, order: Order{Motive: motive}, Revocation: control.Revocation{Machines: machines}}
	err := r.carryOut(ctx)
	if err == nil {
		err = r.noteGone(ctx, control.NoteGoneRoute)
	}
	return r.Revocation, err
}

// NoteRevoked gives the log any motive that an interrupted RevokeFound has left out.
func (s Service) NoteRevoked(ctx context.Context, machines []control.Machine, motive control.Motive) error {
	r := &revocation{service: s, order: Order{Motive: motive}, Revocation: control.Revocation{AlreadyGone: machines}}
	return r.noteGone(ctx, control.NoteLostRoute)
}

func (r *revocation) pending() bool { return len(control.Pending(r.Proposals...)) > 0 }

// prepare decides which machines are meant, and changes nothing. It asks a quorum only if it finds nothing to do.
func (r *revocation) prepare(ctx context.Context) error {
	s := r.service
	if err := CheckMotive(r.order.Motive); err != nil {
		return err
	}
	err := r.planOnceKnown(ctx)
	if control.Is(err, control.NotFound) || control.Is(err, control.Invalid) {
		if behind := s.CatchUp(ctx, Briefly); behind != nil {
			return fmt.Errorf("%s\nbut %w", err.Error(), behind)
		}
		err = r.plan(ctx)
	} else if err == nil && len(r.Machines) == 0 {
		if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
			return fmt.Errorf("nothing was revoked: this signer knows only of machines that have gone, but %w", behind)
		}
		err = r.plan(ctx)
	}
	if err == nil {
		err = s.RefuseDoubtful(r.order.Machines, selection.Revoking, r.order.Confirm != nil)
	}
	if err != nil || r.order.DryRun || r.order.Confirm == nil || len(r.Machines) == 0 {
		return err
	}
	return r.order.Confirm(r.Machines)
}

// planOnceKnown waits for the roster of a later head, if an address that leads to no current machine may be in that.
func (r *revocation) planOnceKnown(ctx context.Context) (err error) {
	late := r.service.Poll(ctx, "the roster of a later sealed head, which says who has that mesh address; nothing was revoked", func() (bool, error) {
		err = r.plan(ctx)
		return err == nil && len(r.Machines) > 0 || !r.order.Machines.Early(), nil
	})
	return cmp.Or(late, err)
}

func (r *revocation) plan(ctx context.Context) error {
	r.Revocation = control.Revocation{Machines: []control.Machine{}}
	machines, err := r.service.findQuickly(ctx, r.order.Machines)
	for _, m := range machines {
		if m.Gone() {
			r.AlreadyGone = append(r.AlreadyGone, m)
		} else {
			r.Machines = append(r.Machines, m)
		}
	}
	return err
}

// carryOut revokes the machines, alone or by proposals.
func (r *revocation) carryOut(ctx context.Context) error {
	err := r.revokeAlone(ctx)
	if control.Is(err, control.NeedsApprovals) {
		err = r.revokeTogether(ctx)
	}
	if err == nil {
		err = r.setAsideOvertaken(ctx)
	}
	if err != nil || r.Receipt == nil {
		return err
	}
	for i := range r.Machines {
		m := &r.Machines[i]
		m.State, m.Reason, m.Chain = control.StateRevoked, fmt.Sprintf("it was revoked by height %d", r.Receipt.Height), nil
	}
	return nil
}

func (r *revocation) revokeAlone(ctx context.Context) error {
	s, targets := r.service, control.Targets(r.Machines)
	var noted sync.Once
	slow := time.AfterFunc(slowSeal, func() { noted.Do(func() { s.noteUnsealed(ctx) }) })
	request := control.Motivated{Machines: targets, Motive: r.order.Motive}
	receipt, err := s.revokeFor(ctx, request)
	if err != nil && strings.HasPrefix(err.Error(), signer.ErrSignAgain.Error()) {
		receipt, err = s.revokeFor(ctx, request)
	}
	slow.Stop()
	noted.Do(func() {}) // waits for a note that is under way
	r.take(receipt, targets)
	if control.Is(err, control.Forbidden) { // the signer judges a permit before it signs anything
		return control.AsError(err).WithEffect(control.EffectNone)
	}
	if !control.Is(err, control.Unavailable) {
		return err
	}
	switch s.leastState(ctx, r.Machines) {
	case control.StateBlocked:
		return s.unsealed(ctx, "the revocation is spreading as a denial, but is not sealed yet")
	case control.StateRevoked:
		return unsaved("the revocation")
	}
	return err
}

// revokeFor uses the route that every release has, unless there is a motive.
func (s Service) revokeFor(ctx context.Context, request control.Motivated) (control.Receipt, error) {
	if request.Motive == (control.Motive{}) {
		return call(ctx, s, control.RevokeRoute, request.Machines)
	}
	return call(ctx, s, control.RevokeForRoute, request)
}

// leastState returns how far the last of some machines has come: StateRevoked if all have gone, or StateBlocked if the
// rest are blocked. It returns "" if any is still let in, or if the node does not say.
func (s Service) leastState(ctx context.Context, machines []control.Machine) string {
	var texts []string
	for _, m := range machines { // one that is known only by its roster entry is found by its address
		texts = append(texts, m.Identity.String(), m.MeshIP.String())
	}
	found, err := call(ctx, s, control.LookUpRoute, control.LookUp{Texts: texts})
	if err != nil {
		return ""
	}
	least := control.StateRevoked
	for pair := range slices.Chunk(found, 2) {
		switch now := cmp.Or(pair[0].Machine, pair[1].Machine); {
		case now == nil || isLetIn(*now):
			return ""
		case isBlocked(*now):
			least = control.StateBlocked
		}
	}
	return least
}

// revokeTogether proposes the machines in batches. The same machines give the
// same proposals, so a second run adds to the approvals of the first.
func (r *revocation) revokeTogether(ctx context.Context) error {
	s, targets := r.service, control.Targets(r.Machines)
	slices.SortFunc(targets, func(x, y trust.Target) int { return cmp.Compare(x.Slot, y.Slot) })
	defer s.tell(control.Progress{})
	// All are approved before any is waited for, or an outage would keep the later ones from going out as denials.
	batches, reviews, done := slices.Collect(slices.Chunk(targets, trust.MaxItems)), []control.Review{}, 0
	for _, batch := range batches {
		review, err := call(ctx, s, control.ProposeRoute, control.Draft{Revoke: batch, Motive: r.order.Motive})
		if err != nil {
			return fmt.Errorf("after %d of %d machines: %w", done, len(targets), err)
		}
		reviews, done = append(reviews, review), done+len(batch)
		s.tell(control.Progress{Task: "proposing", Done: done, Total: len(targets)})
	}
	for i, review := range reviews {
		proposed, answer, err := s.settle(ctx, review)
		if err != nil && len(reviews) > 1 {
			return fmt.Errorf("this signer has approved all %d proposals, and %w", len(reviews), err)
		} else if err != nil {
			return err
		}
		proposed.Does = nil // the result already lists the machines
		r.Proposals = append(r.Proposals, proposed)
		r.take(answer, batches[i])
	}
	if r.pending() {
		r.Receipt, r.OtherSigners = nil, s.signersWithBudget(ctx, r.Machines)
	}
	return nil
}

// signersWithBudget names the other signers that could revoke some machines alone. It only informs, so a failure names none.
func (s Service) signersWithBudget(ctx context.Context, machines []control.Machine) (names []string) {
	status, err := s.RunningStatus(ctx)
	if err != nil || status.Signer == nil {
		return nil
	}
	for _, relay := range status.Authority.Relays {
		if slices.ContainsFunc(machines, func(m control.Machine) bool { return relay.Is(&m) }) {
			return nil // no signer may revoke a relay alone
		}
	}
	for _, other := range status.Authority.Signers {
		if other.State == control.SignerCurrent && other.Name != status.Signer.Name && other.Budget >= len(machines) {
			names = append(names, other.Name)
		}
	}
	return names
}

// take records the signer's answer for some of the machines.
func (r *revocation) take(answer control.Receipt, targets []trust.Target) {
	r.Receipt = cmp.Or(answer.Sealed(), r.Receipt)
	for _, i := range answer.Refused() {
		r.overtaken = append(r.overtaken, targets[i].Identity.String())
	}
}

// setAsideOvertaken says of each machine that went in another way how it went.
func (r *revocation) setAsideOvertaken(ctx context.Context) error {
	if len(r.overtaken) == 0 {
		return nil
	}
	found, err := call(ctx, r.service, control.ResolveRoute, r.overtaken)
	gone := map[trust.PublicKey]bool{}
	for _, each := range found {
		if m := each.Machine; m != nil {
			r.AlreadyGone, gone[m.Identity] = append(r.AlreadyGone, *m), true
		}
	}
	for _, m := range r.Machines {
		if !gone[m.Identity] && slices.Contains(r.overtaken, m.Identity.String()) { // the log has no record by that key
			m.State, m.Reason = control.StateRevoked, "it was revoked, or left, meanwhile"
			r.AlreadyGone, gone[m.Identity] = append(r.AlreadyGone, m), true
		}
	}
	r.Machines = slices.DeleteFunc(r.Machines, func(m control.Machine) bool { return gone[m.Identity] })
	return err
}

// checkNoneMissed reads the selection again on a confirmed head.
func (r *revocation) checkNoneMissed(ctx context.Context) error {
	s := r.service
	if r.pending() {
		// Proposals are of use without a quorum, and their exit code claims nothing.
		if behind := s.CatchUp(ctx, Briefly); behind != nil {
			s.note("Repeat this command once the signer has caught up: %v.", behind)
			return nil
		}
	} else if behind := s.CatchUp(ctx, s.Timeout); behind != nil {
		return fmt.Errorf("the machines have gone, but a name may have passed to another machine: %w", behind)
	}
	now, err := s.findAgain(ctx, r.order.Machines)
	if err != nil {
		return control.Errorf(control.Unavailable, "the revocation went ahead, but could not be checked on the latest head: %v", err)
	}
	covered := map[trust.PublicKey]bool{}
	for _, m := range slices.Concat(r.Machines, r.AlreadyGone) {
		covered[m.Identity] = true
	}
	missed := slices.DeleteFunc(now, func(m control.Machine) bool { return m.Gone() || covered[m.Identity] })
	if len(missed) == 0 {
		return nil
	}
	ListSome(s.note, missed)
	return control.Errorf(control.Unavailable, "this signer was behind, and missed %s that took over a name or address", terminal.Count(len(missed), "machine")).
		WithHint("it has caught up: revoke the machines listed if you meant them, and not if they replace those that you meant")
}

// findEarlierReceipt gives a repeat the receipt that the first run may have missed.
func (r *revocation) findEarlierReceipt(ctx context.Context, gone []control.Machine) error {
	revoked := slices.DeleteFunc(gone, func(m control.Machine) bool { return m.State != control.StateRevoked })
	if len(revoked) == 0 || r.Receipt != nil || len(r.Proposals) > 0 {
		return nil
	}
	// It changes nothing, since they have gone. A signer that refuses has no receipt to give.
	receipt, err := call(ctx, r.service, control.RevokeRoute, control.Targets(revoked))
	if control.Is(err, control.Unavailable) {
		return err
	}
	r.Receipt = receipt.Sealed()
	return nil
}

// noteGone has the log record the request for those machines that had left, and the motive of an interrupted run for the others.
func (r *revocation) noteGone(ctx context.Context, route control.Route[control.Motivated, control.None]) error {
	s, motive := r.service, r.order.Motive
	gone := slices.DeleteFunc(slices.Clone(r.AlreadyGone), func(m control.Machine) bool { return m.State != control.StateLeft && motive == control.Motive{} })
	if len(gone) == 0 {
		return nil
	}
	if r.pending() {
		s.Timeout = min(s.Timeout, Briefly)
	}
	_, err := call(ctx, s, route, control.Motivated{Machines: control.Targets(gone), Motive: motive})
	if err == nil || r.pending() { // proposals are of use without a quorum, and the signer keeps trying
		return nil
	}
	return fmt.Errorf("the machines have gone, but the log has yet to note this request: %w", err)
}

// reportOtherMotives reads again the machines that were revoked before, since the request may have added to
// their notes, and says if it has not. It only informs, so a failure leaves the result as it is.
func (r *revocation) reportOtherMotives(ctx context.Context) {
	motive := r.order.Motive
	if motive == (control.Motive{}) || len(r.AlreadyGone) == 0 {
		return
	}
	var identities []string
	for _, m := range r.AlreadyGone {
		identities = append(identities, m.Identity.String())
	}
	found, _ := call(ctx, r.service, control.ResolveRoute, identities)
	others := 0
	for i, now := range found {
		if now.Machine == nil || now.Machine.Revoked == nil {
			continue
		}
		r.AlreadyGone[i].Reason, r.AlreadyGone[i].Revoked = now.Machine.Reason, now.Machine.Revoked
		note := cmp.Or(now.Machine.Revoked.Note, new(control.Note))
		if note.Reason != cmp.Or(motive.Reason, note.Reason) || note.Actor != cmp.Or(motive.Actor, note.Actor) {
			others++
		}
	}
	if others > 0 {
		r.service.note("An earlier request revoked %s, so the log does not give this reason or actor as the cause.", terminal.Count(others, "machine"))
	}
}
