package dashboard

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestTheNewestRevocationIsFoundHoweverFarBackAndNoOlderOneIsShown(t *testing.T) {
	kinds := []string{"genesis"} // by height
	server, dir := control.NewServer("signer", slog.New(slog.DiscardHandler)), t.TempDir()
	control.Handle(server, control.LogRoute, func(_ context.Context, r control.LogRequest) (log []control.LogEntry, _ error) {
		for height := len(kinds) - 1; height >= 0 && len(log) < r.Limit; height-- {
			if r.Before == 0 || uint64(height) < r.Before {
				log = append(log, control.LogEntry{Height: uint64(height), Kind: kinds[height]})
			}
		}
		return log, nil
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)

	var search revocations
	var want uint64
	client, random := control.Dial(dir), rand.New(rand.NewPCG(1, 1))
	for range 40 {
		if random.IntN(2) == 0 {
			want, kinds = uint64(len(kinds)), append(kinds, trust.KindRevoke.String())
		}
		for range random.IntN(1 << random.IntN(15)) {
			kinds = append(kinds, trust.KindRotate.String())
		}
		for again := true; again; again = search.searching() {
			recent, err := control.LogRoute.Call(t.Context(), client, control.LogRequest{Limit: logShown})
			if err == nil {
				err = search.follow(t.Context(), client, recent)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		if found := search.newest; found == nil && want != 0 || found != nil && found.Height != want {
			t.Fatalf("with %d blocks it found %+v, want height %d", len(kinds), found, want)
		}
	}
}

func TestTheNewestRevocationHasAllThatItsAuthorsRevokedInThatBlock(t *testing.T) {
	entry := func(height uint64, by, machine string) control.LogEntry {
		return control.LogEntry{Height: height, Kind: trust.KindRevoke.String(), By: []string{by}, Items: []string{machine}}
	}
	var search revocations
	search.take([]control.LogEntry{entry(5, "alice", "c"), entry(5, "bob", "x"), entry(5, "alice", "b"), entry(4, "alice", "a")})
	if !slices.Equal(search.newest.Items, []string{"b", "c"}) {
		t.Errorf("it names %v", search.newest.Items)
	}
}
