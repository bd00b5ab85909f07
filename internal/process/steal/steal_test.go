package steal

import (
	"slices"
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheFigureIsOfTheLastTwoSeconds(t *testing.T) {
	var (
		m     Meter
		total = procfs.CPUStat{User: 1000, Steal: 9000}
	)
	for _, step := range []struct {
		name         string
		user, stolen float64
		want         []int
	}{
		{"the past does not count", 1, 0, []int{0, 0, 0, 0, 0}},
		{"three cores of four are withheld", 0.5, 1.5, []int{30, 50, 64, 75, 75}},
		{"the machine is nearly idle", 0, 0.0625, []int{75, 75, 77, 12, 12}},
	} {
		var got []int
		for range step.want {
			total.User, total.Steal = total.User+step.user, total.Steal+step.stolen
			m.add(total)
			got = append(got, m.Percent())
		}
		if !slices.Equal(got, step.want) {
			t.Errorf("%s: got %v, want %v", step.name, got, step.want)
		}
	}
}
