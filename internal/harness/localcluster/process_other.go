//go:build !linux

package localcluster

import "syscall"

// ChildAttributes leave a child in its parent's process group. Nothing here can
// tie it to the parent's life, so let the terminal's signals reach it.
func ChildAttributes() *syscall.SysProcAttr { return nil }
