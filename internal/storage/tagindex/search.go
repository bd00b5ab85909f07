package tagindex

import (
	"cmp"
	"slices"
	"sort"

	"github.com/switchyard-log/switchyard/loglet"
)

const (
	// maxRuns bounds an answer.
	maxRuns = 4096
	// One read takes in up to maxGap pages that are not wanted between two that are, and has at most maxReadPages.
	maxGap, maxReadPages = 16, 256
)

// A File is chunks, one after another.
type File struct {
	Size int64
	// Read returns exactly so many bytes, or fails.
	Read func(at, size int64) ([]byte, error)
}

// Search returns runs of batches that the file proves to have none of the query's tags, for [Merge]. What is damaged or unreadable proves nothing.
func Search(f File, owner uint64, q loglet.TagQuery) (without []loglet.Run) {
	for at := int64(0); at+PageSize <= f.Size && len(without) < maxRuns; {
		h, err := readHead(f, owner, at)
		if err != nil {
			break // Nothing says where the next chunk begins.
		}
		if slices.ContainsFunc(h.cells, func(c loglet.Run) bool { return c.From < q.To && q.From < c.To }) {
			if found, err := h.find(f, at, q.Tags); err == nil {
				for i, c := range h.cells {
					if !found[i] && c.From < q.To && q.From < c.To {
						without = appendRun(without, c)
					}
				}
			}
		}
		at += h.size()
	}
	return without
}

// find reports for each cell of the chunk at a place whether it has any of the tags.
func (h *head) find(f File, at int64, tags []uint64) ([]bool, error) {
	found := make([]bool, len(h.cells))
	for pages := h.pagesFor(tags); len(pages) > 0; {
		first, n := pages[0], 1
		for n < len(pages) && pages[n]-pages[n-1] <= maxGap && pages[n]-first < maxReadPages {
			n++
		}
		data, err := f.Read(at+int64(h.pages+first)*PageSize, int64(pages[n-1]-first+1)*PageSize)
		if err != nil {
			return nil, err
		}
		for _, page := range pages[:n] {
			if err := h.mark(found, page, data[(page-first)*PageSize:][:PageSize], tags); err != nil {
				return nil, err
			}
		}
		pages = pages[n:]
	}
	return found, nil
}

// pagesFor lists the pages that may have any of the tags. Those of a tag may begin in the page before the first that starts with it.
func (h *head) pagesFor(tags []uint64) (pages []int) {
	next := 0
	for _, tag := range tags {
		low, _ := slices.BinarySearch(h.firsts, tag)
		high := sort.Search(len(h.firsts), func(i int) bool { return h.firsts[i] > tag })
		for next = max(next, low-1); next < high; next++ {
			pages = append(pages, next)
		}
	}
	return pages
}

// Merge makes an answer to a query out of runs that are in any order, and may overlap.
func Merge(runs []loglet.Run, within loglet.Run) (merged []loglet.Run) {
	slices.SortFunc(runs, func(a, b loglet.Run) int { return cmp.Compare(a.From, b.From) })
	for _, r := range runs {
		if r.From, r.To = max(r.From, within.From), min(r.To, within.To); r.From < r.To {
			merged = appendRun(merged, r)
		}
	}
	return merged[:min(len(merged), maxRuns)]
}

// appendRun joins r to the last run if it begins in that one or at its end.
func appendRun(runs []loglet.Run, r loglet.Run) []loglet.Run {
	if n := len(runs); n > 0 && runs[n-1].From <= r.From && r.From <= runs[n-1].To {
		runs[n-1].To = max(runs[n-1].To, r.To)
		return runs
	}
	return append(runs, r)
}
