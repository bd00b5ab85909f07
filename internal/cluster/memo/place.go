package memo

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	// DefaultRunDir is a tmpfs on nearly every Linux machine, and in a pod it outlives the containers.
	DefaultRunDir = "/dev/shm"
	// NoRunDir stands for no memo at all.
	NoRunDir = "none"
)

// ErrInUse says that another process keeps the memo of a data directory of the same path and name.
var ErrInUse = errors.New("another process keeps this node's memo")

// Path returns where a node keeps the memo of a data directory. The run directory may be empty, for the default.
func Path(runDir, node, dataDir string) string {
	if absolute, err := filepath.Abs(dataDir); err == nil {
		dataDir = absolute
	}
	return filepath.Join(cmp.Or(runDir, DefaultRunDir), fmt.Sprint("switchyard-", os.Getuid()), fmt.Sprintf("%s-%016x.memo", node, hash(dataDir)))
}

// Key is for [Start.Key]. It adds the machine's boot to some facts, in case a tmpfs is carried over a reboot.
func Key(facts ...any) uint64 {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, the tmpfs alone ties the memo to the boot.
	return hash(fmt.Sprintln(append(facts, boot)...))
}

func hash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}
