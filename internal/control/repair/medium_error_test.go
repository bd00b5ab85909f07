// Copies are read with O_DIRECT, for which Linux reports a disk's medium error as ENODATA and a failed
// integrity check as EILSEQ. Those are bad blocks as much as EIO is.

package repair_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func TestTheScrubRepairsACopyWhateverErrorItsBadBlocksGive(t *testing.T) {
	for name, errno := range map[string]syscall.Errno{"EIO": syscall.EIO, "ENODATA": syscall.ENODATA, "EILSEQ": syscall.EILSEQ} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{ScrubEvery: 10 * time.Second}, nodes(5), func(r *rig) {
				r.create(chain.Layout{}, "n2", "n3", "n4")
				r.grow(1, 20, "n1", "n2", "n5")
				r.grow(1, 20, "n1", "n2", "n5")
				r.awaitRepaired()

				// The blocks of one copy go bad. What is written to it afterwards goes to other blocks.
				flawed := r.sealed()[0].Placement.On("n2").Members[0]
				bad, failed := true, 0
				r.nodes["n2"].fs.Intercept(func(op memfs.Op, name string) error {
					if strings.HasPrefix(name, fmt.Sprintf("%016x", flawed.Copy)) && strings.HasSuffix(name, ".copy") {
						if bad = bad && op != memfs.Write; bad && op == memfs.Read {
							failed++
							return errno
						}
					}
					return nil
				})
				r.Sleep(time.Minute)
				require.NotZero(t, failed, "the scrub has not come to the copy")
				require.True(t, !bad || !r.sealed()[0].Placement.Has(flawed) || len(r.home().Problems(r.Task)) > 0,
					"after six scrubs and %d failed reads the copy is neither repaired nor replaced, and status has no problem", failed)
			})
		})
	}
}

func TestStatusNamesACopyThatTheScrubCannotRead(t *testing.T) {
	scenario(t, repair.Options{ScrubEvery: 10 * time.Second}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		r.grow(2, 20)
		r.awaitRepaired()
		flawed, refused := r.sealed()[0].Placement.On("n2").Members[0], true
		r.nodes["n2"].fs.Intercept(func(op memfs.Op, name string) error {
			if refused && op == memfs.Read && strings.HasPrefix(name, fmt.Sprintf("%016x", flawed.Copy)) && strings.HasSuffix(name, ".copy") {
				return syscall.ESTALE
			}
			return nil
		})
		r.await("status names it", func() bool {
			return strings.Contains(fmt.Sprint(r.home().Problems(r.Task)), "n2 cannot read 1 of its copies")
		})
		refused = false
		r.await("status is healthy again", func() bool { return len(r.home().Problems(r.Task)) == 0 })
	})
}
