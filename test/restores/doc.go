// Package restores tests restores on real nodes, with inputs that a seed has mixed.
//
// A seed tells a story in chapters. In each, a cluster starts, works and is killed, and its disks are put on a shelf. That cluster is the live
// one, a clone of it, a rehearsal or a real restore. All of them take turns on the same ports, and share the same archives. A restore is given
// disks from anywhere on the shelf, any backup or none, and some of the archives.
//
//	story_test.go     the chapters, and what a seed chooses
//	site_test.go      the machines, the shelf and the archives
//	work_test.go      what a cluster does while it serves
//	operator_test.go  an operator who does only what the errors and the status say
//	late_test.go      a machine that comes after the logs have gone on
//	oracle_test.go    what was acknowledged in which past, and what a restore must then show
//
// The oracle uses none of the product's code. Each entry is a unique text, so it finds what an input holds by searching the input's bytes.
package restores
