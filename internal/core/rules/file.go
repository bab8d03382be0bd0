package rules

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tailscale/hujson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meshlock/internal/core/trust"
)

// MaxFile is the size of the largest file, in bytes.
const MaxFile = 1 << 20

// maxBrackets bounds the depth to which the parser recurses. The most rules that fit the settings need under half as many.
const maxBrackets = 50_000

// anyTag selects every machine that has a tag.
const anyTag = "*"

// A File is the tags and rules as people write them, in JSON with comments.
type File struct {
	// Replaces, unless it is empty, is the Version from which the author began.
	Replaces string `json:"replaces,omitzero"`
	// Tags names, for each tag, the signers that may give it to a machine.
	Tags map[string][]string `json:"tags"`
	// Rules is nil in a file that only defines tags. An empty list allows nothing.
	Rules []FileRule `json:"rules,omitzero"`
	Tests []Test     `json:"tests,omitzero"`
}

// A FileRule is a Rule with names in place of numbers.
type FileRule struct {
	Name       string   `json:"name,omitzero"`
	From       []string `json:"from"`
	FromDepots []string `json:"from_depots,omitzero"`
	To         []string `json:"to"`
	ToDepots   []string `json:"to_depots,omitzero"`
	SameDepot  bool     `json:"same_depot,omitzero"`
	Allow      []string `json:"allow"`
}

// A Test says what a machine with one tag may and may not call on a machine with another. It must hold in every depot that it leaves open.
type Test struct {
	From      string   `json:"from"`
	FromDepot string   `json:"from_depot,omitzero"`
	To        string   `json:"to"`
	ToDepot   string   `json:"to_depot,omitzero"`
	Allow     []string `json:"allow,omitzero"`
	Deny      []string `json:"deny,omitzero"`
}

// Parse reads a file. It refuses a key that is unknown or repeated, since a mistyped one could otherwise widen a rule.
func Parse(data []byte) (*File, error) {
	if len(data) > MaxFile || bytes.Count(data, []byte("["))+bytes.Count(data, []byte("{")) > maxBrackets {
		return nil, fmt.Errorf("a file of rules has at most %d bytes and %d opening brackets", MaxFile, maxBrackets)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data))
	data, err = hujson.Standardize([]byte(text + "\n")) // it keeps every offset
	if err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "hujson: "))
	}
	file := new(File)
	if err := json.Unmarshal(data, file, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, locate(data, err)
	}
	if file.Tags == nil {
		return nil, errors.New(`the file has no "tags"`)
	}
	return file, nil
}

// locate words an error for the file's author.
func locate(data []byte, err error) error {
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n")) }
	if e, is := errors.AsType[*jsontext.SyntacticError](err); is {
		return fmt.Errorf("line %d: %w at %q", line(e.ByteOffset), e.Err, e.JSONPointer)
	}
	e, is := errors.AsType[*json.SemanticError](err)
	switch {
	case !is || e.GoType == nil:
		return err
	case errors.Is(err, json.ErrUnknownName):
		var keys []string
		for field := range e.GoType.Fields() {
			keys = append(keys, strings.TrimSuffix(field.Tag.Get("json"), ",omitzero"))
		}
		return fmt.Errorf("line %d: unknown key %.63q; the keys here are %s", line(e.ByteOffset), e.JSONPointer.LastToken(), strings.Join(keys, ", "))
	}
	shapes := map[reflect.Kind]string{
		reflect.Slice: "a list in square brackets", reflect.String: "a text in quotes", reflect.Bool: "true or false",
		reflect.Map: "an object in braces", reflect.Struct: "an object in braces",
	}
	return fmt.Errorf("line %d: the value at %q must be %s", line(e.ByteOffset), e.JSONPointer, shapes[e.GoType.Kind()])
}

// Version names the tags and rules of some settings.
func Version(s *trust.Settings) string {
	return trust.HashOf("access rules", &trust.Settings{Tags: s.Tags, AccessRules: s.AbridgedRules()}).String()[:12]
}

// FileOf returns the file that compiles to some settings. It leaves out the granters that have been removed.
func FileOf(s *trust.Settings, authority *trust.Authority) (*File, error) {
	file := &File{Replaces: Version(s), Tags: map[string][]string{}}
	for _, tag := range s.Tags {
		file.Tags[tag.Name] = []string{}
		for _, id := range tag.Granters {
			if signer := authority.Active(id); signer != nil {
				file.Tags[tag.Name] = append(file.Tags[tag.Name], signer.Name)
			}
		}
	}
	set, err := Of(s)
	if set != nil {
		file.Rules = []FileRule{}
		for _, r := range set.Rules {
			file.Rules = append(file.Rules, FileRule{r.Name, r.From.names(s), r.From.Depots, r.To.names(s), r.To.Depots, r.SameDepot, r.Ports.Words()})
		}
	}
	return file, err
}

func (s *Selector) names(settings *trust.Settings) (names []string) {
	if len(s.Tags) == 0 {
		return []string{anyTag}
	}
	for _, id := range s.Tags {
		names = append(names, settings.Tags[id].Name)
	}
	return names
}

// Text prints the file with one tag, rule or test on each line.
func (f *File) Text() string {
	var text strings.Builder
	text.WriteString("{\n")
	if f.Replaces != "" {
		fmt.Fprintf(&text, "  \"replaces\": %s,\n", oneLine(f.Replaces))
	}
	var tags []string
	for name, granters := range f.Tags {
		tags = append(tags, fmt.Sprintf("    %s: %s,\n", oneLine(name), oneLine(granters)))
	}
	slices.Sort(tags)
	fmt.Fprintf(&text, "  \"tags\": {\n%s  },\n", strings.Join(tags, ""))
	writeList(&text, "rules", f.Rules)
	writeList(&text, "tests", f.Tests)
	return text.String() + "}\n"
}

func writeList[T any](text *strings.Builder, key string, list []T) {
	if list == nil {
		return
	}
	fmt.Fprintf(text, "  %q: [\n", key)
	for _, item := range list {
		fmt.Fprintf(text, "    %s,\n", oneLine(item))
	}
	text.WriteString("  ],\n")
}

func oneLine[T any](value T) []byte {
	line, _ := json.Marshal(value, jsontext.SpaceAfterColon(true), jsontext.SpaceAfterComma(true)) // it holds only valid text
	return line
}
