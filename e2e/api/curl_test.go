// Package api calls a signer's HTTP API with the real curl, and holds every answer to the OpenAPI document.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"meshlock/e2e/harness"
	"meshlock/e2e/short"
	"meshlock/internal/operator/api"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

const apiPort = 7414

func TestMain(m *testing.M) {
	short.Only("TestCurlAndAPermitEnrolRevokeConfirmAndReadTheEvents")
	os.Exit(harness.Main(m))
}

// A firm is a network whose first signer serves the API.
type firm struct {
	*localnet.Network
	t      *testing.T
	ctx    context.Context
	signer *localnet.Node
}

func newFirm(t *testing.T, initFlags ...string) *firm {
	t.Parallel()
	f := &firm{Network: harness.Network(t, 1, 4, initFlags...), t: t, ctx: harness.Context(t)}
	f.signer = f.Signers[0]
	f.restartSigner()
	f.must(f.signer.AwaitReady(f.ctx))
	return f
}

func (f *firm) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *firm) restartSigner(flags ...string) {
	f.signer.Kill()
	f.must(f.signer.Start(append(flags, "--api", f.signer.At(apiPort))...))
}

func (f *firm) run(node *localnet.Node, args ...string) string {
	f.t.Helper()
	return string(harness.Must(node.Run(f.ctx, "", args...))(f.t))
}

func (f *firm) join(depot string, names ...string) {
	for _, name := range names {
		harness.Must(harness.Join(f.ctx, f.Network, f.Signers[1], name, depot))(f.t)
	}
	f.must(harness.Settle(f.ctx, f.Network))
}

// A caller has curl and a permit's file, and nothing else.
type caller struct {
	*firm
	file, header string
}

func (f *firm) permit(label string, flags ...string) *caller {
	text := f.run(f.signer, append([]string{"permit", "create", label}, flags...)...)
	c := &caller{f, filepath.Join(f.Dir, label+".permit"), regexp.MustCompile(`(?m)^Authorization.*`).FindString(text)}
	f.must(os.WriteFile(c.file, []byte(text), 0o600))
	return c
}

func (c *caller) curl(path string, args ...string) *exec.Cmd {
	args = append([]string{"-q", "-sS", "--noproxy", "*", "--cacert", c.file, "-H", c.header, "https://" + c.signer.At(apiPort) + path}, args...)
	return exec.CommandContext(c.ctx, "curl", args...)
}

type answer struct {
	// status is 0 if curl failed.
	status int
	body   []byte
}

// try makes one request, which is a POST if it has a body, unless the arguments make it a DELETE.
func (c *caller) try(path, body string, args ...string) answer {
	method := "get"
	if body != "" {
		method, args = "post", append(args, "-d", body)
	} else if slices.Contains(args, "DELETE") {
		method = "delete"
	}
	out, err := c.curl(path, append(args, "-w", "%{http_code}")...).CombinedOutput()
	if err != nil {
		return answer{0, fmt.Appendf(out, " (%v)", err)}
	}
	status, _ := strconv.Atoi(string(out[len(out)-3:]))
	a := answer{status, out[:len(out)-3]}
	if err := conforms(method, path, a); err != nil {
		c.t.Errorf("%s %s gave %d %s, which the specification does not allow: %v", method, path, a.status, a.body, err)
	}
	return a
}

// want repeats a request while the signer is away, as the manual advises, and then requires a status.
func (c *caller) want(status int, path, body string, args ...string) []byte {
	c.t.Helper()
	a := c.try(path, body, args...)
	for (a.status == 0 || a.status == 503) && a.status != status && c.ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
		a = c.try(path, body, args...)
	}
	if a.status != status {
		c.t.Fatalf("%s %s gave %d, not %d: %s", path, body[:min(len(body), 200)], a.status, status, a.body)
	}
	return a.body
}

// says requires a status, and a body that matches a pattern.
func (c *caller) says(status int, pattern, path, body string, args ...string) {
	c.t.Helper()
	if said := c.want(status, path, body, args...); !regexp.MustCompile(pattern).Match(said) {
		c.t.Errorf("%s gave %s, which lacks %s", path, said, pattern)
	}
}

func decode[T any](t *testing.T, body []byte) (value T) {
	t.Helper()
	harness.Must(0, json.Unmarshal(body, &value))(t)
	return value
}

func (c *caller) events(query string) (events []control.Event) {
	for line := range bytes.Lines(c.want(200, "/v1/events?"+query, "")) {
		events = append(events, decode[control.Event](c.t, line))
	}
	return events
}

// conforms checks an answer against the schema that the specification gives for its operation and status.
func conforms(method, path string, a answer) error {
	var document any
	if err := yaml.Unmarshal(api.Specification, &document); err != nil {
		return err
	}
	forbidUnspecified("", document)
	path, _, _ = strings.Cut(path, "?")
	path = regexp.MustCompile(`^(/v1/\w+)/.*`).ReplaceAllString(path, "$1/{machine}")
	path = strings.Replace(path, "tokens/{machine}", "tokens/{id}", 1)
	media := map[bool]string{false: "json", true: "x-ndjson"}[path == "/v1/events"]
	pointer := fmt.Sprintf("/paths/%s/%s/responses/%d/content/application~1%s/schema", strings.ReplaceAll(path, "/", "~1"), method, a.status, media)
	if a.status >= 400 {
		pointer = "/components/schemas/Failure"
	}
	compiler := jsonschema.NewCompiler()
	compiler.AssertFormat()
	if err := compiler.AddResource("openapi.json", document); err != nil {
		return err
	}
	schema, err := compiler.Compile("openapi.json#" + pointer)
	for line := range bytes.Lines(a.body) {
		var value any
		if err == nil {
			err = json.Unmarshal(line, &value)
		}
		if err == nil {
			err = schema.Validate(value)
		}
	}
	return err
}

// forbidUnspecified makes the document's schemas strict, so that a field which it lacks is a failure.
func forbidUnspecified(name string, node any) {
	object, _ := node.(map[string]any)
	for key, child := range object {
		forbidUnspecified(key, child)
	}
	partOfOthers := name == "Machine" || name == "Vantage" || name == "Tally"
	if object["properties"] != nil && !partOfOthers || object["$ref"] == "#/components/schemas/Machine" {
		object["unevaluatedProperties"] = false
	}
}
