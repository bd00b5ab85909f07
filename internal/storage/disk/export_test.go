package disk

import "os"

// Buffered is [OS] through the page cache, for comparison.
func Buffered(dir string) (FS, error) { return newOSFS(dir, os.O_RDWR), nil }
