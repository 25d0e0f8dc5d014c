package link

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/link/probe"
	"keystead.example/keystead/lab/person"
)

// survey runs each command once on the phone, with no daemon and no delay. The laptop is online, and any other device is absent.
func (w *world) survey() {
	f, first := w.household(w.devices)
	first.put(0, person.Many(w.many, w.owner.NewPassword)...)
	d := f.online(phone)
	d.call(probe.Request{Op: "await-head", Text: first.do("head").Text})
	w.sleep(settle)
	d.do("sync")
	d.end()

	record := w.owner.Paths()[0]
	folder, _, _ := strings.Cut(record, "/")
	check(os.WriteFile(w.path("file"), make([]byte, 1<<20), 0o600))
	for _, args := range [][]string{
		{"status"}, {"sync"}, {"doctor"}, {"devices"}, {"forks"},
		{"get", record}, {"show", record}, {"history", record}, {"ls"}, {"search", "mail"}, {"search", "--site", "https://example.com"},
		{"audit"}, {"log"}, {"log", "--limit", "0"}, {"conflicts"}, {"held"}, {"trash"},
		{"set", record}, {"attach", record, "file"}, {"sync"},
		{"export", "out.json", "--yes"}, {"export", "out.csv", "--format", "csv-exact", "--yes"}, {"export", "out.kdbx", "--yes"}, {"import", "out.json"}, {"import", "export.csv"},
		{"backup", "out.backup"}, {"bundle", "write", "out.bundle", "--all"},
		{"mv", folder, "moved"}, {"mv", "moved", folder}, {"log", "--since", "1h"}, {"rm", "-r", folder}, {"trash", "empty", "--yes"}, {"sync"},
	} {
		f.timeCommand(args...)
	}
	if w.devices < format.MaxPaired {
		late := f.pair(first, w.devices+1)
		fmt.Fprintf(w.out, "%6.0f ms  join\n", late.to.Sub(late.from).Seconds()*1000)
	}
	for _, args := range [][]string{{"sync"}, {"devices", "remove", "device0", "--yes"}, {"sync"}, {"paper-key", "replace", "--yes", "--no-sync"}} {
		f.timeCommand(args...)
	}
}

// timeCommand names an exit code and goes on, since several report a state and no failure.
func (f *fleet) timeCommand(args ...string) {
	const typed = "a phrase that is typed when a command asks\n"
	cmd := f.deviceCommand(phone, "keystead", args...)
	var complaint strings.Builder
	cmd.Dir, cmd.Stdin, cmd.Stderr = f.dir, strings.NewReader(typed), &complaint
	began := time.Now()
	err := cmd.Run()
	took, note := time.Since(began), ""
	if _, exited := errors.AsType[*exec.ExitError](err); exited {
		note = fmt.Sprintf(" (%v: %.100q)", err, complaint.String())
	} else {
		check(err)
	}
	cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	fmt.Fprintf(f.out, "%6.0f ms  %s; processor %.0f ms%s\n", took.Seconds()*1000, strings.Join(args, " "), cpu.Seconds()*1000, note)
}
