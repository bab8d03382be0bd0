package dashboard

import (
	"strings"
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/operator/control"
)

func TestTheOverviewCountsAProposalsMachinesAndClaimsNothingUnknown(t *testing.T) {
	net := trusttest.New(1, 1)
	p := proposal.Proposal{Proof: net.State.Epochs, Kind: proposal.KindRevoke}
	for _, m := range net.Enrol(0, "leeds", 4) {
		p.Machines = append(p.Machines, *net.Credential(m))
	}
	status := &control.Status{LockOff: true, Denials: 1, Signer: new(control.SignerStatus), Authority: &control.Authority{Signers: []control.Signer{{Name: "alice"}}}}
	var page strings.Builder
	if err := pages().ExecuteTemplate(&page, "overview", &overview{Status: status, Heard: []string{"alice"}, Proposals: []control.Review{{Does: p.Describe()}}}); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"Revoke 4 machines", "Unsealed denials</dt><dd>0<", "<td>not known</td>"} {
		if !strings.Contains(page.String(), want) {
			t.Errorf("the page lacks %q", want)
		}
	}
}
