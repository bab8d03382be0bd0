package daemon

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
)

func TestStreamsReachOnlyTheNextStartAndAgeMeanwhile(t *testing.T) {
	file := streamsFile(filepath.Join(t.TempDir(), "streams"))
	saved := tunnel.Stream{Peer: netip.MustParseAddr("100.64.0.2"), Stream: filter.Stream{Ports: [2]uint16{1, 2}, Called: [2]bool{false, true}, First: filter.In, Quiet: time.Second}}
	file.save([]tunnel.Stream{saved})
	taken := file.take()
	if len(taken) != 1 || taken[0].Quiet <= saved.Quiet || len(file.take()) > 0 {
		t.Fatalf("it took %+v, or takes them twice", taken)
	}
	taken[0].Quiet = saved.Quiet
	if taken[0] != saved {
		t.Errorf("%+v became %+v", saved, taken[0])
	}
}

func FuzzStreamsFile(f *testing.F) {
	f.Add([]byte("\x64\x40\x00\x02\x00\x01\x00\x02\x01\x01\x07\x00\x00\x00\x00\x00\x00\x00\x01 and a torn record"))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "streams")
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		resumed, streams := filter.New(&filter.Machine{}, nil), streamsFile(path).take()
		for _, s := range streams {
			resumed.Resume(s.Stream, 0)
		}
		if !resumed.Idle(2 * time.Minute) {
			t.Errorf("one of %+v lasts for longer than a flow can", streams)
		}
	})
}
