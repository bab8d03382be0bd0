package daemon

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"testing"
)

// A pipe that nobody reads takes no byte, so a log that waited for it would hang this test.
func TestAHungOutputHoldsUpNobodyAndEveryLineIsWrittenOrCounted(t *testing.T) {
	const lines = 3 * spooledLines
	reader, out := io.Pipe()
	defer reader.Close()
	log, drain := NewLog(out, slog.LevelInfo)
	for n := range lines {
		log.Info("line", "n", n+1)
	}
	drain()

	last, told := 0, 0
	for scanner := bufio.NewScanner(reader); told < lines && scanner.Scan(); {
		var record struct{ N, Lines int }
		if err := json.Unmarshal(scanner.Bytes(), &record); err != nil || record.Lines == 0 && record.N <= last {
			t.Fatalf("after line %d: %s: %v", last, scanner.Bytes(), err)
		}
		last, told = max(last, record.N), told+max(1, record.Lines)
	}
	if told != lines || last < spooledLines {
		t.Fatalf("%d of %d lines were written or counted, and the last was %d", told, lines, last)
	}
}
