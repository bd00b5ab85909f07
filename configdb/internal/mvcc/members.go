package mvcc

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A Member is a replica that has said where clients can reach it. The list is only
// for clients to find endpoints by: nothing waits for a member, or counts them.
type Member struct {
	ID        uint64
	Name, URL string
}

// Members lists the members by ID. The caller must not modify the list.
func (s *Store) Members() []Member {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.members
}

// AddMember replaces any member that has the same ID.
func (s *Store) AddMember(m Member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	members := append(s.membersBut(m.ID), m)
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	s.setMembers(members)
}

// RemoveMember reports whether there was one with the ID.
func (s *Store) RemoveMember(id uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.members)
	s.setMembers(s.membersBut(id))
	return len(s.members) < before
}

// RemoveMembers empties the list.
func (s *Store) RemoveMembers() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setMembers(nil)
}

func (s *state) membersBut(id uint64) []Member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m Member) bool { return m.ID == id })
}

func (s *state) setMembers(members []Member) {
	s.members, s.membersHash = members, 0
	for _, m := range members {
		s.membersHash += hashOf(int64(m.ID), int64(xxhash.Sum64String(m.Name)), int64(xxhash.Sum64String(m.URL)))
	}
}
