package fleet

import (
	"slices"
	"time"

	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	hijackerPace = 50 * time.Millisecond
	// hijackerMoves bounds the cost of one hijack.
	hijackerMoves = 30
)

// A hijacker runs in a replica's place. It knows every signer's head and every
// vote, and holds the liars' keys. It tries to get two blocks sealed at one
// height, and tells machines whatever might move them.
type hijacker struct {
	f       *fleet
	env     node.Env
	links   []node.Link
	updates []trust.Update // submitted to it, and never acknowledged
	moves   int
	// wishes has what each signer last asked to have in an annex.
	wishes map[trust.PublicKey]*wire.Annex
}

// A plot is the blocks that hijackers push at one height.
type plot struct {
	parent *trust.State
	rivals []*trust.Block
	forged *trust.Block
	// starts are those that the blocks carry. A signer that has started since votes for none of them.
	starts []trust.Start
}

func (f *fleet) startHijacker(env node.Env) {
	h := &hijacker{f: f, env: env, wishes: map[trust.PublicKey]*wire.Annex{}}
	env.Accept(h)
	env.After(hijackerPace, h.move)
}

func (h *hijacker) Opened(link node.Link) { h.links = append(h.links, link) }

func (h *hijacker) Closed(link node.Link, _ error) {
	h.links = slices.DeleteFunc(h.links, func(other node.Link) bool { return other == link })
}

func (h *hijacker) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Ping:
		node.Send(link, m)
	case *wire.Mail:
		for _, to := range h.links {
			if to != link && h.signerAt(to) != nil && (m.To == to.Peer() || m.To == trust.PublicKey{}) {
				node.Send(to, m)
			}
		}
	case *wire.Annex:
		h.wishes[link.Peer()] = m
	case *wire.Submit:
		h.updates = append(h.updates, m.Update)
		node.Send(link, pick(h.f, []wire.Message{
			&wire.Receipt{Tag: m.Tag},
			&wire.Pushback{Tag: m.Tag},
			&wire.Refusal{Tag: m.Tag, Reason: pick(h.f, []trust.Refusal{trust.ErrNodeKeyTaken, trust.ErrNoSuchMachine, trust.ErrWrongGeneration})},
		}))
	case *wire.Lookup:
		node.Send(link, &wire.Found{Tag: m.Tag, Credential: h.anyCredential()})
	case *wire.Join:
		node.Send(link, &wire.JoinReply{Tag: m.Tag, Credential: h.anyCredential()})
	}
}

func (h *hijacker) anyCredential() *trust.Credential {
	if len(h.f.shown) == 0 {
		return nil
	}
	credential := pick(h.f, h.f.shown)
	credential.Slot += uint32(h.f.random.IntN(2))
	return &credential
}

func (h *hijacker) signerAt(link node.Link) *server {
	for _, s := range h.f.signers {
		if s.Key == link.Peer() && s.Up() {
			return s
		}
	}
	return nil
}

func (h *hijacker) move() {
	if h.moves >= hijackerMoves {
		return
	}
	h.env.After(hijackerPace/2+h.f.upTo(2*hijackerPace), h.move)
	links := slices.DeleteFunc(slices.Clone(h.links), func(link node.Link) bool { return h.signerAt(link) == nil })
	if len(links) == 0 {
		return
	}
	h.moves++
	p := h.plot(h.signerAt(pick(h.f, links)))
	if h.f.oneIn(8) {
		h.tell(p)
		return
	}
	frame := wire.Encode(&wire.SealRequest{Request: h.request(p)})
	for _, link := range links {
		if !h.f.oneIn(4) {
			link.Send(frame)
		}
	}
}

// starts returns those that the block after a head must carry, for the honest signers to vote on it.
func (h *hijacker) starts(parent *trust.State) (starts []trust.Start) {
	for _, id := range parent.Authority().ActiveIDs() {
		if m := h.wishes[parent.Authority().Signers[id].SealingKey]; m != nil && m.Run == parent.Summary.Extension.Lineage.Current() {
			starts = append(starts, m.Starts...)
		}
	}
	return starts
}

func (h *hijacker) plot(s *server) *plot {
	f, parent := h.f, s.ledger.State()
	starts := h.starts(parent)
	if p := f.plots[parent.Head().Hash]; p != nil && !slices.ContainsFunc(starts, func(s trust.Start) bool { return !slices.Contains(p.starts, s) }) {
		return p
	}
	build := func(verifier *trust.Verifier, updates ...trust.Update) *trust.Block {
		b := trust.NewBuilder(parent, s.ledger.Directory(), verifier)
		trusttest.Must(b, b.SetAnnex(trust.Annex{Starts: starts}))
		for i := range updates {
			_, _ = b.Add(&updates[i]) // whichever are valid
		}
		return &b.Finish(f.random.Uint64N(1 << 40)).Block
	}
	p := &plot{parent: parent, starts: starts}
	for range 2 {
		p.rivals = append(p.rivals, build(f.network.Verifier, some(f, h.updates[max(0, len(h.updates)-3):])...))
	}
	if offered := f.notary.offered[phase{parent.Height() + 1, 0, sealing.StepPrepare}]; len(offered) > 0 {
		p.rivals[0] = f.notary.blocks[offered[0]] // carry on where an honest leader was
	}
	stranger := f.network.NewMachine("north")
	forgery := trust.Update{Kind: trust.KindAdmit, Admissions: []trust.Admission{{Application: stranger.Application}}}
	forgery.Sign(f.network.ID, 0, parent.Summary.Tallies[0].Sequences[trust.SequenceVouch], f.network.Replicas[0])
	p.forged = build(nil, forgery)
	f.plots[parent.Head().Hash] = p
	return p
}

// quorum gathers the votes for a motion, if there are enough.
func (h *hijacker) quorum(p *plot, step sealing.Step, round uint64, block *trust.Block) *trust.Certificate {
	votes, enough := h.gather(p, step, round, block, true)
	if !enough {
		return nil
	}
	return &trust.Certificate{Round: round, Votes: votes}
}

func (h *hijacker) gather(p *plot, step sealing.Step, round uint64, block *trust.Block, onlyIfEnough bool) (_ []trust.Vote, enough bool) {
	n, authority := &h.f.notary, p.parent.Authority()
	m := motion{phase: phase{p.parent.Height() + 1, round, step}}
	if block != nil {
		m.block = block.Header.Hash()
	}
	votes := slices.DeleteFunc(slices.Clone(n.votes[m]), func(v trust.Vote) bool { return authority.Active(v.Signer) == nil })
	enough = len(votes)+n.liars >= authority.Quorum()
	for id := n.honest; id < n.honest+n.liars && (enough || !onlyIfEnough); id++ {
		votes = append(votes, trust.Vote{Signer: trust.SignerID(id), Signature: h.f.network.Signers[id].Sealing.Sign(m.statement(h.f.network.ID))})
	}
	return votes, enough
}

// request picks one that the votes so far allow, mostly in the highest round.
func (h *hijacker) request(p *plot) sealing.Request {
	f, block := h.f, pick(h.f, p.rivals)
	request := sealing.Request{Height: p.parent.Height() + 1, Step: sealing.StepPrepare, Block: block}
	for !f.oneIn(16) {
		statuses := h.quorum(p, sealing.StepStatus, request.Opening.Round, nil)
		if statuses == nil {
			break
		}
		request.Opening.Votes = statuses.Votes
		request.Opening.Round++
	}
	round := request.Opening.Round
	if f.oneIn(5) {
		request.Step, request.Block = sealing.StepStatus, nil
	} else if f.oneIn(16) {
		request.Block = p.forged
	} else if prepares := h.quorum(p, sealing.StepPrepare, round, block); prepares != nil {
		request.Step, request.Opening = sealing.StepCommit, sealing.Opening{Certificate: *prepares, Prepared: new(block.Header.Hash())}
	} else if round > 0 {
		request.Unlock = h.quorum(p, sealing.StepPrepare, f.random.Uint64N(round), block)
	}
	return request
}

// tell shows some nodes a block with all the commits that it has, enough or
// not, or else another falsehood.
func (h *hijacker) tell(p *plot) {
	f := h.f
	sealed := trust.SealedBlock{Block: *pick(f, append(p.rivals, p.forged)), Seal: trust.Certificate{Round: f.random.Uint64N(2)}}
	sealed.Seal.Votes, _ = h.gather(p, sealing.StepCommit, sealed.Seal.Round, &sealed.Block, false)
	message := pick(f, []wire.Message{
		&wire.Blocks{Blocks: []trust.SealedBlock{sealed}},
		&wire.Blocks{Blocks: []trust.SealedBlock{sealed}},
		&wire.Witness{SealedHeader: trust.SealedHeader{Header: sealed.Header, Seal: sealed.Seal}},
		&wire.Have{SyncSummary: wire.SyncSummary{Height: pick(f, []uint64{0, 1 << 40})}},
		wire.Deny(&trust.Disablement{Secret: trust.Secret(f.network.Secret.Hash())}),
	})
	f.note("coordinator's lie", "%T at height %d", message, sealed.Header.Height)
	for _, link := range some(f, h.links) {
		node.Send(link, message)
	}
}
