package rules

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tailscale/hujson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFile is the size of the largest file, in bytes.
const MaxFile = 1 << 20

// maxBrackets bounds the depth to which the parser recurses. The most rules that fit a Set need fewer.
const maxBrackets = 50_000

// The signs that a file uses among names.
const (
	anyTag      = "*"
	andTag      = "+"
	groupPrefix = "group:"
)

// A File is the tags and rules as people write them, in JSON with comments.
type File struct {
	// Replaces, unless it is empty, is the Version from which the author began.
	Replaces string `json:"replaces,omitzero"`
	// Mode is "enforce" or "report". A file with rules is enforced unless it says otherwise.
	Mode string `json:"mode,omitzero"`
	// Groups are lists of signers. Tags can name one as "group:NAME".
	Groups map[string][]string `json:"groups,omitzero"`
	// Tags names, for each tag, the signers that may give it to a machine.
	Tags map[string][]string `json:"tags"`
	// Rules is nil in a file that only defines tags. An empty list allows nothing.
	Rules []FileRule `json:"rules,omitzero"`
	Tests []FileTest `json:"tests,omitzero"`

	// lines has the line on which each part of a parsed file begins.
	lines map[part]int
}

// A part is the value of a key at the top of the file, or one item of that value. The zero value is the whole file.
type part struct{ key, item string }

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

// A FileTest is a Test with names in place of numbers.
type FileTest struct {
	From      string   `json:"from"`
	FromDepot string   `json:"from_depot,omitzero"`
	To        string   `json:"to"`
	ToDepot   string   `json:"to_depot,omitzero"`
	Allow     []string `json:"allow,omitzero"`
	Deny      []string `json:"deny,omitzero"`
}

// Parse reads a file. It refuses a key that is unknown or repeated, since a mistyped one could otherwise widen a rule.
func Parse(saved []byte) (*File, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved[:min(len(saved), MaxFile)])
	if err != nil {
		return nil, err
	}
	data := []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded)))
	lineAt := lineFinder(data)
	if len(saved) > MaxFile {
		return nil, fmt.Errorf("line %d: the file passes the limit of %d bytes here", lineAt(len(data)), MaxFile)
	} else if len(bytes.TrimSpace(data)) == 0 {
		return nil, errors.New("line 1: the file is empty")
	} else if at := excessBracket(data); at >= 0 {
		return nil, fmt.Errorf("line %d: the file passes the limit of %d opening brackets here", lineAt(at), maxBrackets)
	}
	tree, err := hujson.Parse(append(data, '\n'))
	if err != nil {
		return nil, errors.New(strings.TrimPrefix(err.Error(), "hujson: "))
	}
	for value := range tree.All() {
		if value.Value.Kind() == 'n' { // a program that writes it for an empty list of depots would widen a rule
			return nil, fmt.Errorf("line %d: null means nothing here; leave the key out, or give it a value", lineAt(value.StartOffset))
		}
	}
	file := &File{lines: linesOf(tree, lineAt)}
	tree.Standardize() // it keeps every offset
	if err := json.Unmarshal(tree.Pack(), file, json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, locate(err, lineAt)
	}
	if file.Tags == nil {
		return nil, fmt.Errorf(`line %d: the file has no "tags"`, lineAt(tree.StartOffset))
	}
	return file, nil
}

// excessBracket returns the offset of the first bracket over the limit, or -1.
func excessBracket(data []byte) int {
	count := 0
	for at, b := range data {
		if b == '[' || b == '{' {
			count++
		}
		if count > maxBrackets {
			return at
		}
	}
	return -1
}

func lineFinder(data []byte) func(offset int) int {
	var ends []int
	end := -1
	for line := range bytes.Lines(data) {
		end += len(line)
		ends = append(ends, end)
	}
	return func(offset int) int {
		before, _ := slices.BinarySearch(ends, offset)
		return max(1, min(before+1, len(ends)))
	}
}

func linesOf(tree hujson.Value, lineAt func(int) int) map[part]int {
	lines := map[part]int{{}: lineAt(tree.StartOffset)}
	top, _ := tree.Value.(*hujson.Object)
	if top == nil {
		return lines
	}
	text := func(name hujson.Value) string {
		literal, _ := name.Value.(hujson.Literal)
		return literal.String()
	}
	for _, member := range top.Members {
		key := strings.ToLower(text(member.Name))
		lines[part{key: key}] = lineAt(member.Name.StartOffset)
		switch value := member.Value.Value.(type) {
		case *hujson.Object:
			for _, item := range value.Members {
				lines[part{key, text(item.Name)}] = lineAt(item.Name.StartOffset)
			}
		case *hujson.Array:
			for i, item := range value.Elements {
				lines[nth(key, i)] = lineAt(item.StartOffset)
			}
		}
	}
	return lines
}

func nth(key string, index int) part { return part{key, strconv.Itoa(index + 1)} }

// at puts an error's place before it.
func (f *File) at(p part, err error) error {
	switch p.key {
	case "rules", "tests":
		err = fmt.Errorf("%s %s: %w", strings.TrimSuffix(p.key, "s"), p.item, err)
	case "tags", "groups":
		err = fmt.Errorf("the %s %.70q: %w", strings.TrimSuffix(p.key, "s"), p.item, err)
	}
	if line := cmp.Or(f.lines[p], f.lines[part{}]); line > 0 {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// locate words a decoder's error for the file's author.
func locate(err error, lineAt func(int) int) error {
	if e, is := errors.AsType[*jsontext.SyntacticError](err); is {
		return fmt.Errorf("line %d: %w at %.100q", lineAt(int(e.ByteOffset)), e.Err, e.JSONPointer)
	}
	e, is := errors.AsType[*json.SemanticError](err)
	switch {
	case !is || e.GoType == nil:
		return err
	case errors.Is(err, json.ErrUnknownName):
		var keys []string
		for field := range e.GoType.Fields() {
			if field.IsExported() {
				keys = append(keys, strings.TrimSuffix(field.Tag.Get("json"), ",omitzero"))
			}
		}
		return fmt.Errorf("line %d: unknown key %.63q; the keys here are %s", lineAt(int(e.ByteOffset)), e.JSONPointer.LastToken(), strings.Join(keys, ", "))
	}
	shapes := map[reflect.Kind]string{
		reflect.Slice: "a list in square brackets", reflect.String: "a text in quotes", reflect.Bool: "true or false",
		reflect.Map: "an object in braces", reflect.Struct: "an object in braces",
	}
	return fmt.Errorf("line %d: the value at %.100q must be %s", lineAt(int(e.ByteOffset)), e.JSONPointer, shapes[e.GoType.Kind()])
}
