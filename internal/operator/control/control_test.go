package control

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var (
	echo       = Route[string, string]{Path: "/echo"}
	publicEcho = Route[string, string]{Path: "/public", Public: true}
)

func serve(log *slog.Logger) *Server {
	s := NewServer("signer", log)
	for _, route := range []Route[string, string]{echo, publicEcho} {
		Handle(s, route, func(_ context.Context, text string) (string, error) {
			if text == "fail" {
				return "", fmt.Errorf("context: %w", Errorf(Refused, "no").WithHint("ask nicely"))
			}
			return text, nil
		})
	}
	return s
}

func listen(t *testing.T, s *Server, dir string) *Client {
	if err := s.Listen(dir); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return Dial(dir)
}

func TestCallsWorkInADeepDirectoryAfterACrash(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := echo.Call(t.Context(), Dial(dir), "x"); !Is(err, Unavailable) {
		t.Errorf("with nothing running: %v", err)
	}
	if err := os.WriteFile(filepath.Join(dir, socketName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	client := listen(t, serve(slog.New(slog.DiscardHandler)), dir)
	if got, err := echo.Call(t.Context(), client, "x"); got != "x" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := echo.Call(t.Context(), client, "fail"); *AsError(err) != (Error{Code: Refused, Message: "context: no", Hint: "ask nicely"}) {
		t.Errorf("the error arrived as %+v", *AsError(err))
	}
	if _, err := (Route[int, string]{Path: echo.Path}).Call(t.Context(), client, 1); !Is(err, Invalid) {
		t.Errorf("a request of the wrong type: %v", err)
	}
}

func TestC6OthersGetOnlySmallPublicCalls(t *testing.T) {
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	s := serve(slog.New(slog.NewTextHandler(file, nil)))
	s.isOperator = func(uint32) bool { return false }
	client := listen(t, s, dir)
	if _, err := echo.Call(t.Context(), client, "x"); !Is(err, Forbidden) {
		t.Errorf("got %v", err)
	}
	if log, _ := os.ReadFile(file.Name()); !strings.Contains(string(log), fmt.Sprintf("command=/echo uid=%d pid=%d", os.Geteuid(), os.Getpid())) {
		t.Errorf("the log says %q", log)
	}
	if _, err := publicEcho.Call(t.Context(), client, "x"); err != nil {
		t.Error(err)
	}
	if _, err := publicEcho.Call(t.Context(), client, strings.Repeat("x", maxPublicRequest)); !Is(err, Invalid) {
		t.Errorf("an oversized request: %v", err)
	}
}
