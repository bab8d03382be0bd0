package client

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A Receipt is verified proof that an update is in the log.
type Receipt struct {
	Update trust.Hash
	// Head names the block that holds the update.
	Head     trust.Head
	Outcomes []trust.Outcome
	// Blocks is that block and, if it has no seal of its own, those up to the
	// next that has. Its owner offers them to its feed.
	Blocks []trust.SealedBlock
}

// A RefusedError is the replicas' word that an update cannot be sealed. It
// wraps a trust.Refusal. Nothing proves it, so a caller must still allow for
// the update turning up in the log.
type RefusedError struct {
	Reason trust.Refusal
	// Detail is the replicas' own text, which is not to be trusted on a terminal.
	Detail string
}

func (e *RefusedError) Error() string { return "the coordinator refuses the update: " + e.Detail }
func (e *RefusedError) Unwrap() error { return e.Reason }

// Submit sends an update until done can be given a receipt or a *RefusedError.
// One replica's refusal counts only once the others have had their turn.
func (c *Client) Submit(update *trust.Update, done func(Receipt, error)) *Call {
	return c.SubmitUnlessProved(update, func() bool { return false }, done)
}

// SubmitUnlessProved is Submit for an owner that may prove the update's effect in another way, and be unable to verify
// its block: a machine that has left reads the log no more. A receipt then counts unverified, and done gets an empty one.
// Nothing is lost by that, since no block proves that a majority has stored it.
func (c *Client) SubmitUnlessProved(update *trust.Update, proved func() bool, done func(Receipt, error)) *Call {
	hash := update.Hash()
	call := c.newSubmission(update)
	var refusal error
	var refusers []*replica
	var refusedAt time.Duration
	refuse := func() bool {
		call.Cancel()
		done(Receipt{}, refusal)
		return true
	}
	call.accept = func(r *replica, reply wire.Reply) bool {
		switch m := reply.(type) {
		case *wire.Receipt:
			receipt, verified := c.receipt(r.proof, hash)
			if !verified && !proved() {
				return false
			} else if !verified {
				receipt = Receipt{}
			}
			call.Cancel()
			done(receipt, nil)
			return true
		case *wire.Saved:
			c.awaitBlock(call, update, r, m)
		case *wire.Refusal:
			if refusal == nil {
				refusedAt = c.env.Uptime()
			}
			if refusal = (&RefusedError{m.Reason, m.Detail}); !slices.Contains(refusers, r) {
				refusers = append(refusers, r)
			}
			return len(refusers) > len(c.replicas)/2 && refuse()
		}
		return false
	}
	// A round can end at once while standing links are still being made.
	call.lapped = func() bool { return refusal != nil && c.env.Uptime()-refusedAt >= 2*leastPatience && refuse() }
	call.next()
	return call
}

// smallRequest is about a packet. An admission that small costs a signer nothing to send on each of its links.
const smallRequest = 1400

func (c *Client) newSubmission(update *trust.Update) *Call {
	call := c.newCall(func(tag uint64) wire.Message { return &wire.Submit{Tag: tag, Update: *update} })
	call.urgent = update.Revokes() || update.Kind == trust.KindChange || c.cfg.Standing && update.Kind == trust.KindAdmit && len(call.frame) <= smallRequest
	if update.Kind == trust.KindRotate && c.cfg.Handler != nil {
		call.retag(call.tag|wire.Brief, update)
	}
	return call
}

func (call *Call) retag(tag uint64, update *trust.Update) {
	delete(call.client.calls, call.tag)
	call.client.calls[tag] = call
	call.tag, call.frame = tag, wire.Encode(&wire.Submit{Tag: tag, Update: *update})
}

// awaitBlock follows word that a rotation is in a large block. After an outage that holds many of one depot's, and each machine
// would fetch it from each replica. The owner ends the call once its head shows the new key. If it has
// that block and still asks, the rotation has failed, and only the proof says why.
func (c *Client) awaitBlock(call *Call, update *trust.Update, from *replica, saved *wire.Saved) {
	if call.tag&wire.Brief == 0 {
		return
	} else if c.cfg.State().Height() >= saved.Height {
		call.retag(call.tag&^wire.Brief, update)
	} else {
		c.cfg.Handler.Received(from.link, saved)
	}
}

// A proof is checked once, however many receipts refer to it.
type proof struct {
	blocks   []trust.SealedBlock
	outcomes map[trust.Hash][]trust.Outcome // by update; nil until verified
}

func (c *Client) receipt(p *proof, update trust.Hash) (Receipt, bool) {
	if p == nil || p.outcomes == nil && p.verify(c.cfg.Verifier, c.trail()) != nil {
		return Receipt{}, false
	}
	outcomes, found := p.outcomes[update]
	return Receipt{update, p.blocks[0].Head(), outcomes, p.blocks}, found
}

func (c *Client) trail() *trust.Trail {
	if c.cfg.Newest != nil {
		return &c.cfg.Newest().Trail
	}
	return &c.cfg.State().Trail
}

// verify fails for a block of an epoch that head has not reached. The call then
// goes on, and succeeds once its owner has caught up.
func (p *proof) verify(v *trust.Verifier, head *trust.Trail) error {
	if len(p.blocks) == 0 {
		return errors.New("empty proof")
	}
	for i := 1; i < len(p.blocks); i++ {
		if p.blocks[i].Header.Parent != p.blocks[i-1].Header.Hash() {
			return trust.ErrBrokenChain
		}
	}
	last := &p.blocks[len(p.blocks)-1]
	if err := head.CheckSeal(v, &trust.SealedHeader{Header: last.Header, Seal: last.Seal}); err != nil {
		return err
	}
	entries, err := p.blocks[0].Entries()
	if err != nil {
		return err
	}
	p.outcomes = make(map[trust.Hash][]trust.Outcome, len(entries))
	for i := range entries {
		p.outcomes[entries[i].Update.Hash()] = entries[i].Outcomes
	}
	return nil
}

// Lookup asks for the credential of a name or, without one, of a slot, until
// accept takes an answer. It is given nil when a replica knows no such machine.
func (c *Client) Lookup(slot uint32, name string, accept func(*trust.Credential) (done bool)) *Call {
	return c.Ask(
		func(tag uint64) wire.Message { return &wire.Lookup{Tag: tag, Slot: slot, Name: name} },
		func(reply wire.Message) bool {
			found, ok := reply.(*wire.Found)
			return ok && accept(found.Credential)
		})
}

// Genesis asks for a network's genesis, until a replica gives the right one. Meanwhile it calls
// linked whenever a link has opened without any sign of a crowd, so that the caller's next request need not wait for the answer.
func (c *Client) Genesis(network trust.Hash, linked func(), done func(trust.Checkpoint)) *Call {
	call := c.AskPaced(
		func(tag uint64) wire.Message { return &wire.GetGenesis{Tag: tag} },
		func(reply wire.Message) bool {
			genesis, ok := reply.(*wire.Genesis)
			if !ok {
				return false
			}
			state, err := trust.Begin(network, genesis.Checkpoint, nil)
			if err == nil {
				done(state.Checkpoint)
			}
			return err == nil
		})
	call.quickLink = linked
	return call
}
