package cli

import (
	"errors"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/sheet"
)

// tagColumns are the headings under which a CSV file may have tags.
var tagColumns = []string{"tags", "tag"}

// splitTags reads a list of tags as people type it, and returns them sorted.
func splitTags(texts ...string) []string {
	separator := func(r rune) bool { return r == ',' || r == ';' || r == '+' || unicode.IsSpace(r) }
	return slices.Compact(slices.Sorted(strings.FieldsFuncSeq(trust.FoldName(strings.Join(texts, ",")), separator)))
}

func tagsInRow(row sheet.Row) []string {
	return splitTags(row.Get(tagColumns[0]), row.Get(tagColumns[1]))
}

// tagsCell lists tags in a table or a CSV file.
func tagsCell(tags []string) string { return strings.Join(tags, ",") }

// andCell returns a table's row, with a last cell only if that column is shown.
func andCell(shown bool, last string, cells ...any) []any {
	if shown {
		return append(cells, last)
	}
	return cells
}

// A tagList is a flag that may be repeated, and may hold several tags.
type tagList []string

func tagsFlag(cmd *cobra.Command, tags *[]string, name, usage string) {
	cmd.Flags().Var((*tagList)(tags), name, usage)
}

func (l *tagList) Type() string   { return "tags" }
func (l *tagList) String() string { return tagsCell(*l) }

func (l *tagList) Set(text string) error {
	if len(splitTags(text)) == 0 {
		return errors.New("it names no tag")
	}
	*l = splitTags(append(*l, text)...)
	return nil
}

// These make it a pflag.SliceValue, which may be repeated.

func (l *tagList) Append(text string) error { return l.Set(text) }
func (l *tagList) GetSlice() []string       { return *l }

func (l *tagList) Replace(texts []string) error {
	*l = splitTags(texts...)
	return nil
}

// checkTagsOf refuses tokens with tags that the network lacks, or that would break a test of the rules.
func (a *app) checkTagsOf(requests []control.TokenRequest) error {
	sets := make([][]string, len(requests))
	for i := range requests {
		sets[i] = requests[i].Tags
	}
	return a.service(a.signer()).CheckTags(a.ctx, sets...)
}

// tagsForSheet returns the network's tags, or nil if a table's tags are not to be read.
func (a *app) tagsForSheet(s tokenSheet, table *sheet.Table) (*control.Rules, error) {
	if len(table.Has(tagColumns...)) == 0 || slices.ContainsFunc(tagColumns, s.ignores) {
		return nil, nil
	} else if err := a.catchUp(); err != nil {
		return nil, err
	}
	current, err := call(a, a.signer(), control.RulesRoute, control.None{})
	if err == nil && len(current.Tags) == 0 && slices.ContainsFunc(table.Rows, func(row sheet.Row) bool { return len(tagsInRow(row)) > 0 }) {
		err = invalid("%s gives tags, but this network has no tags and no access rules for them, so every machine could call every other", s.path).
			WithHint("run `meshlock rules set` first, or pass --ignore-column %s if those are another program's", table.Has(tagColumns...)[0])
	}
	return &current, err
}
