package store

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/exclusion"
	"meshlock/internal/core/trust"
)

// A summary stands in for a head, or for evidence, that neither the file of heads nor the reserve could take.
// With the stored head it makes a start refuse every credential that the machine refused before, and no other.
type summary struct {
	excluded exclusion.List
	// authority is the newest checkpoint without its pages, if signers, settings or secrets have changed.
	authority evidence
}

// canSummarise is false if the access rules could depend on a change of tags or depot, which a summary does not hold.
// Without one, the next start knows that it has lost this head.
func canSummarise(stored *trust.State, sight *trust.Sight) bool {
	return sight.Settings().AccessRules == trust.Hash{} || sight.Summary.Extension.Amended <= stored.Height()
}

func summarise(stored, verified *trust.State, sight *trust.Sight, revouched []trust.Credential) *summary {
	s := &summary{excluded: exclusion.Between(stored, verified, sight, revouched)}
	if sight.Authority().Epoch != stored.Authority().Epoch || !stored.Precedes(&sight.Trail) {
		s.authority = evidence{{Checkpoints: trust.Above(sight.Proof(), stored.Height()), Proof: sight.Known.Prove(nil)}}
	}
	return s
}

// keepSummary replaces the last summary, and reports whether there is room. It leaves a quarter of the free room to denials.
// When denials crowd the journal, it lets go of those that the summarised whole head has settled, so a disk can stay full for any time.
func (j *Journal) keepSummary(s *summary, whole uint64) bool {
	authority := &entry{kind: entryEvidence, evidence: s.authority}
	free := j.limit(entryDenial) - j.neededBesidesSummary() - len(codec.Encode(authority))
	excluded, fits := s.excluded.Within(free / 4 * 3)
	if !fits {
		return false
	}
	j.keep(&entry{kind: entryExcluded, excluded: excluded}, excluded.Height(), nil)
	j.keep(authority, s.authority.height(), nil)
	if j.neededBesidesSummary() > j.room/4 {
		j.forget(func(it *item) bool { return it.is(entryDenial) && it.until <= whole })
	}
	return true
}

func (j *Journal) neededBesidesSummary() int {
	size := j.needed()
	for _, kind := range [...]entryKind{entryExcluded, entryEvidence} {
		if it := j.byKey[trust.Hash{byte(kind)}]; it != nil {
			size -= len(it.data)
		}
	}
	return size
}
