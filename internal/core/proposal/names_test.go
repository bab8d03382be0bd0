package proposal

import (
	"strings"
	"testing"
)

func TestASignerWithoutALogIsShownOnlyTheNamesThatTheLogGave(t *testing.T) {
	n, honest := later()
	forged := honest
	forged.Name, forged.Voucher = "stolen-laptop", 1
	forged.Vouch = n.Signers[1].Signing.Sign(forged.VouchStatement(n.ID))
	p := revoking(n, forged)
	names, lie := p.ProveNames(n.State, n.Directory), p.ProveNames(n.State, n.Directory)
	lie.machines[0] = forged
	for file, want := range map[string]string{p.File(names): honest.Name, p.File(lie): "known only by its identity", p.Text(): "known only by its identity"} {
		text, read := []byte("Please sign:\r\n"+strings.ReplaceAll(file, "\n", "\r\n")), new(Proposal)
		if err := read.UnmarshalText(text); err != nil || read.Verify(n.Verifier, n.ID) != nil {
			t.Fatal("the file is refused", err)
		}
		shown := read.AsProved(n.Verifier, ReadNames(text))
		if said := shown.Describe()[0]; !strings.Contains(said, want) || strings.Contains(said, forged.Name) || shown.ID() != p.ID() {
			t.Errorf("it is told: %s", said)
		}
	}
}
