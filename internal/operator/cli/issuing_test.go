package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
	"meshlock/internal/role/signer"
)

// standIn serves a directory as a role with only the routes that it is given, and returns a way to run commands on it.
func standIn(t *testing.T, role home.Role, routes func(*control.Server)) func(args ...string) (code int, said string) {
	server, dir := control.NewServer(string(role), slog.New(slog.DiscardHandler)), t.TempDir()
	routes(server)
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return func(args ...string) (int, string) {
		var out bytes.Buffer
		code := Main(t.Context(), slices.Concat(args, []string{"--dir", dir}), strings.NewReader(""), &out, &out)
		return code, out.String()
	}
}

func TestAnEmptyDepotIsNotAnyDepot(t *testing.T) {
	run := standIn(t, home.Signer, func(*control.Server) {})
	for _, command := range [][]string{{"token"}, {"token", "create"}, {"permit", "create", "imaging"}, {"token", "fetch", "--permit", "none"}} {
		if code, said := run(append(command, "--depot", "")...); code != 2 || !strings.Contains(said, "--depot is empty") {
			t.Errorf("%v: exit code %d: %s", command, code, said)
		}
	}
}

func TestAWithdrawalsResultNamesItsDepots(t *testing.T) {
	run := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.ConfirmRoute, control.Confirmation{Height: 6})
		control.Handle(server, control.WithdrawRoute, func(_ context.Context, w control.Withdrawal) (control.Receipt, error) {
			return control.Receipt{Height: w.Through + 1}, nil
		})
	})
	code, said := run("token", "withdraw", "-y", "--json", "--depot", "york")
	if said = strings.Join(strings.Fields(said), ""); code != 0 || !strings.Contains(said, `"height":7`) || !strings.Contains(said, `"depots":["york"]`) {
		t.Errorf("exit code %d: %s", code, said)
	}
}

func TestASignerOfAnotherReleaseIsToBeRestartedAndAnotherRoleIsAMistake(t *testing.T) {
	olderRequest := func(server *control.Server) {
		answer(server, control.StatusRoute, control.Status{Authority: &control.Authority{}})
		answer(server, control.ConfirmRoute, control.Confirmation{})
		control.Handle(server, control.Route[control.None, control.None]{Path: control.WithdrawRoute.Path},
			func(context.Context, control.None) (control.None, error) { return control.None{}, nil })
	}
	for _, command := range [][]string{{"revoke", "-y", "till"}, {"token", "withdraw", "-y", "--depot", "york"}} {
		if code, said := standIn(t, home.Signer, olderRequest)(command...); code != 5 || !strings.Contains(said, "restart it") {
			t.Errorf("%v on a signer: exit code %d: %s", command, code, said)
		}
		if code, said := standIn(t, home.Agent, func(*control.Server) {})(command...); code == 0 || strings.Contains(said, "restart it") {
			t.Errorf("%v on an agent: exit code %d: %s", command, code, said)
		}
	}
}

func TestATokenWaitsForASignerThatIsBehindAndIsNeverAskedForTwiceOtherwise(t *testing.T) {
	behind := control.Errorf(control.Unavailable, "%v", fmt.Errorf("%w: it is looking for blocks", signer.ErrBehind))
	behind.Awaits = control.AwaitsBlocks
	for refusal, want := range map[error]int{behind: 0, control.Errorf(control.Unavailable, "the disk has not answered"): 5} {
		var asked atomic.Int32
		run := standIn(t, home.Signer, func(server *control.Server) {
			control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) { return control.Status{}, nil })
			control.Handle(server, control.TokensRoute, func(context.Context, []control.TokenRequest) ([]control.Token, error) {
				if asked.Add(1) <= 3 {
					return nil, refusal
				}
				return []control.Token{{Secret: "token", Uses: 1}}, nil
			})
		})
		if code, said := run("token", "create"); code != want || want != 0 && asked.Load() != 1 {
			t.Errorf("after %q it asked %d times, and exited with %d: %s", refusal, asked.Load(), code, said)
		}
	}
}

func TestAnApprovalWaitsForASignerThatFetchesCloneAlarms(t *testing.T) {
	var asked atomic.Int32
	run := standIn(t, home.Signer, func(server *control.Server) {
		answer(server, control.StatusRoute, control.Status{Authority: &control.Authority{}})
		answer(server, control.ConfirmRoute, control.Confirmation{})
		answer(server, control.ReviewRoute, control.Review{ID: "2dfe97a3", Missing: 2})
		control.Handle(server, control.ApproveRoute, func(context.Context, string) (control.Review, error) {
			if asked.Add(1) <= 3 {
				return control.Review{}, control.FetchingAlarms()
			}
			return control.Review{ID: "2dfe97a3", Missing: 1}, nil
		})
	})
	if code, said := run("approve", "-y", "2dfe97a3"); code != 0 || asked.Load() != 4 {
		t.Errorf("it asked %d times, and exited with %d: %s", asked.Load(), code, said)
	}
}

func TestAnAbandonedJoinDoesNotSayThatTheAgentKeepsTrying(t *testing.T) {
	for problem, trying := range map[string]bool{agent.ErrNotEnrolled.Error(): false, "it waits for the issuer": true} {
		err := control.AsError(unfinishedJoin(&control.Status{Problem: problem}))
		if strings.Contains(err.Hint, "keeps trying") != trying {
			t.Errorf("with the status %q the hint is %q", problem, err.Hint)
		}
	}
}

func TestATokenFileThatIsNotUTF8IsRefusedForThat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out.csv")
	if err := os.WriteFile(path, []byte(strings.Join(issuedColumns, ",")+",given to\ntill,,1,,,,M\xfcller\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := (&app{errOut: io.Discard}).readTokenFile(path); !control.Is(err, control.Invalid) || !strings.Contains(err.Error(), "not UTF-8") {
		t.Errorf("it gave %v", err)
	}
}

func answer[Q, R any](server *control.Server, route control.Route[Q, R], reply R) {
	control.Handle(server, route, func(context.Context, Q) (R, error) { return reply, nil })
}
