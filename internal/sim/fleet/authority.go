package fleet

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer"
)

// replaceSecret replaces the disablement secret, which also ends a disablement.
func (f *fleet) replaceSecret() {
	secret := trust.Secret(trust.GenerateKey(f.network.Entropy).Seed())
	f.propose(pick(f, f.signers), proposal.Edit{Disablements: []trust.Hash{secret.Hash()}})
}

// removeSigner removes one honest signer at most, where the rest tolerate as much.
func (f *fleet) removeSigner() {
	successor, gone := pick(f, f.signers), pick(f, f.signers[:2]) // signer 0 vouched for the first machines
	total := f.notary.honest + f.notary.liars
	anyRemoved := slices.ContainsFunc(f.signers, func(s *server) bool { return s.removed })
	if (total-1)/3 != (total-2)/3 || anyRemoved || successor == gone || !running(successor.Node) {
		return
	}
	removal := proposal.Removal{Signer: gone.Name}
	if gone.removed, gone.cutOff = true, 1; f.oneIn(2) {
		gone.cutOff = f.random.Uint64N(min(successor.ledger.State().Height(), 2) + 1)
		removal.Stolen, removal.CutOff = true, &gone.cutOff
	}
	f.propose(successor, proposal.Edit{Remove: []proposal.Removal{removal}})
}

// revouch lets back in some of the machines that a removal has cut off.
func (f *fleet) revouch() { f.revouchBy(pick(f, f.signers)) }

func (f *fleet) revouchBy(s *server) {
	if !running(s.Node) {
		return
	}
	var targets []trust.Target
	authority := s.ledger.State().Authority()
	cutOff := slices.DeleteFunc(slices.Collect(s.ledger.Directory().Credentials()), func(k *trust.Credential) bool { return authority.Honours(k) == nil })
	for _, credential := range some(f, cutOff) {
		targets = append(targets, credential.Target())
	}
	if len(targets) > 0 {
		f.note("re-vouch", "%d machines by %s", len(targets), s.Name)
		s.signer.Revouch(targets, f.receipts(s))
	}
}

// recruitSigner starts one more signer, from an empty disk, and proposes it.
func (f *fleet) recruitSigner() {
	id := len(f.network.Signers)
	if id > f.notary.honest+f.notary.liars {
		return
	}
	proposer, recruit := pick(f, f.signers), f.network.NewSigner()
	f.addSigner(trust.SignerID(id), kvtest.NewMemory())
	f.propose(proposer, proposal.Edit{AddSigners: []trust.Signer{recruit}})
}

// replaceReplica starts one more replica, and proposes it in place of another.
func (f *fleet) replaceReplica() {
	first := f.network.Genesis.Summary.Authority.Coordinators
	if len(f.replicas) > len(first) {
		return
	}
	fresh := trust.Coordinator{Address: "127.0.1.9:7400", Key: trust.GenerateKey(f.network.Entropy).Public()}
	f.addReplica(fresh, kvtest.NewMemory())
	f.propose(pick(f, f.signers), proposal.Edit{DropReplicas: []string{pick(f, first).Address}, SetReplicas: []trust.Coordinator{fresh}})
}

// propose carries a proposal to each running signer, as operators would.
func (f *fleet) propose(s *server, edit proposal.Edit) { f.proposeDraft(s, signer.Draft{Edit: edit}) }

func (f *fleet) proposeDraft(s *server, draft signer.Draft) {
	if !running(s.Node) {
		return
	}
	f.note("propose", "%+v on %s", draft, s.Name)
	s.signer.Propose(draft, func(p *proposal.Proposal, err error) {
		if err == nil {
			f.After(0, func() { f.approve(p) })
		}
	})
}

func (f *fleet) approve(p *proposal.Proposal) {
	for _, i := range f.random.Perm(len(f.signers)) {
		s := f.signers[i]
		if !running(s.Node) {
			continue
		}
		review, err := s.signer.Approve(copyOf(p))
		if err != nil || !running(s.Node) {
			continue
		}
		if p = review.Proposal; p.Missing() == 0 {
			judge := f.receipts(s)
			s.signer.Submit(copyOf(p), func(receipt ledger.Receipt, err error) {
				if p.Change() != nil || receipt.Update != (trust.Hash{}) { // another update may have done all that it asks for some machines
					judge(receipt, err)
				}
			})
			return
		}
	}
}

// copyOf keeps two signers from sharing memory.
func copyOf(p *proposal.Proposal) *proposal.Proposal {
	clone := new(proposal.Proposal)
	return trusttest.Must(clone, codec.Decode(codec.Encode(p), clone))
}
