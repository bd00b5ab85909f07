//go:build !unix

package blob

func onTwoVolumes(_, _ Directory) bool { return false }
