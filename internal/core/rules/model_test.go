package rules_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust/trusttest"
)

var tagNames, depotNames = []string{"a", "b", "c"}, []string{"north", "south", "east", "west"}

func some[T any](random *rand.Rand, list []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(T) bool { return random.IntN(3) > 0 })
}

// randomFile has a test only if that passes for the tags that the file names.
func randomFile(random *rand.Rand) *rules.File {
	file := &rules.File{Tags: map[string][]string{"a": nil, "b": nil, "c": nil}, Rules: []rules.FileRule{}}
	choice := func() string { return []string{"a", "b", "c", "a+b", "b+c", "*"}[random.IntN(6)] }
	tags := func() []string { return append(some(random, tagNames[:1]), choice()) }
	depots := func() []string { return append([]string(nil), some(random, depotNames[:2])...) }
	ports := func() string {
		first := random.IntN(6)
		return fmt.Sprintf("%s:%d-%d", []string{"tcp", "udp"}[random.IntN(2)], first, first+random.IntN(3))
	}
	for i := range random.IntN(8) {
		file.Rules = append(file.Rules, rules.FileRule{
			Name: fmt.Sprint(i), From: tags(), FromDepots: depots(), To: tags(), ToDepots: depots(), SameDepot: random.IntN(3) == 0, Allow: []string{ports(), ports()},
		})
	}
	file.Tests = []rules.FileTest{{From: choice(), To: choice(), ToDepot: []string{"", "east"}[random.IntN(2)], Deny: []string{ports()}}}
	if _, err := file.Compile(open, authority); err != nil {
		file.Tests = nil
	}
	return file
}

func signed(file *rules.File) *rules.Set {
	set := trusttest.Must(file.Compile(open, authority))
	return trusttest.Must(rules.Decode(set.Tags, set.Encode()))
}

func randomMachine(random *rand.Rand) rules.Machine {
	return rules.Machine{Tags: roster.NewTags(some(random, []uint16{0, 1, 2})...), Depot: depotNames[random.IntN(4)]}
}

// modelAllows reads the file as the manual says that it is read.
func modelAllows(file *rules.File, caller, callee rules.Machine, port int) bool {
	picks := func(choices, depots []string, m rules.Machine) bool {
		lacks := func(tag string) bool {
			return tag != "*" && !slices.Contains(m.Tags.Numbers(), uint16(slices.Index(tagNames, tag)))
		}
		return (strings.Join(depots, "") == "" || slices.Contains(depots, m.Depot)) &&
			slices.ContainsFunc(choices, func(choice string) bool { return !slices.ContainsFunc(strings.Split(choice, "+"), lacks) })
	}
	hasPort := func(word string) bool {
		var first, last int
		_, err := fmt.Sscanf(word, "tcp:%d-%d", &first, &last)
		return err == nil && first <= port && port <= last
	}
	denied := slices.ContainsFunc(file.Tests, func(t rules.FileTest) bool {
		return picks([]string{t.From}, nil, caller) && picks([]string{t.To}, []string{t.ToDepot}, callee) && slices.ContainsFunc(t.Deny, hasPort)
	})
	return caller.Tags != "" && !denied && slices.ContainsFunc(file.Rules, func(r rules.FileRule) bool {
		return picks(r.From, r.FromDepots, caller) && picks(r.To, r.ToDepots, callee) && (!r.SameDepot || caller.Depot == callee.Depot) && slices.ContainsFunc(r.Allow, hasPort)
	})
}

func TestP7CompiledRulesAgreeWithAPlainModel(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		file := randomFile(random)
		set := signed(file)
		for range 100 {
			caller, callee, port := randomMachine(random), randomMachine(random), uint16(random.IntN(9))
			want, access := modelAllows(file, caller, callee, int(port)), set.Access(callee, caller)
			if set.Between(caller, callee).Has(rules.TCP, port) != want || access.In.Has(rules.TCP, port) != want || access.RuleIn(rules.TCP, port) != "" != want {
				t.Fatalf("seed %d: from %q to %q on port %d, want %v by\n%s", seed, caller, callee, port, want, file.Text())
			}
		}
	}
}

func randomFleet(random *rand.Rand) (fleet []rules.Member) {
	for i := range 25 {
		m := rules.Member{Name: fmt.Sprint(i), Before: randomMachine(random)}
		switch m.After = m.Before; random.IntN(12) {
		case 0:
			m.After.Tags = randomMachine(random).Tags
		case 1:
			m.After = randomMachine(random)
		}
		fleet = append(fleet, m)
	}
	return fleet
}

// claimed returns what some shifts say of each pair. It fails if one counts a machine of which it says nothing.
func claimed(t *testing.T, shifts []rules.Shift, fleet []rules.Member) map[string]string {
	t.Helper()
	claims := map[string]string{}
	for _, s := range shifts {
		callers, callees := map[string]bool{}, map[string]bool{}
		for _, a := range fleet {
			for _, b := range fleet {
				listed := s.Place.Own && a.Before.Depot == b.Before.Depot || strings.Contains(s.Place.Depots, b.Before.Depot)
				if a != b && slices.Contains(s.Callers.Names, a.Name) && slices.Contains(s.Callees.Names, b.Name) && listed == s.Place.Inside {
					claims[fmt.Sprint(a.Name, " ", b.Name, " ", s.Gain)] += s.Ports.String()
					callers[a.Name], callees[b.Name] = true, true
				}
			}
		}
		if len(callers) != s.Callers.Count || len(callees) != s.Callees.Count {
			t.Fatalf("%+v is about %d callers and %d callees", s, len(callers), len(callees))
		}
	}
	return claims
}

func TestShiftsAgreeWithTryingEveryPair(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		after, fleet := signed(randomFile(random)), randomFleet(random)
		before := []*rules.Set{open, after, signed(randomFile(random)), signed(randomFile(random))}[seed%4]
		want := map[string]string{}
		for _, a := range fleet {
			for _, b := range fleet {
				had, has := before.Between(a.Before, b.Before), after.Between(a.After, b.After)
				for gain, ports := range map[bool]rules.Ports{false: had.Without(has), true: has.Without(had)} {
					if a != b && len(ports) > 0 {
						want[fmt.Sprint(a.Name, " ", b.Name, " ", gain)] = ports.String()
					}
				}
			}
		}
		shifts, _ := rules.Shifts(before, after, fleet, len(fleet))
		if got := claimed(t, shifts, fleet); !maps.Equal(got, want) {
			t.Fatalf("seed %d: got\n%v\nwant\n%v", seed, got, want)
		}
	}
}

func TestThePreviewKnowsThatADepotsMachinesStillCallEachOther(t *testing.T) {
	set := trusttest.Must(compile(open, `{"tags": {"till": []}, "rules": [{"from": ["till"], "to": ["till"], "same_depot": true, "allow": ["*"]}]}`))
	fleet := []rules.Member{{Name: "stray"}}
	for i := range 4 {
		m := rules.Machine{Tags: roster.NewTags(0), Depot: depotNames[i%2]}
		fleet = append(fleet, rules.Member{Name: fmt.Sprint("t", i), Before: m, After: m})
	}
	const tills, stray = `4 machines tagged till ("t0", "t1", "t2", ...)`, `1 machine without tags ("stray")`
	want := []string{
		`NO RULE SELECTS 1 machine ("stray"), which can then neither call nor be called.`,
		tills + " can no longer call " + tills + " outside the caller's own depot on any port.",
		tills + " can no longer call " + stray + " on any port.",
		stray + " can no longer call " + tills + " on any port.",
		"No machine gains access.",
	}
	if got := rules.Preview(open, set, fleet); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

// largeSet has 1,000 rules among 20 tags. They name all of 300 depots.
func largeSet(firstPort int) *rules.Set {
	file := &rules.File{Tags: map[string][]string{}}
	for i := range 1000 {
		r := rules.FileRule{From: []string{fmt.Sprint(i % 20)}, To: []string{fmt.Sprint(i / 20 % 20)}, SameDepot: i%7 == 0, Allow: []string{fmt.Sprint("tcp:", firstPort+2*i)}}
		if i < 300 {
			r.FromDepots = []string{fmt.Sprint("depot-", i)}
		} else if i < 600 {
			r.ToDepots = []string{fmt.Sprint("depot-", i-300)}
		}
		file.Tags[r.From[0]], file.Rules = nil, append(file.Rules, r)
	}
	return signed(file)
}

// BenchmarkAccess is what 1,000 rules cost a machine for each new peer.
func BenchmarkAccess(b *testing.B) {
	set := largeSet(0)
	for b.Loop() {
		set.Access(rules.Machine{Tags: roster.NewTags(1), Depot: "oslo"}, rules.Machine{Tags: roster.NewTags(2), Depot: "york"})
	}
	b.ReportMetric(float64(len(set.Encode())), "bytes")
}

// BenchmarkPreview replaces every one of 1,000 rules, for 40,000 machines in 300 depots with 20 sets of tags.
func BenchmarkPreview(b *testing.B) {
	before, after, random := largeSet(0), largeSet(1), rand.New(rand.NewPCG(1, 0))
	fleet := make([]rules.Member, 40_000)
	for i := range fleet {
		m := rules.Machine{Tags: roster.NewTags(uint16(random.IntN(20))), Depot: fmt.Sprint("depot-", i%300)}
		fleet[i] = rules.Member{Name: fmt.Sprint("machine-", i), Before: m, After: m}
	}
	for b.Loop() {
		if lines := rules.Preview(before, after, fleet); len(lines) < 50 {
			b.Fatal(lines)
		}
	}
}

func TestThePreviewShowsTheLargestGainsByPairsAndByPorts(t *testing.T) {
	set := trusttest.Must(compile(open, `{"tags": {"admin": [], "db": [], "live": [], "r0": [], "r1": [], "r2": [], "r3": [], "r4": [], "r5": []},
		"rules": [{"from": ["admin"], "to": ["db"], "allow": ["*"]}, {"from": ["live"], "to": ["live"], "allow": ["icmp"]}]}`))
	fleet := []rules.Member{{Name: "laptop", After: rules.Machine{Tags: tagged(set, "admin")}}, {Name: "db", After: rules.Machine{Tags: tagged(set, "db")}}}
	for i := range 30 {
		fleet = append(fleet, rules.Member{Name: fmt.Sprint("m", i), After: rules.Machine{Tags: tagged(set, "live", fmt.Sprint("r", i%6))}})
	}
	if got := rules.Preview(set, set, fleet); !strings.Contains(got[len(got)-2], "every port") || !strings.HasPrefix(got[len(got)-1], "11 more") {
		t.Errorf("got %q", got)
	}
}

func TestATestFailsExactlyIfSomePairOfMachinesBreaksIt(t *testing.T) {
	for seed := range uint64(300) {
		file := randomFile(rand.New(rand.NewPCG(seed, 0)))
		set := signed(file)
		if len(set.Tests) == 0 {
			continue
		}
		var machines []rules.Machine
		var held []roster.Tags
		for bits := range 1 << len(set.Tags) {
			var tags roster.Tags
			for id := range set.Tags {
				if bits>>id&1 == 1 {
					tags = tags.With(roster.NewTags(uint16(id)))
				}
			}
			held = append(held, tags)
			for _, depot := range append([]string{"here", "there"}, set.Depots()...) {
				machines = append(machines, rules.Machine{Tags: tags, Depot: depot})
			}
		}
		broken, rulesAlone := false, &rules.Set{Tags: set.Tags, Mode: rules.Enforce, Rules: set.Rules}
		for _, caller := range machines {
			for _, callee := range machines {
				broken = broken || len(set.Denied(caller, callee).Within(rulesAlone.Between(caller, callee))) > 0
			}
		}
		if err := set.Check(held); (err != nil) != broken {
			t.Errorf("seed %d: a pair breaks a test: %v, and the check gives %v", seed, broken, err)
		}
	}
}
