package rules_test

import (
	"bytes"
	"errors"
	"fmt"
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
  "groups": {"staff": ["signer-0", "signer-1"]}, // Who may grant each tag.
  "tags": {"scanner": ["group:staff", "signer-2"], "wms": ["signer-0"], "live": [], "payroll": [], "printer": []},
  "rules": [
    {"name": "picking", "from": ["scanner"], "to": ["wms+live"], "allow": ["tcp:443", "udp:5000-5010", "icmp"]},
    {"from": ["*"], "to": ["printer"], "same_depot": true, "allow": ["tcp:631"]},
    {"name": "wages", "from": ["wms"], "from_depots": ["Oslo"], "to": ["payroll"], "allow": ["tcp:*"]},
  ],
  "tests": [
    {"from": "scanner", "to": "payroll", "deny": ["*"]},
    {"from": "scanner", "to": "live+wms", "allow": ["tcp:443"], "deny": ["tcp:22"]},
    {"from": "wms", "from_depot": "oslo", "to": "payroll", "allow": ["tcp:80"]},
  ],
}`

var (
	authority = trusttest.New(1, 3).State.Authority()
	open      = new(rules.Set)
)

func compile(current *rules.Set, text string) (*rules.Set, error) {
	file, err := rules.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return file.Compile(current, authority)
}

func edited(old, replacement string) string { return strings.Replace(firm, old, replacement, 1) }

func tagged(s *rules.Set, names ...string) roster.Tags {
	var numbers []uint16
	for _, name := range names {
		numbers = append(numbers, uint16(slices.IndexFunc(s.Tags, func(t trust.Tag) bool { return t.Name == name })))
	}
	return roster.NewTags(numbers...)
}

func TestAFileAsPeopleSaveItGivesTheSameRules(t *testing.T) {
	want := trusttest.Must(compile(open, firm))
	for name, text := range map[string]string{
		"a byte order mark":    "\ufeff" + firm,
		"UTF-16":               trusttest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(firm)),
		"Windows line ends":    strings.ReplaceAll(firm, "\n", "\r\n"),
		"old Macs' line ends":  strings.ReplaceAll(firm, "\n", "\r"),
		"upper case":           strings.NewReplacer("TRUE", "true", "PICKING", "picking", "WAGES", "wages").Replace(strings.ToUpper(firm)),
		"a comment at the end": firm + " // the end",
		"as it is shown":       want.File(authority).Text(),
	} {
		if got, err := compile(want, text); err != nil || got.Version() != want.Version() {
			t.Errorf("%s gives other rules, or the error %v", name, err)
		}
	}
}

func TestADepotsAccentsHaveOneSpelling(t *testing.T) {
	spelt := func(depot string) string {
		return trusttest.Must(compile(open, strings.NewReplacer("Oslo", depot, "oslo", depot).Replace(firm))).Version()
	}
	if spelt("Malm\u00f6") != spelt("Malmo\u0308") {
		t.Error("the two spellings give other rules")
	}
}

// manyRules returns a file in which rule N is on line N+1.
func manyRules(count int) string {
	var text strings.Builder
	text.WriteString(`{"tags": {"a": [], "b": []}, "rules": [` + "\n")
	for i := range count {
		fmt.Fprintf(&text, `{"name": "%040d", "from": ["a"], "to": ["b"], "allow": ["tcp:%d"]},`+"\n", i, i)
	}
	return text.String() + "]}"
}

func TestAThousandRulesFit(t *testing.T) {
	set := trusttest.Must(compile(open, manyRules(1000)))
	if again, err := rules.Decode(set.Tags, set.Encode()); err != nil || len(again.Rules) != 1000 {
		t.Errorf("they decode with the error %v", err)
	}
}

func TestABadFileIsRefusedWithItsLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		edited(`"from_depots"`, `"from_depot"`):                                   `line 7: unknown key "from_depot"`,
		edited(`"same_depot": true`, `"same_depot": true, "Same_Depot": false`):   "line 6: duplicate",
		edited(`["scanner"], "to"`, `"scanner", "to"`):                            `line 5: the value at "/rules/0/from" must be a list`,
		edited(`"icmp"]},`, `"icmp"]}`):                                           "line 6, column 5",
		edited(`["Oslo"]`, `[]`):                                                  "line 7: rule 3: a list of depots is empty",
		edited(`["Oslo"]`, `null`):                                                "line 7: null",
		edited(`"from": ["*"]`, `"from": []`):                                     "line 6: rule 2: it needs something",
		edited(`, "printer": []`, ``):                                             `line 6: rule 2: "printer" is not among`,
		edited(`wms+live`, `wms+`):                                                `line 5: rule 1: "" is not among`,
		edited(`"wages"`, `"picking"`):                                            `line 7: rule 3: an earlier rule is called "picking"`,
		edited(`"printer": []`, `"printer": [], "WMS": []`):                       `line 3: the tag "wms": it is there twice`,
		edited(`signer-1`, `signer-9`):                                            `line 2: the group "staff": no signer is called "signer-9"`,
		edited(`group:staff`, `group:stuff`):                                      `line 3: the tag "scanner": "stuff" is not among`,
		edited(`"rules"`, `"mode": "reprot", "rules"`):                            `line 4: the mode is "reprot"`,
		edited(`tcp:631`, `631`):                                                  `line 6: rule 2: "631" names no ports`,
		edited(`tcp:631`, `tcp:65536`):                                            "line 6: rule 2: \"tcp:65536\" names no ports",
		edited(`5000-5010`, `5010-5000`):                                          "line 5: rule 1: \"udp:5010-5000\" names no ports",
		edited(`"from": ["wms"]`, `"from": ["*"]`):                                `line 10: test 1: the rule "wages" lets scanner in "oslo" call payroll in one depot on tcp:*`,
		edited(`["printer"]`, `["*"]`):                                            "lets scanner in one depot call payroll in one depot on tcp:631",
		edited(`"from_depot": "oslo", `, ``):                                      "line 12: test 3: no rule lets wms in one depot call",
		edited(`, "deny": ["*"]`, ``):                                             "line 10: test 1: it needs",
		`{"tags": {"a": []}, "tests": [{"from": "a", "to": "a", "deny": ["*"]}]}`: `line 1: a file with a "mode" or "tests" needs "rules"`,
		"":                                  "line 1: the file is empty",
		"{}":                                `line 1: the file has no "tags"`,
		"\n" + strings.Repeat("[", 100_000): "line 2: the file passes the limit of 50000 opening brackets",
		manyRules(20_000):                   "the file passes the limit of 1048576 bytes",
		manyRules(2000):                     "line 1193: rule 1192: the signed rules pass the limit",
	} {
		if _, err := compile(open, text); err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "line ") {
			t.Errorf("got the error %v, want %q", err, want)
		}
	}
}

func TestA4OnlyANetworkThatNeverHadRulesIsOpen(t *testing.T) {
	m := rules.Machine{Tags: roster.NewTags(0)}
	tagsOnly := trusttest.Must(compile(open, `{"tags": {"a": []}}`))
	shut := trusttest.Must(compile(tagsOnly, `{"tags": {"a": []}, "rules": []}`))
	reporting := trusttest.Must(compile(tagsOnly, `{"mode": "report", "tags": {"a": []}, "rules": []}`))
	if tagsOnly.Access(m, m) != nil || !shut.Access(m, m).Equal(new(rules.Access)) || !reporting.Access(m, m).Equal(&rules.Access{ReportOnly: true}) {
		t.Error("tags alone must leave a network open, and an empty list of rules must allow nothing")
	}
	if _, err := compile(shut, `{"tags": {"a": []}}`); err == nil {
		t.Error("a file without rules followed one with rules")
	}
	if unreadable, err := rules.Decode(nil, "\x01"); err == nil || !unreadable.Access(m, m).Equal(new(rules.Access)) {
		t.Error("rules that cannot be read allow something")
	}
}

func TestA2ASecondTagDefeatsNoTest(t *testing.T) {
	set := trusttest.Must(compile(open, firm))
	both, payroll := tagged(set, "scanner", "wms"), tagged(set, "payroll")
	if failure, _ := errors.AsType[*rules.Failure](set.Check([]roster.Tags{both})); failure == nil || failure.Test != 0 || failure.Caller != both {
		t.Errorf("the tests give %v", failure)
	}
	access := set.Access(rules.Machine{Tags: both, Depot: "oslo"}, rules.Machine{Tags: payroll, Depot: "oslo"})
	if len(access.Out) > 0 || access.RuleOut(rules.TCP, 80) != "" {
		t.Errorf("a machine with both tags may call %v", access.Out)
	}
}

func TestARuleKeepsItsNameWhenOthersChange(t *testing.T) {
	first := trusttest.Must(compile(open, firm))
	second := trusttest.Must(compile(first, edited(`"rules": [`, `"rules": [{"from": ["wms"], "to": ["wms"], "allow": ["icmp"]},`)))
	caller, callee := rules.Machine{Tags: tagged(first, "scanner"), Depot: "York"}, rules.Machine{Tags: tagged(first, "printer"), Depot: "york"}
	was, now := first.Access(caller, callee), second.Access(callee, caller)
	if name := was.RuleOut(rules.TCP, 631); name == "" || name != now.RuleIn(rules.TCP, 631) {
		t.Errorf("it was %q, and is %q", name, now.RuleIn(rules.TCP, 631))
	}
}

func TestTheSecondOfTwoWritersIsRefused(t *testing.T) {
	base := trusttest.Must(compile(open, firm))
	shown := base.File(authority).Text()
	first, second := strings.Replace(shown, "tcp:631", "tcp:632", 1), strings.Replace(shown, "5010", "5011", 1)
	next := trusttest.Must(compile(base, first))
	if _, err := compile(next, second); !errors.Is(err, rules.ErrStale) {
		t.Errorf("the second writer got %v", err)
	}
	if again, err := compile(next, first); err != nil || again.Version() != next.Version() {
		t.Errorf("the first writer's repeat got %v", err)
	}
	if _, err := compile(next, strings.Replace(first, `"enforce"`, `"report"`, 1)); err != nil {
		t.Errorf("the first writer's change of mode got %v", err)
	}
}

func TestARemovedGranterSpoilsNoFile(t *testing.T) {
	later := authority.Next()
	later.Signers[0].HandOver = &trust.HandOver{Successor: 1}
	set, err := trusttest.Must(rules.Parse([]byte(firm))).Compile(open, &later)
	if err != nil || len(set.Tags[tagged(set, "wms").Numbers()[0]].Granters) > 0 {
		t.Errorf("got %v and the error %v", set, err)
	}
}

func TestApproversReadWhatChanges(t *testing.T) {
	old := trusttest.Must(compile(open, firm))
	next := trusttest.Must(compile(old, strings.NewReplacer(`"udp:5000-5010", `, "", `"rules"`, `"mode": "report", "rules"`, `, "signer-1"`, "", "tcp:22", "tcp:23").Replace(firm)))
	want := []string{
		"STOP ENFORCING the access rules: EVERY MACHINE CAN CALL EVERY OTHER on every port.",
		"Have the tag scanner granted by signer-0, signer-2, instead of signer-0, signer-1, signer-2.",
		`Remove the rule that allows scanner to call live+wms on tcp:443, udp:5000-5010, icmp ("picking").`,
		`Allow scanner to call live+wms on tcp:443, icmp ("picking").`,
		"Remove the test that expects scanner to call live+wms on tcp:443, and forbids it on tcp:22.",
		"Add a test that expects scanner to call live+wms on tcp:443, and forbids it on tcp:23.",
	}
	if got := rules.Describe(old, next, authority); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestNothingThatNoFileCouldSayIsHiddenFromApprovers(t *testing.T) {
	future := &rules.Set{Tags: []trust.Tag{{Name: "admin", Granters: []trust.SignerID{7}}}}
	if lines := rules.Describe(open, future, authority); len(lines) != 1 || !strings.Contains(lines[0], "FUTURE SIGNER NUMBER 7") {
		t.Errorf("got %q", lines)
	}
	if open.CheckSuccessor(&rules.Set{Tags: []trust.Tag{{Name: "till+admin"}}}) == nil {
		t.Error("one tag may read as two")
	}
}

func FuzzSet(f *testing.F) {
	set := trusttest.Must(compile(open, firm))
	f.Add(set.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		next, err := rules.Decode(set.Tags, encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(next.Encode(), encoded) {
			t.Error("the rules have two encodings")
		}
		if !bytes.Equal(encoded, set.Encode()) && len(rules.Describe(set, next, authority)) == 0 {
			t.Error("approvers are told nothing")
		}
		if _, err := rules.Parse([]byte(next.File(authority).Text())); err != nil {
			t.Errorf("what is shown cannot be read: %v", err)
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add(firm)
	f.Fuzz(func(t *testing.T, text string) {
		set, err := compile(open, text)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "line ") {
				t.Errorf("the error has no line: %v", err)
			}
			return
		}
		signed := trusttest.Must(rules.Decode(set.Tags, set.Encode()))
		shown := signed.File(authority).Text()
		if again, err := compile(set, shown); err != nil || again.Version() != set.Version() {
			t.Errorf("what is shown gives other rules, or the error %v:\n%s", err, shown)
		}
	})
}

func TestARuleForEachOfManyDepotsLeavesRoomForManySetsOfTags(t *testing.T) {
	var each []string
	for i := range 300 {
		each = append(each, fmt.Sprintf(`{"from": ["a"], "from_depots": ["d%d"], "to": ["b"], "to_depots": ["d%[1]d", "d0"], "allow": ["tcp:443"]}`, i))
	}
	set := trusttest.Must(compile(open, `{"tags": {"a": [], "b": [], "c": []}, "tests": [{"from": "a", "to": "b", "deny": ["tcp:22"]}], "rules": [`+strings.Join(each, ",")+`]}`))
	if err := set.Check([]roster.Tags{tagged(set, "a", "c"), tagged(set, "b", "c"), tagged(set, "a", "b", "c")}); err != nil {
		t.Error(err)
	}
}

func TestTagsThatTheSettingsCannotHoldAreRefusedWithALine(t *testing.T) {
	for count, fits := range map[int]bool{400: true, 600: false} {
		var tags []string
		for i := range count {
			tags = append(tags, fmt.Sprintf(`"%060d": []`, i))
		}
		file := trusttest.Must(rules.Parse([]byte(`{"tags": {` + strings.Join(tags, ",\n") + `}}`)))
		if err := file.CheckRoom(trusttest.Must(file.Compile(open, authority)), trust.Settings{}); (err == nil) != fits || !fits && !strings.HasPrefix(err.Error(), "line 5") {
			t.Errorf("%d tags: %v", count, err)
		}
	}
}
