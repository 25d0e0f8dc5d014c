package server

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/datagram"
)

// The files that let tickets outlast a restart. A server runs on without them, as on a full disk:
// a key that is lost or damaged costs each device one handshake, and a lost floor lets one replay through.
const (
	TicketKeysFile = "tickets.key"    // for each day, its number and its key
	floorsFile     = "tickets.stamps" // written when the server stops
)

type ticketFiles struct {
	dir   string
	log   *slog.Logger
	keys  map[datagram.Day]datagram.Key
	today datagram.Day
}

// load reads the keys, and returns the floors.
func (f *ticketFiles) load() (floors []byte) {
	const entrySize = 2 + len(datagram.Key{})
	f.keys = map[datagram.Day]datagram.Key{}
	for b := f.read(TicketKeysFile); len(b) >= entrySize; b = b[entrySize:] {
		// A hole in a damaged file reads as zeros, which anyone could seal a ticket with.
		if key := datagram.Key(b[2:]); [8]byte(key[24:]) != [8]byte{} {
			f.keys[datagram.Day(binary.BigEndian.Uint16(b))] = key
		}
	}
	return f.read(floorsFile)
}

// renew reports whether a new day has begun. If so it has made that day's key, and erased those that open no current ticket.
func (f *ticketFiles) renew(now time.Time) bool {
	if _, ok := f.keys[f.today]; ok && f.today == datagram.DayOf(now) {
		return false
	}
	f.today = datagram.DayOf(now)
	if _, ok := f.keys[f.today]; ok {
		return true
	}
	var key datagram.Key
	datagram.Fill(rand.Reader, key[:])
	f.keys[f.today] = key
	maps.DeleteFunc(f.keys, func(day datagram.Day, _ datagram.Key) bool { return !day.Current(now) })
	f.warn(WriteTicketKeys(f.dir, f.keys))
	return true
}

// WriteTicketKeys replaces those in a server's folder. The lab makes tickets with them, for devices too many to shake hands.
func WriteTicketKeys(dir string, keys map[datagram.Day]datagram.Key) error {
	var b []byte
	for day, key := range keys {
		b = append(binary.BigEndian.AppendUint16(b, uint16(day)), key[:]...)
	}
	return writeTicketFile(dir, TicketKeysFile, b)
}

func (f *ticketFiles) saveFloors(floors []byte) {
	if len(floors) > 0 {
		f.warn(writeTicketFile(f.dir, floorsFile, floors))
	}
}

func (f *ticketFiles) read(name string) []byte {
	b, err := os.ReadFile(filepath.Join(f.dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("cannot read what was kept of tickets", "error", err)
	}
	return b
}

func writeTicketFile(dir, name string, b []byte) error {
	err := wholefile.Write(filepath.Join(dir, name), wholefile.Rename, func(file *os.File) error {
		_, err := file.Write(b)
		return err
	})
	return errors.Join(err, wholefile.SyncDir(dir))
}

func (f *ticketFiles) warn(err error) {
	if err != nil {
		f.log.Warn("cannot keep tickets for a restart", "error", err)
	}
}
