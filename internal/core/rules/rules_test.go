package rules_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

const firm = `{
  // Who may grant each tag.
  "tags": {"scanner": ["signer-0", "signer-1"], "wms": ["signer-0"], "payroll": [], "printer": []},
  "rules": [
    {"name": "picking", "from": ["scanner"], "to": ["wms"], "allow": ["tcp:443", "udp:5000-5010", "icmp"]},
    {"from": ["*"], "to": ["printer"], "same_depot": true, "allow": ["tcp:631"]},
    {"from": ["wms"], "from_depots": ["Oslo"], "to": ["payroll"], "allow": ["tcp:*"]},
  ],
  "tests": [
    {"from": "scanner", "to": "payroll", "deny": ["*"]},
    {"from": "scanner", "to": "wms", "allow": ["tcp:443"], "deny": ["tcp:22"]},
    {"from": "wms", "from_depot": "oslo", "to": "payroll", "allow": ["tcp:80"]},
  ],
}`

var genesis = trusttest.New(1, 3).State

func apply(current *trust.Settings, text string) (*trust.Settings, error) {
	file, err := rules.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return file.Apply(current, genesis.Authority())
}

func edited(old, replacement string) string { return strings.Replace(firm, old, replacement, 1) }

func TestAFileAsPeopleSaveItGivesTheSameRules(t *testing.T) {
	want := trusttest.Must(apply(genesis.Settings(), firm))
	for name, text := range map[string]string{
		"a byte order mark":    "\ufeff" + firm,
		"UTF-16":               trusttest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(firm)),
		"Windows line ends":    strings.ReplaceAll(firm, "\n", "\r\n"),
		"old Macs' line ends":  strings.ReplaceAll(firm, "\n", "\r"),
		"upper case":           strings.ReplaceAll(strings.ToUpper(firm), "TRUE", "true"),
		"a comment at the end": firm + " // the end",
		"as it is shown":       trusttest.Must(rules.FileOf(want, genesis.Authority())).Text(),
	} {
		if got, err := apply(want, strings.ReplaceAll(text, "PICKING", "picking")); err != nil || !got.Equal(want) {
			t.Errorf("%s gives other rules, or the error %v", name, err)
		}
	}
}

func TestADepotsAccentsHaveOneSpelling(t *testing.T) {
	spelt := func(depot string) *trust.Settings {
		return trusttest.Must(apply(genesis.Settings(), strings.NewReplacer("Oslo", depot, "oslo", depot).Replace(firm)))
	}
	if !spelt("Malm\u00f6").Equal(spelt("Malmo\u0308")) {
		t.Error("the two spellings give other rules")
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		edited(`"from_depots"`, `"from_depot"`):                                   `line 7: unknown key "from_depot"`,
		edited(`"same_depot": true`, `"same_depot": true, "Same_Depot": false`):   "line 6: duplicate",
		edited(`["scanner"], "to"`, `"scanner", "to"`):                            `line 5: the value at "/rules/0/from" must be a list`,
		edited(`"icmp"]},`, `"icmp"]}`):                                           "line 6, column 5",
		edited(`["Oslo"]`, `[]`):                                                  "rule 3: a list of depots is empty",
		edited(`"from": ["*"]`, `"from": []`):                                     "rule 2: it needs something",
		edited(`, "printer": []`, ``):                                             `rule 2: "printer" is not among`,
		edited(`"printer": []`, `"printer": [], "WMS": []`):                       "is there twice",
		edited(`signer-1`, `signer-9`):                                            `no current signer is called "signer-9"`,
		edited(`tcp:631`, `631`):                                                  `rule 2: "631" names no ports`,
		edited(`tcp:631`, `tcp:65536`):                                            "names no ports",
		edited(`5000-5010`, `5010-5000`):                                          "names no ports",
		edited(`"from": ["wms"]`, `"from": ["*"]`):                                `test 1: rule 3 lets scanner in "oslo" call payroll in one depot on tcp:*`,
		edited(`["printer"]`, `["*"]`):                                            "test 1: rule 2 lets scanner in one depot call payroll in one depot on tcp:631",
		edited(`"from_depot": "oslo", `, ``):                                      "test 3: no rule lets wms in one depot call",
		edited(`, "deny": ["*"]`, ``):                                             "test 1: it needs something",
		`{"tags": {"a": []}, "tests": [{"from": "a", "to": "a", "deny": ["*"]}]}`: "denies nothing",
		"null":                             `no "tags"`,
		strings.Repeat("[", rules.MaxFile): "opening brackets",
		edited(`"rules": [`, `"rules": [`+strings.Repeat(`{"from": ["*"], "to": ["wms"], "allow": ["tcp:1"]},`, 3000)): "the cap is 32768",
	} {
		if _, err := apply(genesis.Settings(), text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want %q", err, want)
		}
	}
}

func TestA4OnlyANetworkThatNeverHadRulesIsOpen(t *testing.T) {
	m := rules.Machine{Tags: trust.TagSet(0)}
	open := trusttest.Must(apply(genesis.Settings(), `{"tags": {"a": []}}`))
	shut := trusttest.Must(apply(open, `{"tags": {"a": []}, "rules": []}`))
	if trusttest.Must(rules.Of(open)).Access(m, m) != nil || !trusttest.Must(rules.Of(shut)).Access(m, m).Equal(new(rules.Access)) {
		t.Error("tags alone must leave a network open, and an empty list of rules must shut it")
	}
	if _, err := apply(shut, `{"tags": {"a": []}}`); err == nil {
		t.Error("a file without rules followed one with rules")
	}
	if unreadable, err := rules.Of(&trust.Settings{AccessRules: "\x01"}); err == nil || len(unreadable.Between(m, m)) > 0 {
		t.Error("rules that cannot be read allow something")
	}
}

func TestTheSecondOfTwoWritersIsRefused(t *testing.T) {
	base := trusttest.Must(apply(genesis.Settings(), firm))
	shown := trusttest.Must(rules.FileOf(base, genesis.Authority())).Text()
	first, second := strings.Replace(shown, "631", "632", 1), strings.Replace(shown, "tcp:443", "tcp:444", 1)
	next := trusttest.Must(apply(base, first))
	if _, err := apply(next, second); !errors.Is(err, rules.ErrStale) {
		t.Errorf("the second writer got %v", err)
	}
	if again, err := apply(next, first); err != nil || !again.Equal(next) {
		t.Errorf("the first writer's repeat got %v", err)
	}
}

func TestApproversReadWhatChanges(t *testing.T) {
	old := trusttest.Must(apply(genesis.Settings(), firm))
	want := []string{
		`Remove the rule that allows scanner to call wms on tcp:443, udp:5000-5010, icmp ("picking").`,
		`Allow scanner to call wms on tcp:443, icmp ("picking").`,
	}
	if got := rules.Describe(old, trusttest.Must(apply(old, edited(`"udp:5000-5010", `, "")))); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	want = []string{"Allow ANY TAGGED MACHINE to call printer within its own depot on tcp:631.", `Allow wms in "oslo" to call payroll on tcp:*.`}
	if got := rules.Describe(genesis.Settings(), old); !strings.HasPrefix(got[0], "BEGIN") || !slices.Equal(got[2:], want) {
		t.Errorf("got %q", got)
	}
}

var tagNames, depotNames = []string{"a", "b", "c"}, []string{"north", "south", "east", "west"}

func some[T any](random *rand.Rand, list []T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(T) bool { return random.IntN(3) > 0 })
}

func randomFile(random *rand.Rand) *rules.File {
	file := &rules.File{Tags: map[string][]string{"a": nil, "b": nil, "c": nil}, Rules: []rules.FileRule{}}
	tags := func() []string { return append(some(random, tagNames), []string{"a", "b", "c", "*"}[random.IntN(4)]) }
	depots := func() []string { return append([]string(nil), some(random, depotNames[:2])...) }
	ports := func() string {
		first := random.IntN(6)
		return fmt.Sprintf("%s:%d-%d", []string{"tcp", "udp"}[random.IntN(2)], first, first+random.IntN(3))
	}
	for range random.IntN(8) {
		file.Rules = append(file.Rules, rules.FileRule{
			From: tags(), FromDepots: depots(), To: tags(), ToDepots: depots(), SameDepot: random.IntN(3) == 0, Allow: []string{ports(), ports()},
		})
	}
	return file
}

func compiled(file *rules.File) *rules.Set {
	return trusttest.Must(rules.Of(trusttest.Must(file.Apply(genesis.Settings(), genesis.Authority()))))
}

func randomMachine(random *rand.Rand) rules.Machine {
	return rules.Machine{Tags: roster.NewTags(some(random, []uint16{0, 1, 2})...), Depot: depotNames[random.IntN(4)]}
}

// modelAllows reads the file as the manual says that it is read.
func modelAllows(file *rules.File, caller, callee rules.Machine, port int) bool {
	picks := func(tags, depots []string, m rules.Machine) bool {
		return (depots == nil || slices.Contains(depots, m.Depot)) &&
			slices.ContainsFunc(m.Tags.Numbers(), func(id uint16) bool { return slices.Contains(tags, "*") || slices.Contains(tags, tagNames[id]) })
	}
	for _, r := range file.Rules {
		for _, word := range r.Allow {
			var first, last int
			if _, err := fmt.Sscanf(word, "tcp:%d-%d", &first, &last); err == nil && first <= port && port <= last &&
				picks(r.From, r.FromDepots, caller) && picks(r.To, r.ToDepots, callee) && (!r.SameDepot || caller.Depot == callee.Depot) {
				return true
			}
		}
	}
	return false
}

func TestP7CompiledRulesAgreeWithAPlainModel(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		file := randomFile(random)
		set := compiled(file)
		for range 100 {
			caller, callee, port := randomMachine(random), randomMachine(random), uint16(random.IntN(9))
			want := modelAllows(file, caller, callee, int(port))
			if set.Between(caller, callee).Has(rules.TCP, port) != want || set.Allowing(caller, callee, rules.Range(rules.TCP, port, port)) >= 0 != want {
				t.Fatalf("seed %d: from %q to %q on port %d, want %v by\n%s", seed, caller, callee, port, want, file.Text())
			}
		}
	}
}

// modelLosses returns the callers and the callees of each loss.
func modelLosses(before, after *rules.Set, members []rules.Member) map[string][2]map[int]bool {
	want := map[string][2]map[int]bool{}
	for i, a := range members {
		for j, b := range members {
			lost := before.Between(rules.Machine{Tags: a.Before, Depot: a.Depot}, rules.Machine{Tags: b.Before, Depot: b.Depot}).
				Without(after.Between(rules.Machine{Tags: a.After, Depot: a.Depot}, rules.Machine{Tags: b.After, Depot: b.Depot}))
			if key := fmt.Sprintf("%q %q %v", a.Before, b.Before, lost); i != j && len(lost) > 0 {
				if want[key][0] == nil {
					want[key] = [2]map[int]bool{{}, {}}
				}
				want[key][0][i], want[key][1][j] = true, true
			}
		}
	}
	return want
}

func TestLossesAgreeWithTryingEveryPair(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		before, after := compiled(randomFile(random)), compiled(randomFile(random))
		if seed%4 == 0 {
			before = nil
		}
		var members []rules.Member
		fleet := map[rules.Member]int{}
		for i := range 25 {
			m := randomMachine(random)
			members = append(members, rules.Member{Before: m.Tags, After: m.Tags, Depot: m.Depot})
			if i%5 == 0 {
				members[i].After = randomMachine(random).Tags
			}
			fleet[members[i]]++
		}
		want := modelLosses(before, after, members)
		losses, _ := rules.Losses(before, after, fleet)
		for _, l := range losses {
			key := fmt.Sprintf("%q %q %v", l.From, l.To, l.Ports)
			if ends := want[key]; len(ends[0]) != l.Callers || len(ends[1]) != l.Callees {
				t.Fatalf("seed %d: %s has %d callers and %d callees, want %v", seed, key, l.Callers, l.Callees, ends)
			}
		}
		if len(losses) != len(want) {
			t.Fatalf("seed %d: %d losses, want %d", seed, len(losses), len(want))
		}
	}
}

func FuzzSet(f *testing.F) {
	settings := trusttest.Must(apply(genesis.Settings(), firm))
	f.Add(settings.AccessRules)
	f.Fuzz(func(t *testing.T, encoded string) {
		next := settings.Clone()
		next.AccessRules = encoded
		if encoded != settings.AccessRules && len(rules.Describe(settings, next)) == 0 {
			t.Error("approvers are told nothing")
		}
		if set, err := rules.Of(next); err == nil && set != nil && set.Encode() != encoded {
			t.Error("the rules have two encodings")
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add(firm)
	f.Fuzz(func(t *testing.T, text string) {
		settings, err := apply(genesis.Settings(), text)
		if err != nil {
			return
		}
		shown := trusttest.Must(rules.FileOf(settings, genesis.Authority())).Text()
		if again, err := apply(settings, shown); err != nil || !again.Equal(settings) {
			t.Errorf("what is shown gives other rules, or the error %v:\n%s", err, shown)
		}
	})
}

// BenchmarkAccess is what 1,000 rules cost a machine for each new peer.
func BenchmarkAccess(b *testing.B) {
	set := new(rules.Set)
	for i := range uint16(1000) {
		from, to := []trust.TagID{trust.TagID(i % 10)}, []trust.TagID{trust.TagID(i / 10 % 10)}
		set.Rules = append(set.Rules, rules.Rule{From: rules.Selector{Tags: from}, To: rules.Selector{Tags: to}, Ports: rules.Range(rules.TCP, 2*i, 2*i)})
	}
	for b.Loop() {
		set.Access(rules.Machine{Tags: trust.TagSet(1), Depot: "oslo"}, rules.Machine{Tags: trust.TagSet(2), Depot: "york"})
	}
	b.ReportMetric(float64(len(set.Encode())), "bytes")
}
