//go:build unix

package console

import (
	"bytes"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// turnPoll is the pause between two looks at whether another command's prompt has ended.
const turnPoll = 20 * time.Millisecond

// takeTurn waits until no other command of this job is prompting, since each would get some of what is typed.
// Only one job reads a terminal at a time, and a stopped one must hold nobody up, so each has its own byte to lock.
func (c *Console) takeTurn() (done func()) {
	tty, err := os.OpenFile(terminalDevice, os.O_RDWR, 0)
	if err != nil {
		return func() {}
	}
	job := syscall.Getpgrp()
	ours := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(job), Len: 1}
	for c.ctx.Err() == nil && unix.FcntlFlock(tty.Fd(), unix.F_SETLK, new(ours)) != nil {
		holder := ours
		if unix.FcntlFlock(tty.Fd(), unix.F_GETLK, &holder) != nil {
			break
		}
		// Every user can lock this file, and none is to be waited for.
		if group, err := syscall.Getpgid(int(holder.Pid)); holder.Type != unix.F_UNLCK && err == nil && (holder.Pid <= 0 || group != job) {
			break
		}
		time.Sleep(turnPoll)
	}
	return func() { _ = tty.Close() }
}

// hideTyping turns the echo off and calls prompt. It does both again whenever the command is
// continued, since a shell turns the echo on when a job stops. The caller restores the terminal after stop.
func hideTyping(tty *os.File, prompt func()) (stop func()) {
	hide := func() {
		if state, err := unix.IoctlGetTermios(int(tty.Fd()), getTermios); err == nil {
			state.Lflag = state.Lflag&^unix.ECHO | unix.ICANON | unix.ISIG
			state.Iflag |= unix.ICRNL
			_ = unix.IoctlSetTermios(int(tty.Fd()), setTermios, state) // the read says if the terminal has gone
		}
		prompt()
	}
	continued, stopped := make(chan os.Signal, 1), make(chan struct{})
	signal.Notify(continued, syscall.SIGCONT)
	hide()
	go func() {
		defer close(stopped)
		for range continued {
			hide()
		}
	}()
	return func() {
		signal.Stop(continued)
		close(continued)
		<-stopped
	}
}

// pasteGap is the silence, in tenths of a second, that ends a paste. A long one comes in pieces.
const pasteGap = 3

// dropTyped discards the terminal's input, and reports whether it had more than blanks. If there is any,
// or some is expected, it goes on until a silence. The caller restores the terminal.
func dropTyped(tty *os.File, expected bool) (dropped bool) {
	fd := int(tty.Fd())
	state, err := unix.IoctlGetTermios(fd, getTermios)
	if err != nil {
		return false
	}
	state.Lflag &^= unix.ECHO | unix.ICANON // to get a line that is not ended, too
	state.Cc[unix.VMIN], state.Cc[unix.VTIME] = 0, 0
	for typed := make([]byte, terminalLine); ; expected = true {
		if expected {
			state.Cc[unix.VTIME] = pasteGap
		}
		if unix.IoctlSetTermios(fd, setTermios, state) != nil {
			return dropped
		}
		n, _ := tty.Read(typed)
		if n == 0 {
			return dropped
		}
		dropped = dropped || len(bytes.TrimSpace(typed[:n])) > 0
	}
}
