package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
	"meshlock/internal/operator/localnet"
)

type proposalJSON struct {
	ID       string
	Approved []string `json:"approved_by"`
	Receipt  receiptJSON
}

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
	_ = c.revoke(ctx, pick(r, guests).Name) // recorded
}

type revocationJSON struct {
	AlreadyGone []machineJSON `json:"already_gone"`
	Depots      []string      // that `depot close` has closed
	Receipt     receiptJSON
}

// revoke asks the signer, after a failure, whether it has at least denied the machine.
func (c *client) revoke(ctx context.Context, name string, flags ...string) error {
	return c.revokeBy(ctx, name, append([]string{"revoke", name}, flags...)...)
}

// revokeBy runs a command that revokes one machine.
func (c *client) revokeBy(ctx context.Context, name string, args ...string) error {
	c.revoked.Store(&name)
	err := command(ctx, c, record.Revoke, name, func(result revocationJSON) record.Event {
		e := result.Receipt.event()
		for _, k := range result.AlreadyGone {
			e.State, e.Reason = k.State, k.Reason
		}
		if len(result.Depots) > 0 {
			e.Depot = result.Depots[0]
		}
		return e
	}, args...)
	if err != nil {
		_ = command(ctx, c, record.ShowOwn, name, machineJSON.shown, "show", name, "--local") // recorded
	}
	return err
}

func (k machineJSON) shown() record.Event {
	return record.Event{State: k.State, Reason: k.Reason, Generation: k.Generation, NodeKey: k.NodeKey}
}

// inquire keeps asking a server about the residents, and about the machines that signers have just revoked.
func (c *client) inquire(ctx context.Context, r *rand.Rand, residents []string, signers []*client) {
	for ; ctx.Err() == nil; pause(ctx, upTo(r, time.Second)) {
		name := pick(r, residents)
		if revoked := pick(r, signers).revoked.Load(); revoked != nil && r.IntN(2) == 0 {
			name = *revoked
		}
		_ = command(ctx, c, record.Show, name, machineJSON.shown, "show", name) // recorded
	}
}

func (c *client) propose(ctx context.Context, args ...string) {
	_ = command(ctx, c, record.Propose, "", noResult, args...) // recorded
}

func (c *client) approveAll(ctx context.Context) {
	proposals, _ := localnet.Ask[[]proposalJSON](ctx, c.Node, "proposal", "list", "--timeout", answerWithin) // none while it is down
	for _, p := range proposals {
		if !slices.Contains(p.Approved, c.Name) {
			_ = command(ctx, c, record.Approve, p.ID, func(done []proposalJSON) record.Event { return done[0].Receipt.event() }, "approve", p.ID) // recorded
		}
	}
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
