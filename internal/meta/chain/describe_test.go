package chain

import (
	"reflect"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestADescriptionLinksToTheLastSegmentThatIsNotEmpty(t *testing.T) {
	c := ending(t, 0, 10, 10, 10, 20)
	for number, want := range map[uint64]*Link{
		0: nil, 1: nil, 2: {1, 101, *c.Segment(1).End}, 4: {1, 101, *c.Segment(1).End}, 5: {4, 104, *c.Segment(4).End},
	} {
		s := c.Segment(number)
		d, err := ReadDescription(batch.Checkpoint(s.ID, s.Beginning(), time.Unix(1, 0), c.Describe(s).Encode(), nil, true))
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(d.Previous, want) || d.Log != c.ID || d.Name != "log" || !d.Lineage || !reflect.DeepEqual(&d.Segment, s) {
			t.Errorf("segment %d says %+v after %+v, want it after %+v", number, d, d.Previous, want)
		}
	}
}
