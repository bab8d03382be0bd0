package ledger

import (
	"cmp"
	"runtime"
	"slices"

	"meshlock/internal/core/parallel"
	"meshlock/internal/core/trust"
)

// AdmittedBy keeps those of some machines that a wanted token admitted. It reads
// only the blocks that admitted them, so any goroutine may call it. A stand-in goes by its Earlier credential,
// and a reinstated machine by its first admission.
func (l *Ledger) AdmittedBy(wanted func(token trust.PublicKey) bool, machines []Machine, earlier map[uint32]*trust.Credential) ([]Machine, error) {
	past, err := l.scanPast(pastRows.key())
	if err != nil {
		return nil, err
	}
	first := map[trust.PublicKey]trust.Target{}
	for _, p := range slices.Backward(past) {
		first[p.Identity] = p.Target()
	}
	admission := func(m Machine) trust.Target {
		if k := earlier[m.Slot]; k != nil && m.End == nil {
			m.Credential = k
		}
		return cmp.Or(first[m.Identity], m.Target())
	}
	heights := make([]uint64, len(machines))
	for i, m := range machines {
		heights[i] = admission(m).Admitted
	}
	slices.Sort(heights)
	heights = slices.Compact(heights)
	found := make([][]trust.PublicKey, len(heights))
	err = parallel.Each(len(heights), runtime.GOMAXPROCS(0)/coreShare, func(i int) (err error) {
		found[i], err = l.admittedAt(heights[i], wanted)
		return err
	})
	if err != nil {
		return nil, err
	}
	admitted := map[trust.PublicKey]bool{} // no token admits an identity twice
	for _, identity := range slices.Concat(found...) {
		admitted[identity] = true
	}
	return slices.DeleteFunc(machines, func(m Machine) bool { return !admitted[admission(m).Identity] }), nil
}

func (l *Ledger) admittedAt(height uint64, wanted func(trust.PublicKey) bool) (identities []trust.PublicKey, _ error) {
	if height == 0 || l.GapAt(height) != nil {
		return nil, nil // nothing says which token it was
	}
	block, err := l.Block(height)
	if err != nil {
		return nil, err
	}
	entries, err := block.Entries()
	if err != nil {
		return nil, damaged("%v", err)
	}
	for i := range entries {
		e := &entries[i]
		for item := range e.Update.Admissions {
			if a := &e.Update.Admissions[item]; a.Token != (trust.PublicKey{}) && wanted(a.Token) && e.Outcomes[item].Refusal == 0 {
				identities = append(identities, a.Identity)
			}
		}
	}
	return identities, nil
}
