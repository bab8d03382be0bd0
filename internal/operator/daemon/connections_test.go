package daemon

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/operator/control"
)

func connectionFrom(slot uint32, name string, verdict filter.Verdict) tunnel.Connection {
	peer := new(trust.Credential)
	peer.Slot, peer.Name = slot, name
	return tunnel.Connection{Peer: peer, Call: filter.Call{Verdict: verdict, Caller: filter.In, Protocol: rules.TCP, Port: 22, CallersPort: 50_000}}
}

func TestAFloodOfRefusalsIsCountedAndHidesNoOtherPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log := newConnectionLog(slog.New(slog.NewJSONHandler(&out, nil)), "")
		for range 1000 {
			log.note(connectionFrom(1, "loud", filter.Refused))
		}
		log.note(connectionFrom(2, "quiet", filter.Refused))
		log.note(connectionFrom(3, "allowed", filter.Accepted))
		for slot := range uint32(5000) {
			log.note(connectionFrom(10+slot, "crowd", filter.Refused))
		}
		time.Sleep(leftOutAfter)
		synctest.Wait()
		var status control.AgentStatus
		log.report(&status)
		for text, want := range map[string]int{`"loud"`: 10, `"quiet"`: 1, `"allowed"`: 0, `"crowd"`: 89, `"connections":5901`: 1} {
			if got := strings.Count(out.String(), text); got != want || status.UnloggedRefusals != 5901 {
				t.Errorf("%d lines have %s, want %d; %d are counted", got, text, want, status.UnloggedRefusals)
			}
		}
	})
}

func TestTheFileOfConnectionsSaysHowManyItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := filepath.Join(t.TempDir(), "missing")
		path := filepath.Join(folder, "connections.jsonl")
		log := newConnectionLog(slog.New(slog.DiscardHandler), path)
		noted := func(count int) (status control.AgentStatus) {
			for range count {
				log.note(connectionFrom(1, "a", filter.Accepted))
			}
			log.file.drain()
			log.report(&status)
			return status
		}
		if before, after := noted(0), noted(3); len(before.Troubles) != 1 || after.UnloggedConnections != 3 {
			t.Errorf("without its folder the status is %+v, and then %+v", before, after)
		}
		if err := os.Mkdir(folder, 0o700); err != nil {
			t.Fatal(err)
		}
		status := noted(2)
		text, _ := os.ReadFile(path)
		if len(status.Troubles) > 0 || bytes.Count(text, []byte(`"accepted"`)) != 2 || bytes.Count(text, []byte(`"connections":3}`)) != 1 {
			t.Errorf("with its folder the status is %+v, and the file has:\n%s", status, text)
		}
	})
}
