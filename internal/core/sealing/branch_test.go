package sealing

import (
	"bytes"
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

// onBranch returns the fixture after some blocks of a run, which follows a block that all branches share.
func onBranch(t *testing.T, run string, blocks int) *fixture {
	network := trusttest.New(1, 4)
	network.BeginRun("shared")
	for i := range blocks {
		if i == 0 {
			network.BeginRun(run)
		} else {
			network.Commit()
		}
	}
	return fixtureAt(t, network.State, newFixture(t, 4).keys)
}

// answer adds the reports of a quorum, as they come off the wire.
func (f *fixture) answer(call *RollCall, caller *trust.State, tamper func(*Report)) {
	for _, s := range f.signers(4)[1:] {
		var report Report
		must(f.t, codec.Decode(codec.Encode(new(s.Report(call.Nonce))), &report))
		tamper(&report)
		call.Add(caller, &report)
	}
}

func untouched(*Report) {}

func TestReportsCountOnlyFromTheCallersBranch(t *testing.T) {
	own := onBranch(t, "own", 3)
	for _, c := range []struct {
		run    string
		blocks int
		counts bool
	}{{"own", 0, true}, {"own", 2, true}, {"own", 3, true}, {"other", 2, false}, {"other", 3, false}} {
		call, s := own.rollCall(), own.starting(0, nil)
		onBranch(t, c.run, c.blocks).answer(call, own.head, untouched)
		must(t, s.CatchUp(call, always))
		_, result := call.Result(own.head)
		for what, got := range map[string]bool{"confirmed": call.Confirms(own.head), "result": result, "ready": s.Ready(), "together": !call.Parted(own.head)} {
			if got != c.counts {
				t.Errorf("%+v: %s is %v", c, what, got)
			}
		}
	}
}

func TestASignerCountsOnceItHasLeftALowerBranch(t *testing.T) {
	own, other := onBranch(t, "own", 3), onBranch(t, "other", 1)
	call := own.rollCall()
	for _, f := range []*fixture{other, own, other} {
		f.answer(call, own.head, untouched)
	}
	if !call.Confirms(own.head) {
		t.Fatal("reports from the other branch kept out the later ones")
	}
}

func TestRelayCannotHideAReportsBranch(t *testing.T) {
	own, other := onBranch(t, "own", 3), onBranch(t, "other", 2)
	for name, tamper := range map[string]func(*Report){
		"no head":           func(r *Report) { r.Head = nil },
		"the caller's head": func(r *Report) { r.Head = new(own.head.Lineage().Point()) },
	} {
		call := own.rollCall()
		if other.answer(call, own.head, tamper); call.Confirms(own.head) {
			t.Errorf("%s: counted", name)
		}
	}
}

func TestRollCallsWorkWithServersThatNameNoHead(t *testing.T) {
	f := newFixture(t, 4)
	oldReport := func(key trust.PrivateKey, nonce Nonce) *Report {
		return &Report{Key: key.Public(), Height: 1, Signature: key.Sign(trust.NewStatement("report", f.head.Network, codec.Func(func(c *codec.Coder) {
			c.Fixed(append(nonce[:], 1, 0)) // the height and the round
		})))}
	}
	if got := f.signer(1, nil).Report(Nonce{7}); !bytes.Equal(codec.Encode(&got), codec.Encode(oldReport(f.keys[1], Nonce{7}))) {
		t.Errorf("an old caller gets %+v", got)
	}
	call := f.rollCall()
	for _, key := range f.keys[1:] {
		call.Add(f.head, oldReport(key, call.Nonce))
	}
	if !call.Confirms(f.head) {
		t.Error("old signers do not count")
	}
}
