package branches

import (
	"testing"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/rules"
	"meshlock/internal/protocol/ledger"
)

func TestG5ABranchThatTookATagAwayWaitsUntilThatIsRepeated(t *testing.T) {
	eachSeed(t, *seeds/4, func(w *world) {
		c := w.cast()
		m := c.holders[0]
		w.change(proposal.Edit{AccessRules: &rules.File{
			Tags: map[string][]string{"payroll": nil}, Rules: []rules.FileRule{{From: []string{"*"}, To: []string{"*"}, Allow: []string{"*"}}},
		}})
		w.change(proposal.Edit{Tags: []proposal.Tagging{{Machine: m.target, Tags: []string{"payroll"}}}})
		w.awaitTogether()
		takeAway := func() {
			w.finish("a retag", func(done func(error)) {
				w.signers[0].signer.Retag([]proposal.Tagging{{Machine: m.target}}, func(_ ledger.Receipt, err error) { done(err) })
			})
		}
		hasTag := func() bool { return m.agent.Head().Entry(m.target.Slot).Binding.Tags != "" }
		if !hasTag() {
			w.t.Fatal("the machine never had the tag")
		}
		w.fork(c, takeAway, w.admitStranger)
		w.Run(patience)
		if rivals := w.signers[0].signer.Feed().Rivals(); len(rivals) != 1 || hasTag() {
			w.t.Fatalf("a signer holds %d rivals, and the machine has its tag back: %v", len(rivals), hasTag())
		}
		takeAway()
		w.awaitTogether()
	})
}
