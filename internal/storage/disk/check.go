package disk

import (
	"iter"
	"math"
	"os"

	"github.com/switchyard-log/switchyard/loglet"
)

// A Report is what [Check] found out about one copy.
type Report struct {
	ID   uint64
	File string
	Size int64
	Contents
	// Torn means that the file ends in part of a write that was never acknowledged.
	Torn bool
	// Repaired means that a copy which was damaged has all of its segment again.
	Repaired bool
	// Err is why the copy could not be checked.
	Err error
}

// Check lists the copies in dir, and verifies every batch of each as its report
// is asked for. It changes nothing. No node may be using the directory.
func Check(dir string, o CheckOptions) (iter.Seq[Report], error) {
	return CheckFS(newOSFS(dir, os.O_RDONLY|directFlag), o)
}

// CheckOptions may all be left out.
type CheckOptions struct {
	// Only is the ID of the one copy to check.
	Only uint64
	// Visit is given a copy's intact batches in order, ahead of its report.
	Visit func(loglet.Offset, []byte)
}

// CheckFS is [Check] for any directory.
func CheckFS(fs FS, o CheckOptions) (iter.Seq[Report], error) {
	found, err := listDirectory(fs)
	if err != nil {
		return nil, err
	}
	return func(yield func(Report) bool) {
		for _, c := range found.copies {
			if o.Only != 0 && c.id != o.Only {
				continue
			}
			report := Report{ID: c.id, File: c.name(copySuffix), Size: c.size}
			report.Err = report.check(fs, c.identity, o.Visit)
			if !yield(report) {
				return
			}
		}
	}, nil
}

func (report *Report) check(fs FS, i identity, visit func(loglet.Offset, []byte)) error {
	file, err := fs.Open(i.name(copySuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := scan(fs, file, i, 0, Options{}.withDefaults().FrameBytes)
	if err != nil {
		return err
	}
	for rest := (Range{0, math.MaxUint64}); ; {
		points := r.index.locate(rest, maxRead)
		if len(points) == 0 {
			report.Contents, report.Torn, report.Repaired = r.index.contents(), len(r.pending) > 0, r.index.repaired
			return nil
		}
		// The visitor judges the batches' own checksums. It may keep the batches, so their buffer is not released.
		batches, _, lost, err := readPoints(file, i, points, true)
		if err != nil {
			return err
		}
		for n, b := range batches {
			if b != nil && visit != nil {
				visit(points[0].From+loglet.Offset(n), b)
			}
		}
		for _, p := range lost {
			r.index.lose(p)
		}
		rest.From = points[len(points)-1].To
	}
}
