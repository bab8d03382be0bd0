package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
)

// listInPages runs `list` on a replica that has three pages, of which the second is empty. The third fails if the depot is "failing".
func listInPages(t *testing.T, args ...string) (code int, stdout string) {
	server, dir := control.NewServer(string(home.Replica), slog.New(slog.DiscardHandler)), t.TempDir()
	control.Handle(server, control.StatusRoute, func(context.Context, control.None) (control.Status, error) {
		return control.Status{Role: string(home.Replica), Ready: true, Height: 7, Authority: &control.Authority{}}, nil
	})
	control.Handle(server, control.PageRoute, func(_ context.Context, q control.PageQuery) (control.Page, error) {
		if q.After[0] == 2 && (q.Depot == "failing" || q.Height != 8) {
			return control.Page{}, control.Errorf(control.Unavailable, "the server has started again")
		}
		return []control.Page{
			{Machines: control.Machines{{Name: "one"}, {Name: "two"}}, Last: trust.PublicKey{1}, Height: 7},
			{Last: trust.PublicKey{2}, Height: 8},
			{Machines: control.Machines{{Name: "three"}}, Height: 8},
		}[q.After[0]], nil
	})
	if err := server.Listen(dir); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var out bytes.Buffer
	code = Main(t.Context(), append([]string{"list", "--local", "--dir", dir}, args...), strings.NewReader(""), &out, new(bytes.Buffer))
	return code, out.String()
}

func TestAListOfSeveralPagesIsOneDocument(t *testing.T) {
	var parsed struct{ Result []control.Machine }
	if code, text := listInPages(t, "--json"); code != 0 || json.Unmarshal([]byte(text), &parsed) != nil || len(parsed.Result) != 3 || parsed.Result[2].Name != "three" {
		t.Errorf("exit code %d, and the JSON is %s", code, text)
	}
	code, text := listInPages(t, "--csv")
	if rows, err := csv.NewReader(strings.NewReader(text)).ReadAll(); code != 0 || err != nil || len(rows) != 4 || rows[3][0] != "three" {
		t.Errorf("exit code %d, and the CSV is %s", code, text)
	}
	if code, text := listInPages(t); code != 0 || strings.Count(text, "\n") != 4 || strings.Count(text, "NAME") != 1 {
		t.Errorf("exit code %d, and the table is %s", code, text)
	}
}

func TestAListThatFailsMidwayDoesNotPassForWhole(t *testing.T) {
	if code, text := listInPages(t, "--json", "--depot", "failing"); code != 5 || json.Valid([]byte(text)) {
		t.Errorf("exit code %d, and the output is %s", code, text)
	}
}
