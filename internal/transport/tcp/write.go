package tcp

import (
	"io"
	"net"
)

// WriteAll writes the parts, with one system call if it can. It may change the list, but not their bytes.
func WriteAll(w io.Writer, parts ...[]byte) error {
	if quiet, ok := w.(interface{ writeAll([][]byte) error }); ok {
		return quiet.writeAll(parts)
	}
	_, err := (*net.Buffers)(&parts).WriteTo(w)
	return err
}
