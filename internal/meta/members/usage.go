package members

// Usage is the state of this node's member, for the metrics. It is zero where none runs.
type Usage struct {
	Leads        bool
	Bytes, Quota uint64
}

// Usage may be called on a nil host.
func (h *Host) Usage() (u Usage) {
	if h != nil && h.member != nil {
		u.Leads = h.member.Leads()
		u.Bytes, u.Quota = h.member.Size()
	}
	return u
}
