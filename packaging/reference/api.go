package main

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const specificationFile = "internal/operator/api/openapi.yaml"

// A specification holds the parts of an OpenAPI document that the page shows.
type specification struct {
	Info       struct{ Description string }
	Paths      ordered[ordered[operation]]
	Components struct {
		Parameters map[string]parameter
		Responses  map[string]message
		Schemas    ordered[schema]
	}
}

type operation struct {
	Summary     string
	Security    []struct{ Permit []string }
	Parameters  []parameter
	RequestBody message `yaml:"requestBody"`
	Responses   ordered[message]
}

type parameter struct {
	Ref                   string `yaml:"$ref"`
	Name, In, Description string
	Required              bool
	Schema                schema
}

// A message is the body of a request or a response.
type message struct {
	Description string
	Content     ordered[struct{ Schema schema }]
}

type schema struct {
	Ref                                string `yaml:"$ref"`
	Type, Format, Pattern, Description string
	Minimum, Maximum, Default          string
	Enum, Examples, Required           []string
	Items                              *schema
	AllOf                              []schema `yaml:"allOf"`
	Properties                         ordered[schema]
}

// ordered is a YAML mapping that keeps the order in which its author wrote it.
type ordered[T any] []entry[T]

type entry[T any] struct {
	name  string
	value T
}

func (o *ordered[T]) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d is not a mapping", node.Line)
	}
	for pair := range slices.Chunk(node.Content, 2) {
		next := entry[T]{name: pair[0].Value}
		if err := pair[1].Decode(&next.value); err != nil {
			return err
		}
		*o = append(*o, next)
	}
	return nil
}

func apiPage(repository string) (*page, error) {
	text, err := os.ReadFile(filepath.Join(repository, specificationFile))
	if err != nil {
		return nil, err
	}
	var spec specification
	if err := yaml.Unmarshal(text, &spec); err != nil {
		return nil, fmt.Errorf("%s: %w", specificationFile, err)
	}
	p := newPage("API reference")
	p.paragraph("This page lists the operations and fields of [openapi.yaml](../../%s). [The HTTP API](../api.md) shows them in use.", specificationFile)
	p.paragraph("%s", spec.Info.Description)
	for _, route := range spec.Paths {
		for _, method := range route.value {
			p.paragraph("## %s %s", strings.ToUpper(method.name), route.name)
			spec.describeOperation(p, method.value)
		}
	}
	p.paragraph("## Errors")
	describeMessage(p, "Any operation can fail", spec.Components.Responses["Failure"])
	p.paragraph("## Types")
	for _, named := range spec.Components.Schemas {
		p.paragraph("### %s", named.name)
		p.paragraph("Type: %s.", named.value.kind())
		describeFields(p, named.value)
	}
	return p, nil
}

func (spec *specification) describeOperation(p *page, op operation) {
	p.paragraph("%s", op.Summary)
	var scopes []string
	for _, choice := range op.Security {
		scopes = append(scopes, choice.Permit...)
	}
	if len(scopes) > 0 {
		p.line("The permit needs the scope `%s`.", strings.Join(scopes, "` or `"))
	}
	if len(op.Parameters) > 0 {
		p.table("Parameter", "In", "Type", "Meaning")
	}
	for _, given := range op.Parameters {
		if given.Ref != "" {
			given = spec.Components.Parameters[path.Base(given.Ref)]
		}
		p.row(fieldName(given.Name, given.Required), given.In, given.Schema.kind(), given.Description)
	}
	describeMessage(p, "Request", op.RequestBody)
	for _, response := range op.Responses {
		describeMessage(p, "Response "+response.name, response.value)
	}
}

// describeMessage adds nothing for a message that has no content of its own.
func describeMessage(p *page, title string, m message) {
	for _, content := range m.Content {
		p.paragraph("**%s** (`%s`, %s). %s", title, content.name, content.value.Schema.kind(), m.Description)
		describeFields(p, content.value.Schema)
	}
}

func describeFields(p *page, s schema) {
	if len(s.Properties) > 0 {
		p.table("Field", "Type", "Meaning")
	}
	for _, field := range s.Properties {
		p.row(fieldName(field.name, slices.Contains(s.Required, field.name)), field.value.kind(), field.value.Description)
	}
}

func fieldName(name string, required bool) string {
	if required {
		return "`" + name + "` (required)"
	}
	return "`" + name + "`"
}

// kind says in a few words which values the schema allows.
func (s schema) kind() string {
	switch {
	case s.Ref != "":
		return link(path.Base(s.Ref))
	case s.Items != nil:
		return "array of " + s.Items.kind()
	}
	text := cmp.Or(s.Type, "object")
	for _, part := range s.AllOf {
		text += ", with the fields of " + part.kind()
	}
	for _, detail := range []struct{ label, value string }{
		{"in the format", s.Format},
		{"matching", s.Pattern},
		{"one of", strings.Join(s.Enum, "`, `")},
		{"such as", strings.Join(s.Examples, "`, `")},
		{"at least", s.Minimum},
		{"at most", s.Maximum},
		{"by default", s.Default},
	} {
		if detail.value != "" {
			text += fmt.Sprintf(", %s `%s`", detail.label, detail.value)
		}
	}
	return text
}
