//go:build !unix

package rotation

// shareDisk cannot tell here. On Windows a disk that is away takes its drive letter with it.
func shareDisk(_, _ string) bool { return false }
