package ledger

import (
	"reflect"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
)

func TestPagesHoldWhatASearchDoes(t *testing.T) {
	n := history(1, 120)
	l, _ := filled(t, n, 10)
	for _, filter := range []Filter{{}, {Former: true}, {Former: true, Depot: "south"}, {Former: true, Name: "machine-3"}} {
		want := trusttest.Must(l.Search(filter)())
		if whole := trusttest.Must(l.SearchPage(filter, trust.PublicKey{}, len(want))()); !reflect.DeepEqual(whole, Page{Machines: want}) {
			t.Errorf("%+v: one page is not the search's result, in its order", filter)
		}
		for _, limit := range []int{1, 7} {
			var got []Machine
			for page, first := (Page{}), true; first || page.Last != (trust.PublicKey{}); first = false {
				page = trusttest.Must(l.SearchPage(filter, page.Last, limit)())
				if len(page.Machines) > limit {
					t.Fatalf("a page has %d machines", len(page.Machines))
				}
				got = append(got, page.Machines...)
			}
			slices.SortFunc(got, listOrder)
			if !reflect.DeepEqual(got, want) {
				t.Errorf("%+v: pages of %d have %d machines of %d", filter, limit, len(got), len(want))
			}
		}
	}
}

func TestPagesListAMachineOnceThoughItGoesMeanwhile(t *testing.T) {
	n := history(2, 200)
	l := open(t, kvtest.NewMemory(), n)
	trusttest.Must(0, extend(l, n, 20))
	before, listed := trusttest.Must(l.Search(Filter{Former: true})()), map[trust.PublicKey]int{}
	for page, first := (Page{}), true; first || page.Last != (trust.PublicKey{}); first = false {
		page = trusttest.Must(l.SearchPage(Filter{Former: true}, page.Last, 10)())
		for _, m := range page.Machines {
			listed[m.Identity]++
		}
		trusttest.Must(0, extend(l, n, 10))
	}
	for _, m := range before {
		if listed[m.Identity] != 1 {
			t.Errorf("%s was listed %d times", m.Name, listed[m.Identity])
		}
	}
}

func TestEachClueFindsAFormerMachineWithoutReadingTheOthers(t *testing.T) {
	n := history(1, 120)
	l, _ := filled(t, n, 10)
	former := trusttest.Must(l.former(n.State, nil, func(Machine) bool { return true }))
	for _, m := range former {
		for _, clues := range []Clues{
			{Names: []roster.NameHash{m.NameHash()}}, {Hosts: []roster.Host{m.Host()}},
			{KeyStarts: [][]byte{m.Identity[:4]}}, {KeyStarts: [][]byte{m.NodeKey[:4]}},
		} {
			if got := trusttest.Must(l.followClues(&clues)); !slices.EqualFunc(got, []Machine{m}, func(a, b Machine) bool { return reflect.DeepEqual(a, b) }) {
				t.Errorf("%+v led to %d machines", clues, len(got))
			}
		}
	}
	if len(former) < 20 {
		t.Fatalf("only %d machines have gone", len(former))
	}
}
