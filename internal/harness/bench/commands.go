package bench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Commands lists what [Load.Obey] understands.
const Commands = "'rate N', 'deadline SECONDS', 'herd SECONDS', 'cut', 'profile SECONDS FILE' and 'allocations FILE'"

// Obey carries out one command for each line that it reads, until the lines end.
func (l *Load) Obey(ctx context.Context, commands io.Reader, complaints io.Writer) {
	start := func(write func() error) {
		go func() {
			if err := write(); err != nil {
				fmt.Fprintln(complaints, "profile:", err)
			}
		}()
	}
	for lines := bufio.NewScanner(commands); lines.Scan(); {
		var (
			number float64
			path   string
		)
		switch verb, rest, _ := strings.Cut(lines.Text(), " "); {
		case verb == "cut":
			l.Cut()
		case verb == "rate" && scans(rest, &number) && number > 0:
			l.SetRate(number)
		case verb == "deadline" && scans(rest, &number):
			l.SetDeadline(time.Duration(number * float64(time.Second)))
		case verb == "herd" && scans(rest, &number):
			l.SetHerd(time.Duration(number * float64(time.Second)))
		case verb == "profile" && scans(rest, &number, &path):
			start(func() error { return profileCPU(ctx, path, time.Duration(number*float64(time.Second))) })
		case verb == "allocations" && scans(rest, &path):
			start(func() error { return profileAllocations(path) })
		default:
			fmt.Fprintf(complaints, "%q is none of %s\n", lines.Text(), Commands)
		}
	}
}

func scans(text string, into ...any) bool {
	_, err := fmt.Sscan(text, into...)
	return err == nil
}

// A profile's file appears only once it is whole, so whoever asked for the profile can wait for the file.

func profileCPU(ctx context.Context, path string, length time.Duration) error {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	sleep.For(ctx, length)
	pprof.StopCPUProfile()
	return renameio.WriteFile(path, profile.Bytes(), 0o644)
}

// profileAllocations writes all that the process has allocated. The runtime counts an allocation only after a collection.
func profileAllocations(path string) error {
	var profile bytes.Buffer
	runtime.GC()
	if err := pprof.Lookup("allocs").WriteTo(&profile, 0); err != nil {
		return err
	}
	return renameio.WriteFile(path, profile.Bytes(), 0o644)
}
