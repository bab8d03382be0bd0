package observe_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// approved has the second signer propose a change, and the third approve it.
func (n *network) approved(command ...string) {
	proposed, _ := localnet.Ask[control.Review](n.ctx, n.Signers[1], append(command, "--yes")...)
	must(n.Signers[2].Run(n.ctx, "", "approve", proposed.ID, "--yes"))(n.t)
}

func TestARelayIsDescribedByItsName(t *testing.T) {
	n := start(t, "hull-1", "hull-2", "hull-3")
	n.approved("relay", "add", "hull-1")
	page := n.open(n.dashboard())
	for _, name := range []string{"hull-2", "hull-3"} {
		proposed, _ := localnet.Ask[control.Review](n.ctx, n.signer, "relay", "add", name, "--yes")
		if !strings.Contains(fmt.Sprint(proposed.Does), name) {
			t.Errorf("the command says %q", proposed.Does)
		}
		page.showsIn("#approvals article", fmt.Sprintf("Relay traffic through machine %q", name))
	}
	page.holds(`getComputedStyle(document.querySelector("#approvals article + article")).borderTopWidth == "1px"`)
	page.showsIn("#log", `Relay traffic through machine "hull-1"`)
	page.holds(`!/[0-9a-f]{64}/.test(document.querySelector("main").innerText)`)
}

func TestTheSearchSaysWhatShowDoes(t *testing.T) {
	n := start(t, "till", "laptop", "till\u200b")
	till := must(localnet.Ask[control.Machine](n.ctx, n.signer, "show", "till"))(t)
	twin := till.Identity.String()[:12]
	must(harness.Join(n.ctx, n.Network, n.signer, twin, "leeds"))(t)
	must(n.signer.Run(n.ctx, "", "revoke", "laptop", "--yes"))(t)
	root := n.dashboard()
	page := n.open(root)
	for _, c := range []struct{ query, want string }{
		{"q=laptop", "Voucher\tsigner1, at height"},
		{"q=til", `till\u200b` + "\toslo"},
		{"q=" + twin, "or till (identity"},
		{"depot=rome", "laptop\trome\tsigner1\trevoked"},
		{"q=rome", "laptop\trome\tsigner1\trevoked"},
		{"q=" + url.QueryEscape(strings.Repeat("倉", 70)), "No machine matches"},
		{"q=" + strings.Repeat("a", 201), "at most 200 characters"},
	} {
		page.do(chromedp.Navigate(root + "search?" + c.query))
		if shown := page.text("main"); !strings.Contains(shown, c.want) {
			t.Errorf("%.40s lacks %q:\n%s", c.query, c.want, shown)
		}
	}
}
