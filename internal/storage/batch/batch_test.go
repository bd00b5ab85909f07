package batch

import (
	"bytes"
	"encoding/hex"
	"hash/crc32"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loglet"
)

var (
	boundary = Boundary{Offset: 3, Position: 40, Bytes: 500, Sum: 6}
	records  = []Record{
		{
			Writer: NameWriter("", "w"), Sequence: 300, Epoch: 2, HasEpoch: true, Settled: 299, Fence: 4, Digest: 5,
			Count: 2, Entries: PackEntries([][]byte{[]byte("entry"), nil}),
		},
		{ExpectTail: 41, Conditional: true, Verdict: WrongTail, Entries: Entries{}},
	}
)

func sample() Batch { return Encode(7, boundary, time.Unix(1, 0), records) }

// Batches stay on disk for as long as a log is kept, so these bytes must always mean this.
func TestTheFormatStays(t *testing.T) {
	const stored = "1151206b03030000070000000000000003000000000000002800000000000000f40100000000000040420f00000000000200000006000000" +
		"0000000000000000" +
		"6e340b9c95c27e782821685017da9a06050000000001ac0202ab02000004000209000a05656e7472790a00" +
		"0000000000000000000000000000000000000000010400000000290000000000"
	if got := hex.EncodeToString(sample()); got != stored {
		t.Fatalf("the sample is now\n%s", got)
	}
	b, err := Check(sample(), 7, 3)
	if err != nil {
		t.Fatal(err)
	}
	got := opened(t, b)
	if end := b.End(); !reflect.DeepEqual(got, records) || b.Start() != boundary || end.Offset != 4 || end.Position != 42 {
		t.Errorf("it holds %+v, from %+v to %+v", got, b.Start(), end)
	}
}

func TestCheckRefusesAnyDamageAndAnyOtherPlace(t *testing.T) {
	for bit := range 8 * len(sample()) {
		damaged := sample()
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, b := range []Batch{damaged, sample()[:bit/8]} {
			if _, err := Check(b, 7, 3); err == nil {
				t.Fatalf("%x passed", b)
			}
		}
	}
	if _, err := Check(sample(), 8, 3); err == nil {
		t.Error("it passed in another segment")
	}
	if _, err := Check(sample(), 7, 4); err == nil {
		t.Error("it passed at another offset")
	}
}

func TestADescriptionIsNoPartOfTheBody(t *testing.T) {
	description, table := bytes.Repeat([]byte("d"), MaxDescription), bytes.Repeat([]byte("t"), MaxBody-MaxDescription)
	first, err := Check(Checkpoint(7, Boundary{Position: 9}, time.Now(), description, table, true), 7, 0)
	if err != nil || len(first) != loglet.MaxBatch || !bytes.Equal(first.Description(), description) || !bytes.Equal(first.Body(), table) {
		t.Errorf("of %d bytes, the description has %d and the body %d: %v", len(first), len(first.Description()), len(first.Body()), err)
	}
}

func TestABoundarySaysWhetherAWholeCheckpointLiesBeforeIt(t *testing.T) {
	at := Boundary{Position: 9}
	for i, kind := range []Kind{CheckpointPart, Records, CheckpointPart, CheckpointEnd, Records} {
		b := Checkpoint(7, at, time.Now(), nil, []byte("part"), kind == CheckpointEnd)
		if kind == Records {
			b = Encode(7, at, time.Now(), nil)
		}
		if _, err := Check(b, 7, at.Offset); err != nil || b.Kind() != kind || b.Start() != at || at.Checkpointed() != (i == 4) {
			t.Fatalf("batch %d has kind %d and starts at %+v, not %+v: %v", i, b.Kind(), b.Start(), at, err)
		}
		at = b.End()
	}
	if !at.Checkpointed() || at.Position != 9 {
		t.Errorf("the segment ends at %+v", at)
	}
}

// A record that did not fit would never leave the sequencer's queue.
func TestTheLargestAppendFitsInABatch(t *testing.T) {
	entries := slices.Repeat([][]byte{make([]byte, api.MaxBatchBytes/api.MaxBatchEntries)}, api.MaxBatchEntries)
	r := Record{
		Sequence: math.MaxUint64, Epoch: math.MaxUint64, Settled: math.MaxUint64, ExpectTail: math.MaxUint64, Fence: math.MaxUint64,
		PipelineStart: math.MaxUint64, Generation: math.MaxUint64, Digest: Widen(0), Each: len(entries), Count: len(entries), Entries: PackEntries(entries),
	}
	head := r.AppendHead(nil)
	if _, _, err := new(Record).ParseHead(head); err != nil || len(head)+len(r.Entries) > r.MaxSize() || r.MaxSize() > MaxBody {
		t.Errorf("it takes %d bytes, claims at most %d of %d, and parses with %v", len(head)+len(r.Entries), r.MaxSize(), MaxBody, err)
	}
}

// Stored tables hold digests, so the way that they are made may never change.
func TestTheDigestIsTheChecksumOfTheConditionsAndTheEntries(t *testing.T) {
	r := Record{Fence: 0x0102, Each: 3, Conditional: true, ExpectTail: 0xf4, Entries: PackEntries([][]byte{[]byte("entry")})}
	r.Sign()
	if want := crc32.Checksum([]byte("\x02\x01\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00\xf4\x00\x00\x00\x00\x00\x00\x00\x0a\x05entry"), castagnoli); r.Digest != Digest(want) {
		t.Errorf("the digest is %x, not %x", r.Digest, want)
	}
}

func TestTheDigestCoversEntriesTheirBoundsAndConditions(t *testing.T) {
	pack := func(entries string) Entries { return PackEntries(bytes.Split([]byte(entries), []byte(","))) }
	seen := map[Digest]bool{}
	for _, r := range []Record{
		{},
		{Entries: pack("")},
		{Entries: pack("ab")},
		{Entries: pack("a,b")},
		{Fence: 1},
		{Conditional: true},
		{Conditional: true, ExpectTail: 1},
	} {
		if r.Sign(); seen[r.Digest] {
			t.Errorf("%+v has the digest of another record", r)
		}
		seen[r.Digest] = true
	}
	if NameWriter("a", "bc") == NameWriter("ab", "c") {
		t.Error("one principal can name another's writer")
	}
}

func TestEntriesAreTheAPIsOwnEncodingWhereverTheyAreCut(t *testing.T) {
	entries := [][]byte{[]byte("a"), {}, make([]byte, 300), []byte("d")}
	for n := range len(entries) + 1 {
		before, after := PackEntries(entries).Cut(n)
		var response api.ReadResponse
		if err := proto.Unmarshal(before, &response); err != nil || len(response.Entries) != n ||
			!slices.EqualFunc(slices.AppendSeq(response.Entries, after.All()), entries, bytes.Equal) {
			t.Errorf("cut at %d, they are %x and %x: %v", n, before, after, err)
		}
	}
}

func FuzzRecordHead(f *testing.F) {
	for _, r := range records {
		f.Add(r.AppendHead(nil))
	}
	f.Fuzz(func(t *testing.T, head []byte) {
		var r, again Record
		size, _, err := r.ParseHead(head)
		if err != nil {
			return
		}
		r.Entries = make(Entries, size)
		sizeAgain, rest, err := again.ParseHead(r.AppendHead(nil))
		if again.Entries = r.Entries; err != nil || sizeAgain != size || len(rest) > 0 || !reflect.DeepEqual(r, again) || r.MaxSize() > MaxBody {
			t.Errorf("%x does not survive being encoded again: %v", head, err)
		}
	})
}

// FuzzCheck mends the checksum, as a fuzzer would never get past it. A batch's
// body is trusted once that holds, so only the header is looked into.
func FuzzCheck(f *testing.F) {
	f.Add([]byte(sample()[4:]))
	f.Fuzz(func(t *testing.T, summed []byte) {
		b, err := Check(append(le.AppendUint32(nil, crc32.Checksum(summed, castagnoli)), summed...), 7, 3)
		if err == nil && (b.End().Offset != 4 || b.Kind() > Records || len(b.Description())+len(b.Body()) != len(b)-headerSize) {
			t.Errorf("%x passed", b)
		}
	})
}

// A new field of a record must either change its digest, or be listed here with the reason why a retry may differ in it.
func TestEveryFieldOfARecordIsInItsDigestOrMayDifferInARetry(t *testing.T) {
	const token, progress, outcome = "it is part of the token", "it says how far the writer has got", "the log sets it"
	mayDiffer := map[string]string{
		"Writer": token, "Sequence": token, "Epoch": token, "HasEpoch": token, "Named": token,
		"Settled": progress, "PipelineStart": progress, "Divisible": progress, "Digest": outcome, "Verdict": outcome,
		"MayNotRaise":   "it follows from the access token, and the first answer stands",
		"HasGeneration": "every record with a fence has it",
		"Count":         "it follows from the entries",
		"Hash":          "Sign makes it from the entries",
	}
	digest := func(r Record) [2]Digest { r.Sign(); return [...]Digest{r.FullDigest(), r.WideDigest()} }
	original := Record{Conditional: true, Fence: 1, HasGeneration: true}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Record]()) {
		if mayDiffer[field.Name] != "" {
			continue
		}
		changed := original
		switch value := reflect.ValueOf(&changed).Elem().FieldByName(field.Name); value.Kind() {
		case reflect.Bool:
			value.SetBool(!value.Bool())
		case reflect.Slice:
			value.SetBytes(PackEntries([][]byte{{}})) // As tags, too, these are just bytes to the digest.
		default:
			value.Set(reflect.ValueOf(2).Convert(field.Type))
		}
		if a, b := digest(changed), digest(original); a[0] == b[0] || a[1] == b[1] {
			t.Errorf("an append with another %s would pass for a retry", field.Name)
		}
	}
}
