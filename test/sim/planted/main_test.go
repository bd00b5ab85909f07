package main

import "testing"

// Trying the bugs takes long, so this is what notices when the code has moved from under one.
func TestEveryBugFitsTheCode(t *testing.T) {
	t.Chdir("../../..")
	for _, b := range bugs {
		if _, err := b.plant(t.TempDir()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
