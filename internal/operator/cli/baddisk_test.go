package cli

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

func TestRestoreMendsSettingsWithAnyBitFlipped(t *testing.T) {
	s := newShelf(t, "")
	s.check(s.backUp())
	sound, backup := trusttest.Must(os.ReadFile(s.dir.Path("config.json"))), home.Dir(t.TempDir())
	s.check(s.restore(backup))
	s.check(os.RemoveAll(backup.Data()))
	mends := func() bool { return len(trusttest.Must(s.dir.PlanAdoption(backup, "")).Displaced()) == 1 }
	for bit := range 8 * len(sound) {
		undo := s.harm(s.dir.Path("config.json"), func(data []byte) []byte { data[bit/8] ^= 1 << (bit % 8); return data })
		if _, err := s.dir.ConfigOf(home.Signer); mends() != (err != nil) {
			t.Errorf("bit %d: the settings give %v, and are replaced: %t", bit, err, mends())
		}
		undo()
	}
	for listen, damaged := range map[string]bool{"bob:7413": false, ":7413": false, "[::1]:7413": false, "bob;7413": true, "bob:74q3": true, "10.0/0.1:7413": true} {
		if s.check(s.dir.SaveConfig(home.Config{Role: home.Signer, Listen: listen})); mends() != damaged {
			t.Errorf("listen %q: replaced: %t", listen, !damaged)
		}
	}
}

// signerOnBadDisk serves a directory as a signer does whose writes never end.
func signerOnBadDisk(t *testing.T, routes func(*control.Server)) home.Dir {
	server, dir := control.NewServer(string(home.Signer), slog.New(slog.DiscardHandler)), home.Dir(t.TempDir())
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Signer), Problem: "its disk takes no writes"}, nil
	})
	routes(server)
	if err := errors.Join(dir.SaveConfig(home.Config{Role: home.Signer}), server.Listen(string(dir))); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return dir
}

var errNoAnswer = control.Errorf(control.Unavailable, "no answer in time")

func TestABackupThatGetsNoSnapshotGivesTheNodesReason(t *testing.T) {
	dir := signerOnBadDisk(t, func(server *control.Server) {
		control.Handle(server, control.SnapshotRoute, func(context.Context, control.None) (string, error) { return "", errNoAnswer })
	})
	defer trusttest.Must(dir.Lock())()
	a := &app{ctx: t.Context(), timeout: 3 * time.Second}
	if _, err := a.stillStore(dir); err == nil || !strings.Contains(control.AsError(err).Hint, "its disk takes no writes") {
		t.Fatalf("%+v", control.AsError(err))
	}
}

func TestAnApprovalThatWasNotStoredSucceedsOnlyIfItsProposalIsSealed(t *testing.T) {
	for sealed, want := range map[bool]int{true: 0, false: 5} {
		var left atomic.Bool
		dir := signerOnBadDisk(t, func(server *control.Server) {
			control.Handle(server, control.ReviewRoute, func(context.Context, string) (control.Review, error) {
				return control.Review{ID: "ab", Proposal: "text", Missing: 1, Done: sealed && left.Load()}, nil
			})
			control.Handle(server, control.ApproveRoute, func(context.Context, string) (control.Review, error) {
				left.Store(true)
				return control.Review{}, errNoAnswer
			})
			control.Handle(server, control.SubmitRoute, func(context.Context, string) (control.Receipt, error) { return control.Receipt{Height: 4}, nil })
		})
		var out bytes.Buffer
		if code := Main(t.Context(), []string{"approve", "-y", "ab", "--dir", string(dir)}, strings.NewReader(""), &out, &out); code != want {
			t.Errorf("sealed %t: exit code %d: %s", sealed, code, &out)
		}
	}
}
