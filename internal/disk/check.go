package disk

import (
	"iter"
	"math"
	"os"
)

// A Report is what [Check] found out about one copy.
type Report struct {
	ID   uint64
	File string
	Size int64
	Contents
	// Torn means that the file ends in part of a write that was never acknowledged.
	Torn bool
	// Err is why the copy could not be checked.
	Err error
}

// Check lists the copies in dir, and verifies every batch of each as its report
// is asked for. It changes nothing. No node may be using the folder.
func Check(dir string) (iter.Seq[Report], error) {
	return CheckFS(osFS{dir: dir, flags: os.O_RDONLY | directFlag})
}

// CheckFS is [Check] for any folder.
func CheckFS(fs FS) (iter.Seq[Report], error) {
	found, err := listFolder(fs)
	if err != nil {
		return nil, err
	}
	return func(yield func(Report) bool) {
		for _, c := range found.copies {
			report := Report{ID: c.id, File: c.name(copySuffix), Size: c.size}
			report.Contents, report.Torn, report.Err = checkCopy(fs, c.identity)
			if !yield(report) {
				return
			}
		}
	}, nil
}

func checkCopy(fs FS, i identity) (contents Contents, torn bool, err error) {
	file, err := fs.Open(i.name(copySuffix))
	if err != nil {
		return Contents{}, false, err
	}
	defer file.Close()
	r, err := scan(fs, file, i, Options{}.withDefaults().FrameBytes)
	if err != nil {
		return Contents{}, false, err
	}
	for rest := (Range{0, math.MaxUint64}); ; {
		points := r.index.locate(rest, maxRead)
		if len(points) == 0 {
			return r.index.contents(), len(r.pending) > 0, nil
		}
		_, lost, err := readPoints(file, i, points)
		if err != nil {
			return Contents{}, false, err
		}
		for _, p := range lost {
			r.index.lose(p)
		}
		rest.From = points[len(points)-1].To
	}
}
