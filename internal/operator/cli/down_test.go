package cli

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// takeWithdrawals returns where a stand-in puts the last withdrawal that it was asked for.
func takeWithdrawals(server *control.Server) *atomic.Pointer[control.Withdrawal] {
	last := new(atomic.Pointer[control.Withdrawal])
	control.Handle(server, control.WithdrawRoute, func(_ context.Context, w control.Withdrawal) (control.Receipt, error) {
		last.Store(&w)
		return control.Receipt{Height: w.Through + 1}, nil
	})
	return last
}

func TestNoCommandGoesByTheStatusOfARoleThatIsDown(t *testing.T) {
	run := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{})
		answer(server, control.StatusRoute, control.Status{Role: string(home.Signer), Problem: "the signer is down"})
		answer(server, control.PollRoute, time.Now())
		answer(server, control.FleetRoute, control.Fleet{})
		answer(server, control.MachinesRoute, control.Machines{})
		answer(server, control.ResolveRoute, make([]control.Resolution, 2))
		answer(server, control.GenesisRoute, nil)
	})
	for _, command := range [][]string{
		{"fleet"}, {"list"}, {"show", "till"}, {"why", "till", "web"},
		{"log", "--follow"}, {"export", filepath.Join(t.TempDir(), "log")},
	} {
		if code, said := run(command...); code != 5 || !strings.Contains(said, "the signer is down") {
			t.Errorf("%v: exit code %d: %s", command, code, said)
		}
	}
}

func TestAClosureReachesTheHeightThatTheQuorumConfirmed(t *testing.T) {
	var asked *atomic.Pointer[control.Withdrawal]
	run := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
		answer(server, control.StatusRoute, control.Status{Height: 4, Authority: &control.Authority{}}) // it has lost its last blocks since
		asked = takeWithdrawals(server)
	})
	if code, said := run("token", "withdraw", "-y", "--depot", "york"); code != 0 || asked.Load().Through != 9 {
		t.Errorf("it asked for %+v, and exited with %d: %s", asked.Load(), code, said)
	}
}

func TestAWithdrawalOnALaggingSignerSaysWhatItLeavesUndone(t *testing.T) {
	run := standIn(t, home.Signer, func(server *control.Server) {
		control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
			return control.Confirmation{}, control.Errorf(control.Unavailable, "no quorum")
		})
		answer(server, control.StatusRoute, control.Status{Height: 4, Authority: &control.Authority{}})
		answer(server, control.TokenFindEachRoute, make([][]control.Token, 1))
		takeWithdrawals(server)
	})
	for argument, want := range map[string]string{"leaked": "quorum: nothing was withdrawn", "--depot=york": "nothing was withdrawn that was issued after height 4"} {
		if code, said := run("token", "withdraw", "-y", argument); code != 5 || !strings.Contains(said, want) {
			t.Errorf("%s: exit code %d: %s", argument, code, said)
		}
	}
}

func TestAWithdrawalOnALaggingSignerRaisesAnAlarm(t *testing.T) {
	asked := make(chan []string, 3)
	run := standIn(t, home.Signer, func(server *control.Server) {
		control.Handle(server, control.ConfirmRoute, func(context.Context, time.Duration) (control.Confirmation, error) {
			return control.Confirmation{}, control.Errorf(control.Unavailable, "no quorum")
		})
		answer(server, control.StatusRoute, control.Status{Height: 4, Authority: &control.Authority{}})
		answer(server, control.TokenFindEachRoute, make([][]control.Token, 1))
		control.Handle(server, control.UnfinishedRoute, func(_ context.Context, p control.WithdrawalSubjects) (control.None, error) {
			asked <- slices.Concat(p.Depots, p.Names)
			return control.None{}, nil
		})
		takeWithdrawals(server)
	})
	for argument, want := range map[string]string{"leaked": "leaked", "--depot=york": "york"} {
		if code, said := run("token", "withdraw", "-y", argument); code != 5 || !strings.Contains(said, "alarm stays up") || !slices.Equal(<-asked, []string{want}) {
			t.Errorf("%s: exit code %d: %s", argument, code, said)
		}
	}
	if code, said := run("token", "withdraw", "-y", strings.Repeat("secret", 20)); code != 5 || len(asked) > 0 {
		t.Errorf("a secret was stored, or the exit code is %d: %s", code, said)
	}
}

func TestAnUnlistedLabelIsWithdrawnOnlyWhereTokensMayBeUnlogged(t *testing.T) {
	for _, c := range []struct {
		rules  uint32
		label  string
		closed bool
	}{{0, "opening", true}, {0, strings.Repeat("secret", 20), false}, {trust.Rules, "opening", false}} {
		genesis := trusttest.New(1, 1).Genesis
		genesis.Summary.Authority.Policy.Rules = c.rules
		var asked *atomic.Pointer[control.Withdrawal]
		run := standIn(t, home.Signer, func(server *control.Server) {
			answer(server, control.ConfirmRoute, control.Confirmation{Height: 9})
			answer(server, control.TokenFindEachRoute, make([][]control.Token, 1))
			answer(server, control.GenesisRoute, codec.Encode(&genesis))
			asked = takeWithdrawals(server)
		})
		code, said := run("token", "withdraw", "-y", c.label)
		if w := asked.Load(); code != 4 || (w != nil && slices.Contains(w.Labels, c.label)) != c.closed {
			t.Errorf("%+v: it asked for %+v, and exited with %d: %s", c, w, code, said)
		}
	}
}

func TestASheetOfTokensTakesNoLabel(t *testing.T) {
	code, said := standIn(t, home.Signer, func(*control.Server) {})("token", "create", "--csv", "tills.csv", "--out", "tokens.csv", "--label", "opening")
	if code != 2 || !strings.Contains(said, "--label does not go with --csv") {
		t.Errorf("exit code %d: %s", code, said)
	}
}
