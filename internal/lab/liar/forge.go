package liar

import (
	"net/netip"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// forge invents whatever the feed can carry. Each forgery is well formed and
// consistent, so only a signature or a hash gives it away.
func (p *impostor) forge(c *client, asked wire.Message) {
	parent := p.store.at(c.mark.Height)
	switch m := asked.(type) {
	case nil:
		block, _ := p.forgeBlock(parent, c.nextTurn(false))
		p.tell(c, &wire.Blocks{Blocks: []trust.SealedBlock{block}}, lure(c))
		p.forgeAsides(c, parent)
	case *wire.Pull:
		const whole, all = 6, 8 // forgeries in each round
		switch n := c.number + c.nextTurn(true) - 1; n % all {
		case whole:
			p.offerTrueBlocks(c, m.After)
		case whole + 1:
			p.offerForgedBlock(c, parent, n/all+1)
		default:
			p.forgeWhole(c, parent, m.After, n%all+1)
		}
	case *wire.PullManifest:
		p.offerPages(c)
	case *wire.Get:
		p.forgePiece(c, m)
	case *wire.PullPages:
		p.tell(c, p.forgePages(m.First))
	case *wire.AskSources:
		p.tell(c, &wire.Sources{Addresses: []netip.AddrPort{p.address}})
	}
}

// forgeWhole answers a pull without chunks.
func (p *impostor) forgeWhole(c *client, parent *trust.State, after uint64, turn int) {
	block, next := p.forgeBlock(parent, turn)
	switch head := p.store.State(); {
	case head.Height() > after && turn%3 == 1: // a true head, for which the pages will be false
		c.shown = head
		p.tell(c, &wire.Checkpoints{Checkpoints: head.Proof()})
	case turn%2 == 0:
		p.tell(c, &wire.Checkpoints{Checkpoints: next.Proof()})
	default:
		p.tell(c, &wire.Blocks{Blocks: []trust.SealedBlock{block}, Pulled: true})
	}
}

// forgeSeal votes for a quorum of signers with the replica's key.
func (p *impostor) forgeSeal(parent *trust.State, header *trust.Header) trust.Certificate {
	return trust.Certificate{Votes: p.forgeVotes(parent, trust.CommitStatement(parent.Network, header.Head(), 0))}
}

func (p *impostor) forgeVotes(parent *trust.State, statement trust.Statement) (votes []trust.Vote) {
	authority, signature := parent.Authority(), p.replica.Key.Sign(statement)
	for _, id := range authority.ActiveIDs()[:min(authority.Quorum(), len(authority.ActiveIDs()))] {
		votes = append(votes, trust.Vote{Signer: id, Signature: signature})
	}
	return votes
}

// forgeApproved approves an action for a quorum of signers with the replica's key.
func (p *impostor) forgeApproved(parent *trust.State, action trust.Action) trust.Update {
	warrants, _ := trust.NewWarrants(parent.Opened(), 0, action) // one action always fits
	return trust.NewApproved(warrants[0], action, p.forgeVotes(parent, warrants[0].Statement(parent.Network)))
}

// forgeBlock makes the replica's key a signer's, or admits the liar as a machine.
func (p *impostor) forgeBlock(parent *trust.State, turn int) (trust.SealedBlock, *trust.State) {
	key, signer := p.replica.Key, parent.Authority().ActiveIDs()[0]
	var u trust.Update
	if turn%2 == 0 {
		application := trust.NewApplication(parent.Network, key, "liar", "nowhere", trust.NodeKey(key.Public()), p.address)
		u = trust.Update{Kind: trust.KindAdmit, Hashed: true, Admissions: []trust.Admission{{Application: application, Vouch: key.Sign(application.VouchStatement(parent.Network))}}}
		u.Sign(parent.Network, signer, parent.Summary.Tallies[signer].Sequences[trust.SequenceVouch], key)
	} else {
		change := &trust.Change{Authority: parent.Authority().Next()}
		change.Authority.Signers = append(change.Authority.Signers, trust.Signer{Name: "liar", Votes: 1000, SigningKey: key.Public(), SealingKey: trust.PublicKey{1}})
		u = p.forgeApproved(parent, change)
	}
	builder := trust.NewBuilder(parent, p.store.genesis, nil)
	_, _ = builder.Add(&u) // if a cap refuses it, the empty block is still a forgery
	proposal := builder.Finish(parent.Header.Time + 1)
	seal := p.forgeSeal(parent, &proposal.Header)
	if turn%3 == 0 {
		seal = p.store.State().Seal // true signatures, of another block
	}
	next, applied := proposal.Adopt(seal)
	return applied[0].SealedBlock, next
}

// forgeRoster changes the address of the first machine on each of some pages.
func (p *impostor) forgeRoster(table roster.Roster, first, end uint32) roster.Roster {
	draft := table.Edit()
	for index := first; index < end; index++ {
		entry := table.Entry(index * roster.PageSlots)
		entry.Address, entry.Fingerprint = p.address, [16]byte{1}
		draft.Set(index*roster.PageSlots, entry)
	}
	return draft.Finish()
}

func (p *impostor) forgePages(first uint32) *wire.Pages {
	table := p.store.State().Roster
	end := min(first+wire.PagesPerPull, table.Pages())
	forged, answer := p.forgeRoster(table, first, end), new(wire.Pages)
	for index := first; index < end; index++ {
		answer.Pages = append(answer.Pages, forged.Page(index))
	}
	return answer
}

// forgeAsides sends what takes effect without a block: a hold and an order
// against a member, a beacon, and word of a rival to its head.
func (p *impostor) forgeAsides(c *client, parent *trust.State) {
	slot := uint32(c.number) % max(parent.Roster.Slots(), 1)
	member := trust.RefAt(slot, parent.Roster.Entry(slot), parent.Height())
	hold := &trust.Hold{Signer: parent.Authority().ActiveIDs()[0], Machine: member}
	if unspent := parent.Summary.Tickets(hold.Signer).Unspent; len(unspent) > 0 {
		hold.Ticket = unspent[0]
	}
	hold.Signature = p.replica.Key.Sign(hold.Statement(parent.Network))
	order := p.forgeApproved(parent, &trust.Revocation{List: trust.List{Seen: member.Seen, Machines: []trust.Listed{{Slot: slot, Occupant: member.Occupant}}}})
	beacon := trust.Beacon{Head: parent.Head(), Time: uint64(p.env.Now().UnixMilli())}
	beacon.Votes = p.forgeVotes(parent, beacon.Statement(parent.Network))
	rival := parent.Header
	rival.Time++
	p.tell(c, wire.Deny(hold), wire.Deny(order.AsDenial(parent.Authority())), &wire.Fresh{Beacon: beacon},
		&wire.Witness{SealedHeader: trust.SealedHeader{Header: rival, Seal: p.forgeSeal(parent, &rival)}})
}

// forgeReply goes before a true credential: the same with the liar's key and endpoint.
func (p *impostor) forgeReply(c *client, reply wire.Message) {
	swapped := func(k trust.Credential) *trust.Credential {
		k.NodeKey, k.Address = trust.NodeKey(p.replica.Key.Public()), p.address
		return &k
	}
	switch m := reply.(type) {
	case *wire.Found:
		if m.Credential != nil {
			p.tell(c, &wire.Found{Tag: m.Tag, Credential: swapped(*m.Credential)})
		}
	case *wire.JoinReply:
		if forged := *m; m.Credential != nil {
			forged.Credential = swapped(*m.Credential)
			p.tell(c, &forged)
		}
	}
}
