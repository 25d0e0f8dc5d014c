package servercmd

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/listcopy"
	"keystead.example/keystead/internal/server/pool"
)

// The files of a keeper's folder, besides its own key.
const (
	historyFile   = "pool.json"
	charterFile   = "charter.json"
	publisherFile = "publisher.key"
	bannedFile    = "banned"
)

// history is one file, so that no crash can part the members from their edition.
type history struct {
	Pool    *pool.Pool
	Edition string
}

type servedEdition struct {
	list         *serverlist.List
	text, packed []byte
	tag          string
}

func (k *keeper) file(name string) string { return filepath.Join(k.Dir, name) }

// open reads the folder, or makes it. Two keepers on one folder would sign rival editions, so it is locked.
func (k *keeper) open(listening net.Addr) (unlock func(), err error) {
	if err := os.MkdirAll(k.Dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(k.file("pool.lock"))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("a keeper is running already in %s", k.Dir)
	}
	unlock = func() { _ = lock.Close() }
	for _, step := range []func() error{k.readHistory, k.catchUp, func() error { return k.foundCharter(listening) }, k.readOrders} {
		if err := step(); err != nil {
			unlock()
			return nil, err
		}
	}
	return unlock, nil
}

func (k *keeper) readHistory() error {
	path := k.file(historyFile)
	data, err := os.ReadFile(path)
	if _, keyErr := os.Stat(k.file("server.key")); errors.Is(err, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		data = []byte("{}") // It comes before the key, so that a key without it shows a loss.
		err = replaceFile(path, data)
	}
	stored := history{Pool: &k.pool}
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if k.signed = new(serverlist.List); err == nil && stored.Edition != "" {
		if k.signed, err = serverlist.Parse([]byte(stored.Edition)); err == nil {
			k.serve(k.signed)
		}
	}
	if err != nil {
		return fmt.Errorf("read the pool's history: %w\nhint: restore %s from a backup; without it the keeper would drop every server from the list", err, path)
	}
	k.key, err = server.LoadKey(k.Dir)
	return err
}

// catchUp goes on from an edition that a person has put in the folder, if it is later than the history's.
// A history from a backup would otherwise forget anchors, by which devices on those editions are found.
func (k *keeper) catchUp() error {
	data, err := readList(k.file(listcopy.File))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var list *serverlist.List
	if err == nil {
		list, err = serverlist.Parse(data)
	}
	if err == nil {
		err = list.MayReplace(k.signed)
	}
	if err == nil && list.Signed() && list.Signature != k.signed.Signature {
		k.signed = list
		k.pool.CatchUp(list, k.Now())
	} else if err != nil && !errors.Is(err, serverlist.ErrOlder) {
		return fmt.Errorf("%s: %w", k.file(listcopy.File), err)
	}
	return nil
}

// foundCharter makes the publisher's key and the first charter, unless there is one.
func (k *keeper) foundCharter(listening net.Addr) error {
	guess, err := k.defaultURL(listening)
	if err != nil {
		return err
	}
	path, keyPath := k.file(charterFile), k.file(publisherFile)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && k.signed.Charter == nil {
		if err := server.CreateKey(keyPath); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		publisher, err := server.ReadKey(keyPath)
		if err != nil {
			return err
		}
		charter := &serverlist.List{URL: k.URL}
		if k.URL == "" {
			charter.URL = guess
		}
		charter.SignCharter(publisher, publicHalf(k.key), nil, k.AllowPrivate)
		if _, err := serverlist.Parse(charter.Marshal()); err != nil {
			return fmt.Errorf("--url: %w", err)
		}
		if err := replaceFile(path, charter.Marshal()); err != nil {
			return err
		}
	}
	if _, err := os.Stat(keyPath); err == nil {
		k.Logger.Warn("move the publisher's key off this machine, and keep it safe; the keeper does not need it", "file", keyPath)
	}
	if err := k.readCharter(); err != nil {
		return err
	}
	hint := k.moveCommand()
	if k.URL != "" && k.URL != k.charter.URL {
		return fmt.Errorf("the charter has the address %s\nhint: to move the list, run `%s`", k.charter.URL, hint)
	} else if k.URL == "" && (guess != k.charter.URL || listening.(*net.TCPAddr).IP.IsUnspecified()) {
		k.Logger.Warn("check that others reach this keeper at the charter's address", "url", k.charter.URL, "to_change_it", hint)
	}
	return nil
}

func (k *keeper) moveCommand() string {
	return "keystead-server list charter " + k.file(charterFile) + " --key " + publisherFile + " --url URL"
}

// readOrders reads what a person may change while the keeper runs.
func (k *keeper) readOrders() error { return errors.Join(k.readCharter(), k.readBanned()) }

func (k *keeper) readCharter() error {
	path := k.file(charterFile)
	data, err := readList(path)
	if err != nil {
		return err
	}
	c, err := serverlist.Parse(data)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if c.Charter == nil || c.Charter.Keeper != publicHalf(k.key) || c.URL == "" {
		return fmt.Errorf("%s must have a charter with a url, that names the keeper %x", path, publicHalf(k.key))
	}
	if k.AllowPrivate && !c.Charter.Private {
		return fmt.Errorf("under the charter, devices would refuse the addresses that --allow-private admits\nhint: run `keystead-server list charter %s --key %s --private`", path, publisherFile)
	}
	if k.charter != nil && c.Charter.Signature == k.charter.Charter.Signature {
		return nil
	}
	if err := k.checkCharter(c); err != nil {
		return fmt.Errorf("vaults would refuse the charter in %s: %w", path, err)
	}
	k.charter = c
	k.pool.SetCharter(c)
	return nil
}

// checkCharter says why an edition under c could not follow the last.
func (k *keeper) checkCharter(c *serverlist.List) error {
	next := c.Clone()
	next.Publisher, next.Serial = c.Charter.Publisher, k.signed.Serial+1
	return next.MayReplace(k.signed)
}

func (k *keeper) readBanned() error {
	text, err := os.ReadFile(k.file(bannedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var keys []wire.Key
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line != "" {
			key, err := serverlist.ParseKey(line)
			if err != nil {
				return fmt.Errorf("%s, line %d: a key %w", k.file(bannedFile), i+1, err)
			}
			keys = append(keys, key)
		}
	}
	k.pool.SetBanned(keys)
	return nil
}

// publish stores the history, with a new edition if the list has changed, and only then serves that.
// So an edition that a crash loses was seen by nobody, and its serial is free.
func (k *keeper) publish() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	err := k.store()
	if err != nil && k.unstored == nil {
		k.Logger.Error("cannot store the pool's history, so the list stays as it was", "error", err)
	}
	k.unstored = err
	k.metrics.count(k.pool.Members, k.Now())
	return err
}

func (k *keeper) store() error {
	now := k.Now()
	next := k.pool.Draft(k.signed, now)
	next.Refresh = min(max(k.ProbeEvery*roundsPerRefresh, serverlist.MinRefresh), serverlist.DefaultRefresh)
	next.Publisher, next.Signature = k.signed.Publisher, k.signed.Signature
	if k.waits == 0 && !bytes.Equal(next.Marshal(), k.signed.Marshal()) {
		next.Sign(k.key, now)
		if _, err := serverlist.Parse(next.Marshal()); err != nil {
			return fmt.Errorf("devices would refuse the next edition: %w", err)
		}
		k.signed = next
	}
	data, err := json.Marshal(history{&k.pool, string(k.signed.Marshal())})
	if err != nil {
		return err
	}
	if err := replaceFile(k.file(historyFile), data); err != nil {
		return err
	}
	if served := k.served.Load(); served == nil || served.list != k.signed {
		k.serve(k.signed)
		k.metrics.editions.Inc()
	}
	return nil
}

func (k *keeper) serve(list *serverlist.List) {
	k.served.Store(&servedEdition{list, list.Marshal(), list.Pack(), list.Tag()})
}
