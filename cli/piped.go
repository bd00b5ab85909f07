package cli

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// signalGrace is how long an interrupt may take to reach this command, once it has ended the program that writes the input.
const signalGrace = 100 * time.Millisecond

var errNoNewline = errors.New("the input ended without a newline, as if the program that wrote it had died: " +
	"with --writer, end the last line with one, or give a file as the input")

// A pipedInput is standard input that another program writes. The input ends in the same way whether that
// program has finished or has been killed, so a line or a batch that only the end completes may be a part of one.
type pipedInput struct {
	io.Reader
	ctx context.Context
	// wholeLines is set if a part of a line must never land, since the run can be repeated with all of it.
	wholeLines bool
	// oneBatch is set if the input's end completes a batch, even after a newline.
	oneBatch bool
	inLine   bool
}

func isPipe(input io.Reader) bool {
	file, ok := input.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// Read returns an error in place of an end that may have cut a line or a batch short.
func (p *pipedInput) Read(into []byte) (int, error) {
	n, err := p.Reader.Read(into)
	if n > 0 {
		p.inLine = into[n-1] != '\n'
	}
	switch {
	case err != io.EOF:
	case p.inLine && p.wholeLines:
		err = errNoNewline
	case (p.inLine || p.oneBatch) && !sleep.For(p.ctx, signalGrace):
		err = errInterrupted
	}
	return n, err
}
