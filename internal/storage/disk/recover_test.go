package disk_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
)

// Bits of the frame in block n.
func headerBit(n int64) int64 { return (n*block + 50) * 8 }
func batchBit(n int64) int64  { return (n*block + 80) * 8 }

// Batches beyond the hint may be committed, as in Kafka's KIP-101.
func TestRestartDoesNotTruncateToTheCommitHint(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.wait(func(done func(error)) { r.store.Write(1, 0, batches(1, 0, 10), 4, done) }))
	r.must(r.wait(func(done func(error)) { r.store.Write(1, 10, batches(1, 10, 12), 2, done) }))
	withoutSidecar := fs.Crash(nil)
	r.rest()

	for _, fs := range []*memfs.FS{withoutSidecar, fs.Crash(nil)} {
		r := r.next(fs)
		r.wantHeld(1, intact, 0, 12)
		if commit := r.inspect(1).Commit; commit != 4 {
			t.Errorf("the hint is %d, want the highest, 4", commit)
		}
	}
}

func TestACopyThatIsPutBackWithItsSidecarIsDamaged(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 3)
	r.rest()
	older := fs.Crash(nil)
	r.writeEach(1, 3, 6)
	r.rest()
	extents := r.store.ChangedExtents()

	latest, putBack := r.next(fs.Crash(nil)), r.next(older)
	latest.store.Expect(extents)
	latest.wantHeld(1, intact, 0, 6)
	putBack.store.Expect(extents)
	putBack.wantHeld(1, damaged, 0, 3)
}

func TestDamageIsNotTakenForATornEnd(t *testing.T) {
	for _, c := range []struct {
		name    string
		sidecar bool
		harm    func(r *rig, fs *memfs.FS, name string)
		held    []loglet.Offset
	}{
		{"a batch", false, func(_ *rig, fs *memfs.FS, name string) { fs.FlipBit(name, batchBit(3)) }, []loglet.Offset{0, 3, 4, 15}},
		{"a header", false, func(_ *rig, fs *memfs.FS, name string) { fs.FlipBit(name, headerBit(3)) }, []loglet.Offset{0, 3, 4, 15}},
		{"all but the last group", false, func(r *rig, _ *memfs.FS, name string) { r.overwrite(name, 0, make([]byte, 14*block)) }, []loglet.Offset{14, 15}},
		{"the last batch, unproven", false, func(_ *rig, fs *memfs.FS, name string) { fs.FlipBit(name, batchBit(14)) }, []loglet.Offset{0, 14}},
		{"the last header, unproven", false, func(_ *rig, fs *memfs.FS, name string) { fs.FlipBit(name, headerBit(14)) }, []loglet.Offset{0, 14}},
		{"every header", false, func(_ *rig, fs *memfs.FS, name string) {
			for n := range int64(15) {
				fs.FlipBit(name, headerBit(n))
			}
		}, nil},
		{"the last batch", true, func(r *rig, _ *memfs.FS, name string) { r.tear(name, 14*block+sector) }, []loglet.Offset{0, 14}},
		{"the last header", true, func(r *rig, _ *memfs.FS, name string) { r.tear(name, 14*block) }, []loglet.Offset{0, 14}},
		{"the whole file", true, func(r *rig, fs *memfs.FS, name string) { r.must(fs.Remove(name)) }, nil},
		{"the end of the file", true, func(r *rig, fs *memfs.FS, name string) {
			f, err := fs.Open(name)
			r.must(err)
			r.must(f.Truncate(5 * block))
		}, []loglet.Offset{0, 5}},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := memfs.New()
			r := start(t, fs)
			r.writeEach(1, 0, 15)
			if c.sidecar {
				r.rest()
			}
			fs = fs.Crash(nil)
			r = r.next(fs)
			c.harm(r, fs, r.file(".copy").Name)

			r = r.next(fs)
			r.scrub(1)
			r.wantHeld(1, damaged, c.held...)
			if r.store.Meter.Damaged == 0 {
				t.Error("the damage was not counted, so no alert tells of it")
			}

			r.must(r.write(1, 0, 20))
			r.next(fs.Crash(nil)).wantHeld(1, damaged, 0, 20)
		})
	}
}

// Nothing but the sectors themselves can tell this from a tear.
func TestDamageToAnySectorOfTheLastGroupIsNoticed(t *testing.T) {
	model := memfs.New()
	r := start(t, model)
	r.writeEach(1, 0, 3)
	r.must(r.write(1, 3, 15)) // one group of several frames
	file := r.file(".copy")
	contents := r.contentsOf(file)
	for name, harm := range map[string]func(at int64) []byte{
		"a flipped bit": func(at int64) []byte {
			s := slices.Clone(contents[at:][:sector])
			s[r.rand.IntN(sector)] ^= 1 << r.rand.IntN(8)
			return s
		},
		"junk":                        func(int64) []byte { return bytes.Repeat([]byte("junk"), sector/4) },
		"a sector in the wrong place": func(int64) []byte { return contents[:sector] },
	} {
		for at := int64(3 * block); at < file.Size; at += sector {
			r := r.next(model.Crash(nil))
			r.overwrite(file.Name, at, harm(at))
			got := r.inspect(1)
			r.wantReadable(1, got.Stored)
			if !got.Damaged && !slices.Equal(got.Stored, []disk.Range{{From: 0, To: 15}}) {
				t.Fatalf("after %s at %d the copy holds only %v, and does not say that it is damaged", name, at, got.Stored)
			}
		}
	}
}

func TestDamageInTheLastGroupSparesTheRestOfIt(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.write(1, 0, 15)) // one group of several frames
	fs = fs.Crash(nil)
	fs.FlipBit(r.file(".copy").Name, batchBit(0))
	r.next(fs).wantHeld(1, damaged, 1, 15)
}

// A write must not cover the only sign of damage, for the sidecar that records it may fail.
func TestDamageAtTheEndOutlastsLaterWrites(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 3)
	fs = fs.Crash(nil)
	fs.FlipBit(r.file(".copy").Name, headerBit(2))
	r = r.next(fs)
	failOnce(fs, memfs.Rename, "", syscall.ENOSPC)
	r.writeEach(1, 5, 6)
	r.next(fs.Crash(nil)).wantHeld(1, damaged, 0, 2, 5, 6)
}

func TestADamagedFileIsNotRecycled(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 20)
	fs.FlipBit(r.file(".copy").Name, batchBit(0))
	r.scrub(1)
	r.must(r.delete(1))
	r.must(r.prepare(2, true))
	r.next(fs.Crash(nil)).wantHeld(2, intact)
}

func TestTornEndIsNotTakenForDamage(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 3)
	r.must(r.write(1, 3, 15)) // one group of several frames
	fs = fs.Crash(nil)
	r = r.next(fs)
	r.tear(r.file(".copy").Name, 3*block+sector)

	r.wantHeld(1, intact, 0, 3)
	r.wantReadErr(1, 3, disk.ErrAbsent)
	r.writeEach(1, 3, 5)
	r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 5)
}

// A second sync would succeed without writing what the first one dropped.
func TestFailedSyncIsNotRetried(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 2)
	failOnce(fs, memfs.Sync, ".copy", syscall.EIO)

	r.wantErr(r.write(1, 2, 3), syscall.EIO)
	r.wantErr(r.write(1, 2, 3), syscall.EIO)
	r.wantErr(r.prepare(1, false), syscall.EIO)
	r.wantHeld(1, intact, 0, 2)
	r.wantErr(r.store.Health().Err, syscall.EIO)
	r.must(r.write(2, 0, 1))
	r.pass(time.Minute)
	r.must(r.store.Health().Err)
}

func TestRestartDoesNotTrustThePageCacheAfterAFailedSync(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 2)
	failOnce(fs, memfs.Sync, ".copy", syscall.EIO)
	r.wantErr(r.write(1, 2, 3), syscall.EIO)

	fs = fs.Clone()
	r.next(fs).wantHeld(1, intact, 0, 3) // seen in the cache, and now promised
	r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 3)
}

func TestStaleFrameBehindATornOneStaysDead(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.prepare(1, false))
	r.stall = true
	r.store.Write(1, 0, batches(1, 0, 1), 0, func(error) {})
	r.store.Write(1, 5, batches(1, 5, 6), 0, func(error) {})
	r.store.Write(1, 9, batches(1, 9, 10), 0, func(error) {})
	r.resume()
	r.pass(10 * time.Millisecond) // 5 and 9 share a group, in blocks 1 and 2
	fs = fs.Crash(nil)
	r.next(fs).tear(r.file(".copy").Name, block)

	r.opts.ZeroAhead = 1 // or the zeros would erase it anyway
	r = r.next(fs)
	r.must(r.write(1, 1, 2)) // exactly fills the gap
	r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 2)
}

func TestStaleFramesInARecycledFileDoNotPass(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 20)
	size := r.file(".copy").Size
	r.must(r.delete(1))
	r.must(r.prepare(1, true)) // even the id is the same
	if got := r.file(".copy").Size; got != size {
		t.Fatalf("the file has %d bytes, want the %d of the recycled one", got, size)
	}

	r.next(fs.Crash(nil)).wantHeld(1, intact)
	r.writeEach(1, 0, 2)
	r.next(fs.Crash(nil)).wantHeld(1, intact, 0, 2)
}

// A client may know the format, the id and where its bytes will land, but not the nonce.
func TestFrameInsideABatchDoesNotPass(t *testing.T) {
	model := startWith(t, memfs.New(), memfs.SmallOptions(), 2)
	model.writeEach(1, 0, 3)
	var forged []byte
	for s := range slices.Chunk(model.contentsOf(model.file(".copy"))[:3*block], sector) {
		forged = append(forged, s[:sector-4]...)
	}
	forged = forged[64+8:]

	fs := memfs.New()
	r := start(t, fs)
	r.must(r.wait(func(done func(error)) { r.store.Write(1, 0, [][]byte{forged}, 0, done) }))
	r = r.next(fs.Crash(nil))
	r.tear(r.file(".copy").Name, 0) // so that recovery looks inside
	r.wantHeld(1, intact)
}

func TestBadSidecarCostsOnlyAScan(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.must(r.write(1, 0, 100))
	r.rest()
	readsToOpen := func(fs *memfs.FS) (reads int) {
		r := r.next(fs)
		fs.Intercept(func(op memfs.Op, name string) error {
			if op == memfs.Read && strings.HasSuffix(name, ".copy") {
				reads++
			}
			return nil
		})
		r.inspect(1)
		fs.Intercept(nil)
		r.wantHeld(1, intact, 0, 100)
		return reads
	}
	if n := readsToOpen(fs.Clone()); n != 0 {
		t.Errorf("opening read frames %d times in spite of the sidecar", n)
	}
	fs.FlipBit(r.file(".index").Name, 50*8)
	if readsToOpen(fs) == 0 {
		t.Error("the bad sidecar was believed")
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 1)
	r = r.next(fs.Crash(nil))
	frame := r.contentsOf(r.file(".copy"))
	frame[4]++
	binary.LittleEndian.PutUint32(frame, crc32.Checksum(frame[4:64], crc32.MakeTable(crc32.Castagnoli)))
	r.overwrite(r.file(".copy").Name, 0, frame)

	r.wantReadErr(1, 0, disk.ErrVersion)
	r.wantErr(r.write(1, 1, 2), disk.ErrVersion)

	r.overwrite("0000000000000002-0000000000000002-3.copy", 0, nil)
	_, err := disk.Open(r.loop, r.fs, r.opts)
	r.wantErr(err, disk.ErrVersion)
}

func TestCheckFindsDamageAndChangesNothing(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 5)
	r.writeEach(2, 0, 5)
	r.rest()
	r.writeEach(3, 0, 5)
	fs = fs.Crash(nil)
	files := r.files(".copy")
	fs.FlipBit(files[1].Name, batchBit(2))
	r.next(fs).overwrite(files[2].Name, 4*block+sector, make([]byte, block-sector))
	fs.Intercept(func(op memfs.Op, name string) error {
		if op != memfs.List && op != memfs.Open && op != memfs.Read {
			t.Errorf("Check did %s on %s", op, name)
		}
		return nil
	})

	reports, err := disk.CheckFS(fs, disk.CheckOptions{})
	r.must(err)
	var got []string
	for report := range reports {
		got = append(got, fmt.Sprint(report.ID, report.Stored, report.Damaged, report.Torn, report.Err))
	}
	want := []string{"1 [{0 5}] false false <nil>", "2 [{0 2} {3 5}] true false <nil>", "3 [{0 4}] false true <nil>"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// FuzzRecovery writes over any part of a copy and of its sidecar. No wrong batch
// may be served, and nothing may be lost without a word, unless the harm leaves
// a sector of zeros in a last group that no sidecar proves.
func FuzzRecovery(f *testing.F) {
	const (
		length    = 40
		lastGroup = length - 1
	)
	model := memfs.New()
	r := start(f, model)
	r.writeEach(1, 0, 5)
	r.must(r.write(1, 20, 30))
	r.rest()
	r.must(r.write(1, 5, 25))
	r.writeEach(1, 30, length)
	unproven := model.Crash(nil)
	r.rest()
	file, sidecar := r.file(".copy"), r.file(".index")
	last := bytes.LastIndex(r.contentsOf(file), batch(1, lastGroup)[:20]) / block * block

	f.Add(false, uint32(0), []byte{1}, uint8(0), uint16(0), []byte{})
	f.Add(false, uint32(last+8), []byte{0, 0, 0}, uint8(0), uint16(0), []byte{})
	f.Add(true, uint32(last+70), []byte{0, 0, 0}, uint8(0), uint16(0), []byte{})
	f.Add(true, uint32(3*block+64), []byte{0xff}, uint8(200), uint16(36), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, proven bool, at uint32, junk []byte, repeat uint8, sidecarAt uint16, sidecarJunk []byte) {
		fs := unproven.Clone()
		if proven {
			fs = model.Clone()
		}
		r := start(t, fs)
		from := int(int64(at) % file.Size)
		junk = bytes.Repeat(junk, 1+int(repeat))
		r.overwrite(file.Name, int64(from), junk)
		r.overwrite(sidecar.Name, int64(sidecarAt)%sidecar.Size, sidecarJunk)
		zeroed := slices.ContainsFunc(slices.Collect(slices.Chunk(r.contentsOf(file)[last:][:block], sector)), func(s []byte) bool {
			return bytes.Equal(s, make([]byte, sector))
		})

		r = r.next(fs)
		got := r.scrub(1)
		r.wantReadable(1, got.Stored)
		whole := slices.Equal(got.Stored, []disk.Range{{From: 0, To: length}})
		looksTorn := zeroed && (!proven || len(sidecarJunk) > 0)
		if !whole && !got.Damaged && !looksTorn {
			t.Fatalf("the copy holds only %v and does not say that it is damaged", got.Stored)
		}
		r.must(r.write(1, 0, length+5))
		r.next(fs.Crash(nil)).wantHeld(1, got.Damaged, 0, length+5)
	})
}

// A seal takes the word of a replica that has not restarted, so it must never take damage for a tear.
func TestAFileThatIsOpenedAgainInOneRunIsKnownToBeSynced(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 2)
	r.rest()
	file, sidecar := r.file(".copy"), r.file(".index")
	for id := range uint64(3) { // so that it is closed
		r.must(r.write(2+id, 0, 1))
	}
	r.rest()
	r.must(fs.Remove(sidecar.Name))
	r.overwrite(file.Name, block, make([]byte, block))
	r.wantHeld(1, damaged, 0, 1)
}

func TestASidecarThatCouldNotBeWrittenIsTriedAgain(t *testing.T) {
	fs := memfs.New()
	r := start(t, fs)
	r.writeEach(1, 0, 2)
	failOnce(fs, memfs.Rename, "", syscall.ENOSPC)
	r.rest()
	r.overwrite(r.file(".copy").Name, block, make([]byte, block))
	r.next(fs.Crash(r.rand)).wantReadErr(1, 1, disk.ErrDamaged)
}
