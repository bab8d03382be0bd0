package disk_test

import (
	"errors"
	"syscall"
	"testing"

	"meshlock/internal/edge/disk"
)

// BenchmarkAddingARecord compares the ways to make a kilobyte more durable, in $TMPDIR. Run it with -benchtime 1000x.
func BenchmarkAddingARecord(b *testing.B) {
	cpu := func() int64 {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for _, way := range []string{"by name", "held open", "preallocated"} {
		b.Run(way, func(b *testing.B) {
			d, data := disk.Dir(b.TempDir()), make([]byte, 1000)
			var room []byte
			if way == "preallocated" {
				room = make([]byte, b.N*len(data))
			}
			made := disk.Replace(d, "f", room)
			file, err := d.Open("f")
			if err = errors.Join(made, err); err != nil {
				b.Fatal(err)
			}
			b.ResetTimer()
			began := cpu()
			for i := 0; i < b.N && err == nil; i++ {
				if way == "by name" {
					err = errors.Join(d.Append("f", data), d.Sync("f"))
				} else {
					err = disk.Put(file, i*len(data), data)
				}
			}
			if err := errors.Join(err, file.Close()); err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(cpu()-began)/float64(b.N), "cpu-ns/op")
		})
	}
}
