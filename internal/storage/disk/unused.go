package disk

import "github.com/switchyard-log/switchyard/loop"

// keptFiles stay open however long they are unused. So a node with few logs never makes an append or a failover wait for a file to be opened.
const keptFiles = 64

// closeUnused closes the files that have not been used for [Options.SpareFor], as those of dormant logs have not.
// It lasts while more than keptFiles are open.
func (s *Store) closeUnused(t *loop.Task) {
	for i := 0; !s.closed && s.open > keptFiles && s.idle.Len() > 0; i++ {
		oldest := s.idle.Front().Value.(*copyFile)
		if t.Since(oldest.listed) < s.opts.SpareFor {
			t.Sleep(s.opts.SpareFor / 8)
			continue
		}
		if oldest.unlist(); oldest.isIdle() {
			_ = s.block(t, oldest.detach().Close)
		}
		t.Breathe(i)
	}
}
