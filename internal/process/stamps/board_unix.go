//go:build unix

package stamps

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"
)

// Variable names the environment variable that has the path of the board.
const Variable = "SWITCHYARD_STAMPS"

const boardBytes = int(unsafe.Sizeof(Board{}))

// Create makes an empty board in a new file.
func Create(path string) (*Board, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(make([]byte, boardBytes)); err != nil {
		return nil, err
	}
	return mapBoard(file)
}

// Join has this process write to the board that the environment names, if it names one. It must be the first thing that the process does.
func Join() error {
	path := os.Getenv(Variable)
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		defer file.Close()
		board, err = mapBoard(file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", Variable, err)
	}
	return nil
}

func mapBoard(file *os.File) (*Board, error) {
	if info, err := file.Stat(); err != nil || info.Size() != int64(boardBytes) {
		return nil, fmt.Errorf("%s is not a board of stamps", file.Name())
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, boardBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*Board)(unsafe.Pointer(&memory[0])), nil
}
