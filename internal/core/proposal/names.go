package proposal

import (
	"iter"
	"slices"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Names proves what the log calls a proposal's machines, to a signer that has no log. A vouch
// does not: a stolen signer can sign any name for any machine. It travels as the annex of a file.
type Names struct {
	proof []trust.Checkpoint
	pages []roster.Proof
	// machines are the credentials that the pages hold.
	machines []trust.Credential
}

// Code implements codec.Value.
func (n *Names) Code(c *codec.Coder) {
	codec.List(c, &n.proof, maxEpochs)
	codec.List(c, &n.pages, roster.MaxPages)
	codec.List(c, &n.machines, MaxMachines)
}

// shown yields the credentials of all the parts.
func (p *Proposal) shown() iter.Seq[*trust.Credential] {
	return func(yield func(*trust.Credential) bool) {
		for _, part := range p.Parts {
			for i := range part.Machines {
				if !yield(&part.Machines[i]) {
					return
				}
			}
		}
	}
}

// ProveNames proves those of the machines that are in at a head.
func (p *Proposal) ProveNames(head *trust.State, directory *trust.Directory) *Names {
	n := &Names{proof: head.Proof()}
	var slots []uint32
	for shown := range p.shown() {
		if k := directory.Target(shown.Target()); k != nil && !k.StandsIn() {
			n.machines, slots = append(n.machines, *k), append(slots, k.Slot)
		} else if shown.StandsIn() {
			slots = append(slots, shown.Slot) // its page proves its mesh address
		}
	}
	for wants := range slices.Chunk(roster.Wants(slots), roster.MaxProofPages) {
		n.pages = append(n.pages, head.Known.Prove(wants))
	}
	return n
}

// ReadNames returns the annex of a proposal's file. It proves nothing if there is none, or a damaged one.
func ReadNames(text []byte) *Names {
	n := new(Names)
	if armor.DecodeAnnex(text, n) != nil {
		return new(Names)
	}
	return n
}

// File returns Text with the proof of its names.
func (p *Proposal) File(n *Names) string {
	if len(n.pages) == 0 {
		return p.Text()
	}
	return string(armor.WithAnnex([]byte(p.Text()), n))
}

// AsProved returns a copy of a verified proposal, to describe, in which only the proved machines have names.
func (p *Proposal) AsProved(v *trust.Verifier, n *Names) *Proposal {
	logged, shown := n.verified(v, p), *p
	shown.Parts = slices.Clone(p.Parts)
	for i := range shown.Parts {
		shown.Parts[i].Machines = slices.Clone(shown.Parts[i].Machines)
	}
	for k := range shown.shown() {
		if logged[k.Target()] != nil {
			*k = *logged[k.Target()]
		} else {
			*k = *Unnamed(k.Target())
		}
	}
	return &shown
}

func (n *Names) verified(v *trust.Verifier, p *Proposal) map[trust.Target]*trust.Credential {
	logged := map[trust.Target]*trust.Credential{}
	genesis, err := trust.Begin(p.Network(), p.Proof[0], nil)
	if err != nil || len(n.proof) == 0 {
		return logged
	}
	trail, err := genesis.Follow(v, n.proof[1:])
	if err != nil {
		return logged
	}
	for i := range n.pages {
		sight, err := trail.Sighted(&n.pages[i])
		if err != nil {
			break
		}
		for j := range n.machines {
			if k := &n.machines[j]; sight.Shows(k) && int(k.Voucher) < len(p.Authority().Signers) {
				logged[k.Target()] = k
			}
		}
		for k := range p.shown() {
			if entry := sight.Entry(k.Slot); k.StandsIn() && entry.Occupied() && entry.HostIn(k.Slot) == k.Host() {
				logged[k.Target()] = k
			}
		}
	}
	return logged
}
