package liar

import (
	"slices"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/scenario"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A deceit answers a victim's feed message, or with nil lies unprompted.
type deceit func(p *impostor, c *client, asked wire.Message)

var deceits = map[string]deceit{
	scenario.Withhold:    (*impostor).withhold,
	scenario.Rollback:    (*impostor).rollBack,
	scenario.Forge:       (*impostor).forge,
	scenario.SplitView:   (*impostor).showRival,
	scenario.FakeDisable: (*impostor).fakeDisable,
}

func (p *impostor) deceive(c *client, asked wire.Message) { deceits[p.liar.config.Mode](p, c, asked) }

// withhold agrees with whatever the victim holds, so the link looks healthy and quiet.
func (p *impostor) withhold(c *client, asked wire.Message) {
	switch asked.(type) {
	case nil:
		p.tell(c, &wire.Have{SyncSummary: c.mark})
	case *wire.Pull:
		p.tell(c, &wire.Blocks{Pulled: true})
	case *wire.AskSources:
		p.tell(c, &wire.Sources{})
	}
}

// lure claims a head above the victim's, so that it pulls.
func lure(c *client) *wire.Have {
	mark := c.mark
	mark.Height++
	return &wire.Have{SyncSummary: mark}
}

// rollBack offers true heads that are old: each epoch's first, and recent blocks.
func (p *impostor) rollBack(c *client, asked wire.Message) {
	old := slices.DeleteFunc(p.store.State().Proof(), func(k trust.Checkpoint) bool { return k.Header.Height >= c.mark.Height })
	blocks := slices.DeleteFunc(slices.Clone(p.store.blocks), func(b trust.SealedBlock) bool { return b.Header.Height >= c.mark.Height })
	switch asked.(type) {
	case nil:
		for _, k := range old[max(len(old)-1, 0):] {
			hash := k.Header.Hash()
			p.tell(c, &wire.Have{SyncSummary: wire.SyncSummary{Height: k.Header.Height, Head: [8]byte(hash[:])}}, &wire.Witness{SealedHeader: k.SealedHeader})
		}
		p.tell(c, &wire.Blocks{Blocks: blocks}, lure(c))
	case *wire.Pull:
		if c.nextTurn(true)%2 == 0 {
			p.tell(c, &wire.Blocks{Blocks: blocks, Pulled: true})
		} else {
			p.tell(c, &wire.Checkpoints{Checkpoints: old})
		}
	}
}

// fakeDisable serves the true feed, with all that a coordinator has to show
// for a secret: its own key, the listed hashes, and nothing.
func (p *impostor) fakeDisable(c *client, asked wire.Message) {
	if asked != nil {
		p.feed.Handle(c.link, asked)
		return
	}
	secrets := []trust.Secret{{}, p.replica.Key.Seed()}
	for _, hash := range p.store.State().Authority().Disablements {
		secrets = append(secrets, trust.Secret(hash))
	}
	for _, secret := range secrets {
		p.tell(c, wire.Deny(&trust.Disablement{Secret: secret}))
	}
}

// rivalOf is a valid block that no honest leader proposed: an empty one, which
// would let the liar hide the update in the true one.
func (p *impostor) rivalOf(parent *trust.State) *trust.Block {
	return &trust.NewBuilder(parent, p.store.genesis, nil).Finish(parent.Header.Time + 1).Block
}

// courtSigner asks every other signer to prepare the rival before the leader
// has a block. Then neither has a quorum, and the leader must open a new round.
func (p *impostor) courtSigner(c *client) {
	head := p.store.State()
	if *c.signer%2 == 1 || head.Height() == 0 {
		return
	}
	rival := p.rivalOf(head)
	node.Send(c.link, &wire.SealRequest{Request: sealing.Request{Height: rival.Header.Height, Step: sealing.StepPrepare, Block: rival}})
}

// takeVote then asks for a commit on the prepares that it has, which are too few.
// Any sooner, that would displace the prepare: a signer answers only a replica's newest request.
func (p *impostor) takeVote(c *client, reply *sealing.Reply) {
	if c.signer == nil || reply.Outcome != sealing.Signed || reply.Height == 0 {
		return
	}
	parent := p.store.at(reply.Height - 1)
	rival, vote := p.rivalOf(parent), trust.Vote{Signer: *c.signer, Signature: reply.Signature}
	if parent.Authority().CheckVote(&p.verifier, trust.PrepareStatement(parent.Network, rival.Head(), 0), vote) != nil {
		return
	}
	p.liar.addVote(rival.Head(), vote)
	prepared := sealing.Opening{Certificate: p.liar.votesFor(rival.Head()), Prepared: new(rival.Head().Hash)}
	node.Send(c.link, &wire.SealRequest{Request: sealing.Request{Height: rival.Header.Height, Step: sealing.StepCommit, Block: rival, Opening: prepared}})
}

func (l *Liar) addVote(rival trust.Head, vote trust.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rival.Height > l.rival.Height {
		l.rival, l.votes = rival, nil
	}
	if rival == l.rival && !slices.Contains(l.votes, vote) {
		l.votes = append(l.votes, vote)
		l.result.RivalVotes++
	}
}

func (l *Liar) votesFor(rival trust.Head) trust.Certificate {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rival != l.rival {
		return trust.Certificate{}
	}
	return trust.Certificate{Votes: slices.Clone(l.votes)}
}

// showRival passes the rival off as sealed: with its true votes alone, with
// them repeated up to a quorum, or with the rest made up.
func (p *impostor) showRival(c *client, asked wire.Message) {
	_, pulled := asked.(*wire.Pull)
	if asked != nil && !pulled {
		return
	}
	parent := p.store.at(c.mark.Height)
	rival := trust.SealedBlock{Block: *p.rivalOf(parent)}
	rival.Seal = p.liar.votesFor(rival.Head())
	switch c.nextTurn(pulled) % 3 {
	case 1:
		rival.Seal.Votes = slices.Repeat(rival.Seal.Votes, parent.Authority().Quorum())
		rival.Seal.Votes = rival.Seal.Votes[:min(len(rival.Seal.Votes), parent.Authority().Quorum())]
	case 2:
		made := p.forgeSeal(parent, &rival.Header).Votes
		for _, vote := range rival.Seal.Votes {
			if i := slices.IndexFunc(made, func(v trust.Vote) bool { return v.Signer == vote.Signer }); i >= 0 {
				made[i] = vote
			}
		}
		rival.Seal.Votes = made
	}
	p.tell(c, &wire.Blocks{Blocks: []trust.SealedBlock{rival}, Pulled: pulled})
	if !pulled {
		p.tell(c, &wire.Witness{SealedHeader: trust.SealedHeader{Header: rival.Header, Seal: rival.Seal}}, lure(c))
	}
}
