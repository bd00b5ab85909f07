//go:build !linux

package disk

// Other systems use the page cache, and the full sync of [os.File].
const directFlag = 0

func fillWithHugePages([]byte) {}
