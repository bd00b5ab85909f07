package disk

import "os"

// Buffered is [OS] through the page cache, for comparison.
func Buffered(dir string) (FS, error) { return osFS{dir: dir, flags: os.O_RDWR}, nil }
