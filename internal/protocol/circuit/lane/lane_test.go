package lane

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzRunsKeepEveryDatagramAndJoinOnlyWireGuardsOfOneTag(f *testing.F) {
	packet := append([]byte{4, 1}, make([]byte, shortestWireGuard)...)
	f.Add(packet, packet, append([]byte{byte(Note)}, packet[1:]...))
	f.Add([]byte{}, packet, append([]byte{4, 2}, packet[2:]...))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var got [][]byte
		for tag, run := range Runs([][]byte{first, second, third}) {
			if slices.ContainsFunc(run, func(d []byte) bool { return TagOf(d) != tag || len(run) > 1 && !IsWireGuard(d) }) {
				t.Errorf("%x is one run, with the tag %d", run, tag)
			}
			got = append(got, run...)
		}
		if !slices.EqualFunc(got, [][]byte{first, second, third}, bytes.Equal) {
			t.Errorf("the runs hold %x", got)
		}
	})
}
