package keystead_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// story is one vault. Its devices pair through a relay, and from then on meet only by bundles.
type story struct {
	*world
	dir   string
	later atomic.Int64
	named map[string]*device
}

func (s *story) now() time.Time { return time.Now().Add(time.Duration(s.later.Load())) }

func (s *story) wait(d time.Duration) { s.later.Add(int64(d)) }

func (s *story) write(name string, data []byte) {
	s.ok(os.WriteFile(filepath.Join(s.dir, name), data, 0o600))
}

func (s *story) folder(name string) *device {
	d := s.blank()
	d.options.Dir, d.options.Now, s.named[name] = filepath.Join(s.dir, name, "vault"), s.now, d
	return d
}

func (s *story) offline(all ...*device) {
	for _, d := range all {
		d.options.Network.NoServers = true
		s.reopen(d)
	}
}

func (s *story) add(sponsor *device, name string) *device {
	sponsor.options.Network.NoServers = false
	s.reopen(sponsor)
	d := s.pair(sponsor, s.folder(name), name)
	s.offline(sponsor, d)
	return d
}

// begin makes the same records in each vault, and pairs some devices with the laptop.
func (s *story) begin(names ...string) (all []*device) {
	laptop := s.folder("laptop")
	var err error
	laptop.Vault, s.paper, err = keystead.Create(s.context(laptop), laptop.options, s.setup("laptop"))
	s.ok(err)
	for _, path := range []string{"bank", "mail", "shop", "junk"} {
		s.set(laptop, path, path+"-1")
	}
	s.set(laptop, "bank", "bank-2")
	s.did(laptop.Attach("bank", "codes", strings.NewReader("recovery codes")))
	all = []*device{laptop}
	for _, name := range names {
		all = append(all, s.add(laptop, name))
	}
	s.meet(all...)
	return all
}

func (s *story) did(_ keystead.Edit, err error) { s.Helper(); s.ok(err) }

func (s *story) bundle(d *device) []byte {
	var b bytes.Buffer
	s.ok(d.WriteBundle(&b, true))
	return b.Bytes()
}

// carry ignores a refusal, which is what a removed device gets.
func (s *story) carry(from, to *device) {
	if err := to.ReadBundle(bytes.NewReader(s.bundle(from))); err != nil {
		s.Log(err)
	}
}

func (s *story) meet(all ...*device) {
	for range 3 {
		for _, from := range all {
			s.wait(5 * time.Second)
			s.reopen(from)
			for _, to := range all {
				if to != from {
					s.carry(from, to)
				}
			}
		}
	}
}

// days lets some devices meet daily, and no others.
func (s *story) days(n int, all ...*device) {
	for range n {
		s.wait(25 * time.Hour)
		s.meet(all...)
	}
}

// keep stores some devices: their folders, what each shows, and a backup of the second. It drops the others.
func (s *story) keep(names ...string) {
	for _, name := range names {
		d := s.named[name]
		s.reopen(d)
		if name == names[1] {
			s.write("backup", s.backupOf(d))
		}
		text, err := json.MarshalIndent(s.shown(d), "", " ")
		s.ok(err)
		s.write(name+".json", text)
		s.ok(d.Close())
		delete(s.named, name)
	}
	for name, d := range s.named {
		s.ok(d.Close())
		s.ok(os.RemoveAll(filepath.Join(s.dir, name)))
	}
	s.write("paper-key", []byte(s.paper))
	s.write("made", []byte(s.now().Add(time.Second).UTC().Format(time.RFC3339)))
}

// spoil has the NAS hear only a thief for nine days, so that it erases to a checkpoint with his late edits.
func (s *story) spoil() (laptop, nas, stolen *device) {
	all := s.begin("nas", "stolen")
	laptop, nas, stolen = all[0], all[1], all[2]
	s.set(nas, "mail", "mail-2")
	s.carry(nas, stolen)
	s.ok(laptop.RemoveDevice("stolen"))
	s.set(laptop, "laptop/local", "never left")
	s.wait(time.Minute)
	s.set(stolen, "bank", "evil")
	s.purge(stolen, "shop")
	s.meet(nas, stolen)
	s.set(nas, "mail", "mail-3")
	s.set(nas, "nas/own", "beside the thief")
	s.purge(nas, "junk")
	s.days(9, nas, stolen)
	return laptop, nas, stolen
}

var stories = map[string]func(s *story){
	"plain": func(s *story) {
		all := s.begin("nas", "phone")
		laptop, nas, phone := all[0], all[1], all[2]
		s.set(laptop, "mail", "mail-2")
		s.set(phone, "mail", "mail-3")
		s.did(laptop.Archive("shop", true))
		s.set(laptop, "binned", "binned-1")
		s.did(laptop.Delete("binned"))
		s.purge(laptop, "junk")
		s.meet(all...)
		s.ok(phone.Renew("phone", passphrase, false))
		s.meet(all...)
		s.set(laptop, "laptop/local", "never left")
		s.set(nas, "nas/local", "never left")
		s.did(phone.Attach("shop", "local", strings.NewReader("never left")))
		s.write("nas.bundle", s.bundle(nas))
		s.keep("laptop", "nas", "phone")
	},
	"timeout": func(s *story) {
		all := s.begin("nas", "phone")
		laptop, nas, phone := all[0], all[1], all[2]
		s.set(phone, "mail", "from the drawer")
		s.set(laptop, "mail", "mail-2")
		s.set(laptop, "bank", "bank-3")
		s.purge(laptop, "junk")
		s.days(9, laptop, nas)
		s.keep("laptop", "nas", "phone")
	},
	"keeps": func(s *story) {
		all := s.begin("nas", "phone", "tablet", "stolen")
		laptop, nas, phone, tablet, stolen := all[0], all[1], all[2], all[3], all[4]
		s.set(phone, "kept/erased", "in time")
		s.carry(phone, nas)
		s.wait(time.Minute)
		s.ok(laptop.RemoveDevice("phone"))
		s.purge(laptop, "junk")
		s.meet(laptop, nas, tablet, stolen)
		s.meet(laptop, nas, tablet, stolen)
		// The laptop has yet to hear of the second keep.
		s.set(tablet, "mail", "in time")
		s.carry(tablet, nas)
		s.wait(time.Minute)
		s.ok(laptop.RemoveDevice("tablet"))
		s.ok(laptop.RemoveDevice("stolen"))
		s.wait(time.Minute)
		s.set(stolen, "bank", "evil")
		s.carry(stolen, nas)
		s.carry(laptop, nas)
		s.write("nas.bundle", s.bundle(nas))
		s.keep("laptop", "nas")
	},
	"unheard-removal": func(s *story) {
		all := s.begin("nas", "phone")
		laptop, nas, phone := all[0], all[1], all[2]
		s.set(phone, "mail", "in time")
		s.carry(phone, nas)
		s.wait(time.Minute)
		s.ok(laptop.RemoveDevice("phone"))
		s.keep("laptop", "nas")
	},
	"holes-to-come": func(s *story) {
		s.spoil()
		s.keep("laptop", "nas")
	},
	"holes": func(s *story) {
		laptop, nas, _ := s.spoil()
		s.carry(laptop, nas)
		s.write("nas.bundle", s.bundle(nas))
		s.keep("laptop", "nas")
	},
	"holes-newcomer": func(s *story) {
		laptop, nas, _ := s.spoil()
		phone := s.add(nas, "phone")
		s.set(phone, "phone/own", "on a spoilt base")
		s.meet(nas, phone)
		s.carry(laptop, nas)
		s.carry(nas, phone)
		s.keep("laptop", "nas", "phone")
	},
	"holes-mended": func(s *story) {
		laptop, nas, _ := s.spoil()
		s.meet(laptop, nas)
		s.meet(laptop, nas)
		s.keep("laptop", "nas")
	},
	"overruled": func(s *story) {
		all := s.begin("nas", "phone", "stolen")
		laptop, nas, phone, stolen := all[0], all[1], all[2], all[3]
		s.ok(laptop.RemoveDevice("stolen"))
		s.set(laptop, "mail", "by the victim")
		s.wait(time.Minute)
		s.ok(stolen.RemoveDevice("laptop"))
		s.set(stolen, "bank", "evil")
		s.carry(stolen, nas)
		s.carry(laptop, nas)
		_, err := nas.OverruleDevice("stolen", s.paper)
		s.ok(err)
		s.meet(nas, laptop)
		s.set(phone, "phone/local", "has heard none of it")
		s.keep("laptop", "nas", "phone")
	},
	"waiting": func(s *story) {
		all := s.begin("nas")
		laptop, nas := all[0], all[1]
		backup := s.backupOf(laptop)
		phone := s.add(laptop, "phone")
		s.set(phone, "phone/local", "paired after the backup")
		desk := s.folder("desk")
		desk.options.Network.NoServers = true
		var err error
		recovery := keystead.Recovery{PaperKey: s.paper, Name: "desk", Passphrase: passphrase, KeepOthers: true}
		desk.Vault, err = keystead.Recover(s.context(desk), desk.options, recovery, bytes.NewReader(backup))
		s.ok(err)
		s.set(desk, "desk/local", "after the recovery")
		s.meet(desk, phone)
		s.set(nas, "nas/local", "has heard none of it")
		s.keep("nas", "desk", "phone")
	},
	"restore": func(s *story) {
		all := s.begin("nas")
		laptop, nas := all[0], all[1]
		s.did(laptop.Delete("bank"))
		s.meet(all...)
		s.did(laptop.Undelete("bank"))
		bank, err := nas.Inspect("bank")
		s.ok(err)
		s.did(nas.EmptyTrash(bank.ID))
		s.keep("laptop", "nas")
	},
}

func TestGenerate(t *testing.T) {
	for name, tell := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{world: newWorld(t, 1, 0), dir: filepath.Join(os.Getenv("OUT"), name), named: map[string]*device{}}
			s.ok(os.MkdirAll(s.dir, 0o700))
			tell(s)
		})
	}
}
