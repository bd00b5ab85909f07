package files

import "sync"

// A SharedSync lets the callers that come during one sync of a directory share the next. The handovers of a thousand
// logs make their files at once, and a filesystem syncs a directory for one caller at a time.
//
// A caller is answered only by a sync that began after it came, since an earlier one may lack its change.
type SharedSync struct {
	// Sync syncs the directory.
	Sync func() error

	running sync.Mutex // held during a sync
	mu      sync.Mutex
	next    func() error // the sync that has callers and has not begun, if any
}

// Do returns the outcome of a sync that began during the call.
func (s *SharedSync) Do() error {
	s.mu.Lock()
	if s.next == nil {
		s.next = sync.OnceValue(func() error {
			s.running.Lock()
			defer s.running.Unlock()
			s.mu.Lock()
			s.next = nil
			s.mu.Unlock()
			return s.Sync()
		})
	}
	own := s.next
	s.mu.Unlock()
	return own()
}
