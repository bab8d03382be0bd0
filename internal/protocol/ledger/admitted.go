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
	err = parallel.Each(len(heights), runtime.GOMAXPROCS(0)/coreShare, func(i int) error {
		return l.eachOnToken(heights[i], func(a *trust.Admission) {
			if wanted(a.Token) {
				found[i] = append(found[i], a.Identity)
			}
		})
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

// TokenOf returns the key of the token that first admitted a machine, or zero if there was none or its block is lost. Any goroutine may call it.
func (l *Ledger) TokenOf(k *trust.Credential) (token trust.PublicKey, _ error) {
	past, err := l.PastOf(k.Identity)
	if err != nil {
		return token, err
	} else if len(past) > 0 {
		k = past[0].Credential
	}
	err = l.eachOnToken(k.Admitted, func(a *trust.Admission) {
		if a.Identity == k.Identity {
			token = a.Token
		}
	})
	return token, err
}

// eachOnToken visits the machines that a block admitted on tokens.
func (l *Ledger) eachOnToken(height uint64, visit func(*trust.Admission)) error {
	if height == 0 || l.GapAt(height) != nil {
		return nil // nothing says which token it was
	}
	block, err := l.Block(height)
	if err != nil {
		return err
	}
	entries, err := block.Entries()
	if err != nil {
		return damaged("%v", err)
	}
	for i := range entries {
		e := &entries[i]
		for item := range e.Update.Admissions {
			if a := &e.Update.Admissions[item]; a.Token != (trust.PublicKey{}) && e.Outcomes[item].Refusal == 0 {
				visit(a)
			}
		}
	}
	return nil
}
