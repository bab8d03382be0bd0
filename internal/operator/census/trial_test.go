package census_test

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/census"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/wire"
)

func TestA4ATrialSumsOnlyWholeAnswersThatCalleesSignedForTheCurrentRules(t *testing.T) {
	onBench(t, 6, func(b *bench) {
		set := &rules.Set{Tags: []trust.Tag{{Name: "scanner"}, {Name: "wms"}, {Name: "unused"}}, Mode: rules.Report}
		scanner, wms := trust.TagSet(0), trust.TagSet(1)
		b.Commit(b.SetRules(set.Tags, string(set.Encode())))
		b.Commit(b.Amendment(b.Retag(b.machines[0], wms), b.Retag(b.machines[1], wms), b.Retag(b.machines[5], scanner)))
		since := b.poll(time.Now(), wire.Report{}, wire.Report{})
		poll := census.Poll{Network: b.ID, Asked: b.census.Stamp(time.Now())}
		wire.AskFlows(&poll.Nonce)
		b.census.SentFlows(poll)
		answer := func(callee uint32, signedBy int, version string, of uint8, flows ...wire.Flow) {
			for _, f := range flows {
				f.Rules, f.Of = wire.ShortHash(version), of
				r := f.Report(callee)
				r.Signature = b.machines[signedBy].Identity.Sign(r.FlowStatement(b.ID, poll.Nonce))
				b.census.TakeFlows(poll, []wire.Report{r, r}, b.Directory) // a relay repeats it
				synctest.Wait()
			}
		}
		flow := func(port uint16, calls, quiet uint32) wire.Flow {
			return wire.Flow{Tags: wire.ShortHash(string(scanner)), Caller: 5, Protocol: uint8(rules.TCP), Port: port, Calls: calls, Quiet: quiet}
		}
		retagged := flow(80, 9, 0)
		retagged.Tags = wire.ShortHash(string(trust.TagSet(2)))
		answer(0, 0, set.Version(), 4, flow(443, 7, 60), flow(22, 1, 0), retagged, wire.Flow{Rest: true, Calls: 100})
		if _, awaited := b.census.FlowProgress(since); !awaited {
			b.Error("the second machine is not waited for")
		}
		answer(1, 1, set.Version(), 2, flow(443, 3, 5), wire.Flow{Rest: true})
		if _, awaited := b.census.FlowProgress(since); awaited {
			b.Error("a machine that answers no poll is waited for")
		}
		answer(2, 0, set.Version(), 1, flow(1, 1, 0))
		answer(3, 3, "earlier", 1, flow(2, 1, 0))
		answer(4, 4, set.Version(), 2, flow(3, 1, 0))

		got := b.census.SumTrial(control.TrialQuery{Limit: 1}, set, b.State, slices.Collect(b.Directory.Credentials()))
		want := control.Trial{Version: set.Version(), Machines: 6, Answered: 2, OtherCalls: 101, Flows: []control.TrialFlow{{
			From: []string{"scanner"}, To: []string{"wms"}, Port: "tcp:443", Calls: 10, Callees: 2,
			Latest: poll.Asked.Add(-5 * time.Second), Caller: b.Credential(b.machines[5]).Name, Callee: b.Credential(b.machines[1]).Name,
		}}}
		if !reflect.DeepEqual(got, want) {
			b.Errorf("the trial is %+v, want %+v", got, want)
		}
	})
}
