package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meshlock/e2e/promises/check"
	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

type proposalJSON struct {
	ID       string
	Text     string   `json:"proposal"`
	Approved []string `json:"approved_by"`
	Receipt  receiptJSON
}

func (p proposalJSON) event() record.Event { return record.Event{Proposal: p.ID} }

// operate is a signer's operator, who races the others to revoke guests,
// changes the policy now and then, and approves whatever is proposed.
// Each operator has a different number, from 0 to 7.
func (c *client) operate(ctx context.Context, r *rand.Rand, number int) {
	for ; ctx.Err() == nil; pause(ctx, upTo(r, 3*time.Second)) {
		c.revokeGuest(ctx, r)
		c.approveAll(ctx)
		if r.IntN(16) == 0 {
			c.propose(ctx, "policy", "set", []string{"--reserve", "--unreserve"}[r.IntN(2)], fmt.Sprintf("100.127.%d.0/24", number))
		}
	}
}

func (c *client) revokeGuest(ctx context.Context, r *rand.Rand) {
	guests, _ := askOwnHead[[]machineJSON](ctx, c, "list", "--name", guestPrefix+"*", "--timeout", answerWithin) // none while it is down
	guests = slices.DeleteFunc(guests, func(k machineJSON) bool { return k.Generation == 0 })
	if len(guests) == 0 {
		return
	}
	c.revoking.RLock()
	defer c.revoking.RUnlock()
	_ = c.revoke(ctx, pick(r, guests).Name, c.newReason()...) // recorded
}

// newReason returns flags with a reason that no other command has.
func (c *client) newReason() []string {
	return []string{"--reason", fmt.Sprint(c.Name, " at ", record.Now())}
}

type revocationJSON struct {
	AlreadyGone []machineJSON `json:"already_gone"`
	Depots      []string      // that `depot close` has closed
	Receipt     receiptJSON
	Proposals   []proposalJSON
}

func (result revocationJSON) event() record.Event {
	e := result.Receipt.event()
	for _, k := range result.AlreadyGone {
		e.State, e.Reason = k.State, k.Reason
	}
	for _, p := range result.Proposals {
		e.Proposal = p.ID
	}
	if len(result.Depots) > 0 {
		e.Depot = result.Depots[0]
	}
	return e
}

// revoke asks the signer, after a failure, whether it has at least denied the machine.
func (c *client) revoke(ctx context.Context, name string, flags ...string) error {
	return c.revokeBy(ctx, name, append([]string{"revoke", name}, flags...)...)
}

// revokeBy runs a command that revokes one machine.
func (c *client) revokeBy(ctx context.Context, name string, args ...string) error {
	c.revoked.Store(&name)
	err := command(ctx, c, record.Revoke, name, revocationJSON.event, args...)
	if err != nil {
		_ = command(ctx, c, record.ShowOwn, name, machineJSON.shown, "show", name, "--local") // recorded
	}
	return err
}

func (k machineJSON) shown() record.Event {
	return record.Event{
		State: k.State, Reason: k.Reason, Generation: k.Generation, NodeKey: k.NodeKey, Admitted: k.Admitted, Why: k.Revoked.Note.Reason,
		Labels: record.Labels{Name: k.Name, Tags: k.Tags},
	}
}

// propose returns the proposal, if the answer has it.
func (c *client) propose(ctx context.Context, args ...string) (made proposalJSON) {
	var subject string
	if args[0] == "signer" && args[1] != "refill" {
		subject = args[2]
	}
	_ = command(ctx, c, record.Propose, subject, func(p proposalJSON) record.Event {
		made = p
		return p.event()
	}, args...) // recorded
	return made
}

func (c *client) approveAll(ctx context.Context) {
	proposals, _ := localnet.Ask[[]proposalJSON](ctx, c.Node, "proposal", "list", "--timeout", answerWithin) // none while it is down
	for _, p := range proposals {
		if !slices.Contains(p.Approved, c.Name) {
			c.approve(ctx, p.ID, p.ID)
		}
	}
}

// approve takes the proposal by its ID or from a file.
func (c *client) approve(ctx context.Context, id, given string) {
	_ = command(ctx, c, record.Approve, id, func(done []proposalJSON) (e record.Event) {
		for _, p := range done {
			e = p.Receipt.event()
		}
		return e
	}, "approve", given) // recorded
}

// discardApproval takes back an approval that is also in a file, which another signer then approves.
func (w *world) discardApproval(ctx context.Context, r *rand.Rand) error {
	order := r.Perm(len(w.signers))
	proposer, approver := w.signers[order[0]], w.signers[order[1]]
	retracted := false
	var p proposalJSON
	err := persist(ctx, "a discard", func() bool {
		if p = proposer.propose(ctx, "policy", "set", "--reserve", fmt.Sprintf("100.126.%d.0/24", r.IntN(256))); p.ID == "" {
			return false
		}
		return command(ctx, proposer, record.Discard, p.ID, func(d struct {
			Retracted bool `json:"approval_retracted"`
			TooLate   bool `json:"too_late"`
		}) (e record.Event) {
			if retracted = d.Retracted && !d.TooLate; retracted {
				e.State = record.Retracted
			}
			return e
		}, "proposal", "discard", p.ID) == nil && retracted
	})
	if err != nil {
		return err
	}
	path := filepath.Join(w.Dir, p.ID+".proposal")
	if err := os.WriteFile(path, []byte(p.Text), 0o600); err != nil {
		return err
	}
	approver.approve(ctx, p.ID, path)
	return nil
}

// persist repeats an attempt for as long as the faults that are under way may take, and P2's limit after that.
func persist(ctx context.Context, what string, attempt func() bool) error {
	if !await(ctx, 2*check.Reach, func() bool {
		done := attempt()
		if !done {
			pause(ctx, statusEvery)
		}
		return done
	}) {
		return fmt.Errorf("%s had not worked by %s", what, record.Now())
	}
	return nil
}

// insist proposes a change again and again, as rival changes void it, until the signer's head shows it.
func (c *client) insist(ctx context.Context, done func(*status) bool, args func(try int) []string) {
	for try := 0; ctx.Err() == nil; try++ {
		c.propose(ctx, args(try)...)
		if c.await(ctx, 4*time.Second, done) {
			return
		}
	}
}
