package mvcc

// Every database begins at FirstVersion, and an operator can raise it to UpgradedVersion. Only a fork gives it ForkedVersion.
const (
	FirstVersion    = 3
	UpgradedVersion = 4
	ForkedVersion   = 5
	NewestVersion   = ForkedVersion
)

// Version returns the database's version, which says what commands and formats its replicas may use.
func (s *Store) Version() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.version
}

// RaiseVersion does nothing unless the version given is higher than the database's.
func (s *Store) RaiseVersion(to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version = max(s.version, to)
}
