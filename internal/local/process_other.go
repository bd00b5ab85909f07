//go:build !linux

package local

import "syscall"

// childAttributes leave a child in its parent's process group. Nothing here can
// tie it to the parent's life, so let the terminal's signals reach it.
func childAttributes() *syscall.SysProcAttr { return nil }
