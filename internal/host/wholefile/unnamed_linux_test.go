package wholefile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/knownbug"
)

func password(f *os.File) error { _, err := f.WriteString("password"); return err }

func expectOnly(t *testing.T, name string) {
	t.Helper()
	files, _ := os.ReadDir(filepath.Dir(name))
	if text, err := os.ReadFile(name); string(text) != "password" || len(files) != 1 {
		t.Errorf("the file holds %q (%v), among %v", text, err, files)
	}
}

// A file that never has a second name is never renamed, so a kill has nothing to leave behind.
func TestPlainTextReplacesAFileWithoutASecondName(t *testing.T) {
	name := filepath.Join(t.TempDir(), "export")
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watch) //nolint:errcheck // nothing was written to it
	_, err = unix.InotifyAddWatch(watch, filepath.Dir(name), unix.IN_MOVED_FROM)
	if err := errors.Join(err, os.WriteFile(name, []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if ReplacePlainText(name, func(*os.File) error { return errors.New("full") }) == nil {
		t.Fatal("a write that failed is reported as done")
	}
	if text, _ := os.ReadFile(name); string(text) != "old" {
		t.Fatalf("after a write that failed, the file holds %q", text)
	}
	if err := ReplacePlainText(name, password); err != nil {
		t.Fatal(err)
	}
	events := make([]byte, 4096)
	if n, _ := unix.Read(watch, events); n > 0 {
		t.Errorf("a kill could have left the password in %s", bytes.Trim(events[unix.SizeofInotifyEvent:n], "\x00"))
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
	if err := errors.Join(Write(name, RenameIfFree, password), Write(name, Rename, password), ReplacePlainText(name, password)); err != nil {
		t.Fatal(err)
	}
	if err := Write(name, RenameIfFree, password); !errors.Is(err, os.ErrExist) {
		t.Errorf("a name that is taken gives %v", err)
	}
	expectOnly(t, name)
}

// A kill leaves whatever has a name at that moment.
func TestPlainTextHasNoNameWhileItIsWritten(t *testing.T) {
	run := func() (wrong error) {
		dir := t.TempDir()
		err := ReplacePlainText(filepath.Join(dir, "export"), func(f *os.File) error {
			err := password(f)
			if files, _ := os.ReadDir(dir); len(files) > 0 {
				wrong = errors.New("a kill would leave the password in " + files[0].Name())
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return wrong
	}
	if err := run(); err != nil {
		t.Fatal(err)
	}
	forbidLinks(t)
	knownbug.Shows(t, "remainders-of-fixed-bugs", run())
}
