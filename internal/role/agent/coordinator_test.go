package agent_test

import (
	"errors"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/attest"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A coordinator stands in for the replicas and signers. It seals at once what it
// is sent, and can be made to misbehave.
type coordinator struct {
	net  *trusttest.Network
	feed *feed.Feed // nil while it is down

	// served is the head that it serves, which stays behind while it withholds.
	served      *trust.State
	withholding bool
	// noDirectory leaves re-vouches out of its jumps, as a lying replica does.
	noDirectory bool
	// deaf is a machine whose requests it answers, but to which it serves no feed.
	deaf trust.PublicKey
	// holding keeps submissions unsealed and unanswered, in held.
	holding bool
	held    []trust.Update
	// minority seals and serves but gives no receipts, as a leader without followers does.
	minority bool
	// falseRefusals is how many joins or look-ups it is yet to refuse without cause.
	falseRefusals int
	// ended, if set, makes the word that goes before each refusal of a join.
	ended func(*trust.JoinRequest) *wire.Ended
	// tamper, if set, replaces each credential that it hands out.
	tamper func(*trust.Credential) *trust.Credential
	sealed map[trust.Hash]uint64
}

func (c *coordinator) boot(env node.Env) error {
	c.feed = feed.New(env, new(trust.Verifier), c, feed.Config{})
	env.Accept(c)
	c.publish()
	return nil
}

func (c *coordinator) State() *trust.State     { return c.served }
func (c *coordinator) Denials() []trust.Denial { return nil }

func (c *coordinator) Directory() *trust.Directory {
	if c.noDirectory {
		return nil
	}
	return c.net.Directory
}

func (c *coordinator) Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error) {
	return feedtest.Batch(c.net.Blocks[after:c.served.Height()], maxBytes), nil
}

func (c *coordinator) Append(next *trust.State, _ []trust.Applied) error {
	c.served = next
	return nil
}

func (c *coordinator) KeepDenials(trust.Denial, []trust.Hash) error { return nil }

// publish serves all that has been sealed.
func (c *coordinator) publish() {
	if c.feed != nil && !c.withholding {
		must(c.feed.Offer(c.net.Blocks[c.served.Height():]))
	}
}

func (c *coordinator) seal(update trust.Update) error {
	if _, err := c.net.Propose(update); err != nil {
		return err
	}
	c.sealed[update.Hash()] = c.net.Commit(update).Header.Height
	c.publish()
	return nil
}

func (c *coordinator) Opened(node.Link)               {}
func (c *coordinator) Closed(link node.Link, _ error) { c.feed.Detach(link) }

func (c *coordinator) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.GetGenesis:
		node.Send(link, &wire.Genesis{Tag: m.Tag, Checkpoint: c.net.Genesis})
	case *wire.Lookup:
		found := c.net.Directory.Slot(m.Slot)
		if m.Name != "" {
			found = c.net.Directory.ByName(m.Name)
		}
		if c.falseRefusals > 0 {
			c.falseRefusals, found = c.falseRefusals-1, nil
		}
		node.Send(link, &wire.Found{Tag: m.Tag, Credential: c.handOut(found)})
	case *wire.PostBulletin:
		node.Send(link, &wire.BulletinKept{Tag: m.Tag})
	case *wire.AskReinstated:
		node.Send(link, &wire.Reinstated{Found: wire.Found{Tag: m.Tag, Credential: c.handOut(c.net.Directory.ByIdentity(link.Peer()))}})
	case *wire.AskSigners:
		for _, id := range c.served.Authority().ActiveIDs() {
			node.Send(link, attest.Sign(c.net.Signers[id].Sealing, m.Question, c.served, c.feed.Blocklist().Open()))
		}
	case *wire.Submit:
		c.submit(link, m)
	case *wire.Join:
		reply := &wire.JoinReply{Tag: m.Tag}
		if c.falseRefusals > 0 {
			c.falseRefusals, reply.Refusal = c.falseRefusals-1, trust.ErrTokenExpired
		} else if m.Request.Grant.Issuer == trust.MaxSigners || !errors.As(c.admit(&m.Request), &reply.Refusal) {
			reply.Credential = c.handOut(c.net.Directory.ByIdentity(m.Request.Application.Identity))
		}
		if c.ended != nil && reply.Refusal != 0 {
			node.Send(link, c.ended(&m.Request))
		}
		node.Send(link, reply)
	default:
		if link.Peer() != c.deaf {
			c.feed.Handle(link, message)
		}
	}
}

func (c *coordinator) handOut(credential *trust.Credential) *trust.Credential {
	if c.tamper != nil && credential != nil {
		return c.tamper(new(*credential))
	}
	return credential
}

func (c *coordinator) submit(link node.Link, m *wire.Submit) {
	hash := m.Update.Hash()
	if c.holding {
		if !slices.ContainsFunc(c.held, func(u trust.Update) bool { return u.Hash() == hash }) {
			c.held = append(c.held, m.Update)
		}
		return
	}
	if c.sealed[hash] == 0 {
		if err := c.seal(m.Update); err != nil {
			refusal := &wire.Refusal{Tag: m.Tag, Detail: err.Error()}
			errors.As(err, &refusal.Reason)
			node.Send(link, refusal)
			return
		}
	}
	if c.minority {
		return
	}
	node.Send(link, &wire.Proof{Blocks: c.net.Blocks[c.sealed[hash]-1:][:1]})
	node.Send(link, &wire.Receipt{Tag: m.Tag})
}

func (c *coordinator) admit(request *trust.JoinRequest) error {
	if err := c.net.State.CheckJoin(c.net.Verifier, request); err != nil || c.net.Directory.ByIdentity(request.Application.Identity) != nil {
		return err
	}
	grant := &request.Grant
	admission := trust.Admission{Application: request.Application, Token: grant.Key, TokenUses: grant.Uses}
	admission.Vouch = c.net.Signers[grant.Issuer].Signing.Sign(admission.VouchStatement(c.net.ID))
	if err := c.net.Directory.CheckAdmission(&admission); err != nil {
		return err
	}
	update := trust.Update{Kind: trust.KindAdmit, Admissions: []trust.Admission{admission}}
	if !c.net.State.Authority().HasRecords() || c.net.Directory.Registry.Find(grant.Key) != nil {
		return c.seal(c.net.Sign(grant.Issuer, update))
	}
	// The token's record shares the block of its first use, so that each join takes one block.
	record := c.net.Record(grant.Issuer, trusttest.Batch(grant.Key, grant.Uses))
	update.Hashed = c.net.State.Authority().HasTickets()
	update.Sign(c.net.ID, grant.Issuer, record.Position(), c.net.Signers[grant.Issuer].Signing)
	if _, err := c.net.Propose(record, update); err != nil {
		return err
	}
	c.sealed[update.Hash()] = c.net.Commit(record, update).Header.Height
	c.publish()
	return nil
}
