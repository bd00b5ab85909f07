package batch

// A copier's records have no token, so they keep what they say in the token's fields, as a tick does. Only this file knows which.

// FromCopier reports whether the record is an import, a gap, a report or a promotion.
func (r *Record) FromCopier() bool { return r.Verdict > Tick }

// Imported says where the entries of an [Import] were in their source.
type Imported struct {
	// BatchStart is below Position if the source was trimmed inside the first entry's atomic batch.
	Position, BatchStart Position
	Time                 Time
	// Segment is the ID of the source's segment that has the entries, and After that of the entry before them.
	Segment, After uint64
}

// Mark makes a record with entries and a fence into an import. Its digest serves only [Record.Unchanged].
func (i Imported) Mark(r Record) Record {
	r.Verdict, r.ExpectTail, r.PipelineStart = Import, i.Position, uint64(i.Position-i.BatchStart)
	r.Epoch, r.Sequence, r.Settled = uint64(i.Time), i.Segment, i.After
	r.Digest = r.crc()
	return r
}

// Imported undoes [Imported.Mark].
func (r *Record) Imported() Imported {
	return Imported{r.ExpectTail, r.ExpectTail - Position(r.PipelineStart), Time(r.Epoch), r.Sequence, r.Settled}
}

// GapRecord returns an [ImportGap], which says that the source has lost some positions.
func GapRecord(from, to Position) Record {
	return Record{Verdict: ImportGap, ExpectTail: from, Sequence: uint64(to)}
}

// Gap undoes [GapRecord].
func (r *Record) Gap() (from, to Position) { return r.ExpectTail, Position(r.Sequence) }

// SetBranch gives a [Promotion] the number that sets the promoted log's generations apart from those of other copies. Zero is none.
func (r *Record) SetBranch(branch uint64) { r.Sequence = branch }

// Branch undoes [Record.SetBranch].
func (r *Record) Branch() uint64 { return r.Sequence }

// A Report is what a copier has learned from a tail check of the source.
type Report struct {
	Tail              Position
	Generation, Epoch uint64
	// The copy has every append that the source acknowledged before Complete.
	Complete Time
}

// Record returns the report as a [SourceReport].
func (p Report) Record() Record {
	return Record{Verdict: SourceReport, ExpectTail: p.Tail, Generation: p.Generation, Epoch: p.Epoch, Sequence: uint64(p.Complete)}
}

// Report undoes [Report.Record].
func (r *Record) Report() Report {
	return Report{r.ExpectTail, r.Generation, r.Epoch, Time(r.Sequence)}
}
