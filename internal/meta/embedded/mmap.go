package embedded

// bbolt reads etcd's database through a memory map. When the disk cannot supply a page, no call
// returns an error: the kernel sends SIGBUS to whichever of etcd's goroutines touched the page, and
// Go cannot recover in a goroutine that it did not prepare. The one place at which this is
// foreseeable is guarded (see commit.go). Anywhere else the process has to end, as a failed machine.

// ExitDiskFault is the exit status of a process that ended so. It is EX_IOERR of sysexits.h.
const ExitDiskFault = 74

const diskFaultMessage = "switchyard: this node stops, because its disk failed a read of a memory-mapped file, such as the " +
	"embedded etcd's database; the other nodes take over its work; repair or replace the disk, and start it again\n"
