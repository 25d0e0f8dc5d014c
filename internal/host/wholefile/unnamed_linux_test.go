package wholefile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func password(f *os.File) error { _, err := f.WriteString("password"); return err }

func expectOnly(t *testing.T, name string) {
	t.Helper()
	files, _ := os.ReadDir(filepath.Dir(name))
	if text, err := os.ReadFile(name); string(text) != "password" || len(files) != 1 {
		t.Errorf("the file holds %q (%v), among %v", text, err, files)
	}
}

func TestAFailedWriteLeavesTheEarlierFile(t *testing.T) {
	name := filepath.Join(t.TempDir(), "export")
	if err := os.WriteFile(name, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	if Write(name, Rename, func(*os.File) error { return errors.New("full") }) == nil {
		t.Fatal("a write that failed is reported as done")
	}
	if text, _ := os.ReadFile(name); string(text) != "old" {
		t.Fatalf("after a write that failed, the file holds %q", text)
	}
	if err := Write(name, Rename, password); err != nil {
		t.Fatal(err)
	}
	expectOnly(t, name)
}

// forbidLinks makes linkat fail on this test's thread, as Android's policy does. The thread ends with the test.
func forbidLinks(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EACCES)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		t.Skipf("no filter of system calls can be set here, as under an emulator: %v", errno)
	}
}

func TestFilesAreWrittenWhereLinksAreForbidden(t *testing.T) {
	name := filepath.Join(t.TempDir(), "export")
	forbidLinks(t)
	if err := errors.Join(Write(name, RenameIfFree, password), Write(name, Rename, password)); err != nil {
		t.Fatal(err)
	}
	if err := Write(name, RenameIfFree, password); !errors.Is(err, os.ErrExist) {
		t.Errorf("a name that is taken gives %v", err)
	}
	expectOnly(t, name)
}

// A kill leaves whatever has a name at that moment.
func TestPlainTextHasNoNameOrAVisibleOneWhileItIsWritten(t *testing.T) {
	named := func() (files []os.DirEntry) {
		dir := t.TempDir()
		err := Write(filepath.Join(dir, "export"), Rename, func(f *os.File) error {
			err := password(f)
			files, _ = os.ReadDir(dir)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return files
	}
	if files := named(); len(files) > 0 {
		t.Errorf("a kill would leave the password in %v", files)
	}
	forbidLinks(t)
	if files := named(); len(files) != 1 || files[0].Name()[0] == '.' || !temporaryName.MatchString(files[0].Name()) {
		t.Errorf("with no links, a kill would leave %v, which is hidden or never cleared", files)
	}
}
