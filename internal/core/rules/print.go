package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Version names a Set, with its tags.
func (s *Set) Version() string {
	return trust.HashOf("access rules", codec.Func(func(c *codec.Coder) {
		codec.List(c, &s.Tags, trust.MaxTags)
		s.Code(c)
	})).String()[:12]
}

// File returns the file that compiles to the Set. It leaves out the granters that have been removed.
func (s *Set) File(authority *trust.Authority) *File {
	file := &File{Replaces: s.Version(), Tags: map[string][]string{}}
	for id, tag := range s.Tags {
		file.Tags[tag.Name] = s.granterNames(trust.TagID(id), authority)
	}
	if len(s.Groups) > 0 {
		file.Groups = map[string][]string{}
	}
	for _, g := range s.Groups {
		file.Groups[g.Name] = SignerNames(authority, g.Members)
	}
	if s.Mode == Open {
		return file
	}
	file.Mode, file.Rules = s.Mode.String(), []FileRule{}
	for _, r := range s.Rules {
		file.Rules = append(file.Rules, FileRule{r.Name, s.choices(r.From), r.From.Depots, s.choices(r.To), r.To.Depots, r.SameDepot, r.Ports.Words()})
	}
	for _, t := range s.Tests {
		file.Tests = append(file.Tests, FileTest{
			s.choices(t.From)[0], strings.Join(t.From.Depots, ""), s.choices(t.To)[0], strings.Join(t.To.Depots, ""), t.Allow.Words(), t.Deny.Words(),
		})
	}
	return file
}

// granterNames names a group only if all its members are granters of the tag.
func (s *Set) granterNames(id trust.TagID, authority *trust.Authority) []string {
	names, granters := []string{}, s.Tags[id].Granters
	rest := slices.Clone(granters)
	for _, g := range s.Groups {
		if slices.Contains(g.Grants, id) && !slices.ContainsFunc(g.Members, func(m trust.SignerID) bool { return !slices.Contains(granters, m) }) {
			names = append(names, groupPrefix+g.Name)
			rest = slices.DeleteFunc(rest, func(m trust.SignerID) bool { return slices.Contains(g.Members, m) })
		}
	}
	return append(names, SignerNames(authority, rest)...)
}

// SignerNames names those of some signers that are current.
func SignerNames(authority *trust.Authority, ids []trust.SignerID) []string {
	names := []string{}
	for _, id := range ids {
		if signer := authority.Active(id); signer != nil {
			names = append(names, signer.Name)
		}
	}
	return names
}

// TagNames returns the names of a machine's tags, sorted.
func (s *Set) TagNames(tags roster.Tags) (names []string) {
	for _, id := range tags.Numbers() {
		if int(id) < len(s.Tags) {
			names = append(names, s.Tags[id].Name)
		}
	}
	slices.Sort(names)
	return names
}

// choices returns a selector's alternatives as a file has them.
func (s *Set) choices(selector Selector) (choices []string) {
	if len(selector.Tags) == 0 {
		return []string{anyTag}
	}
	for _, tags := range selector.Tags {
		choices = append(choices, strings.Join(s.TagNames(tags), andTag))
	}
	return choices
}

// Text prints the file with one group, tag, rule or test on each line.
func (f *File) Text() string {
	var text strings.Builder
	text.WriteString("{\n")
	for _, pair := range [][2]string{{"replaces", f.Replaces}, {"mode", f.Mode}} {
		if pair[1] != "" {
			fmt.Fprintf(&text, "  %q: %s,\n", pair[0], oneLine(pair[1]))
		}
	}
	writeObject(&text, "groups", f.Groups)
	writeObject(&text, "tags", f.Tags)
	writeList(&text, "rules", f.Rules)
	writeList(&text, "tests", f.Tests)
	return text.String() + "}\n"
}

func writeObject(text *strings.Builder, key string, object map[string][]string) {
	if object == nil {
		return
	}
	fmt.Fprintf(text, "  %q: {\n", key)
	for _, name := range slices.Sorted(maps.Keys(object)) {
		fmt.Fprintf(text, "    %s: %s,\n", oneLine(name), oneLine(object[name]))
	}
	text.WriteString("  },\n")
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
