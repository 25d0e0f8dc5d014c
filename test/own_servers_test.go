package keystead_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// offer has a device offer a new relay and mailbox.
func (w *world) offer(d *device) *serverlist.List {
	w.Helper()
	own := &serverlist.List{Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{w.serve(wire.Mailbox)}}
	w.ok(d.SetOwnServers(own.Marshal()))
	return own
}

func (w *world) offering(d *device) (names []string) {
	w.Helper()
	offers, err := d.OwnServers()
	w.ok(err)
	for _, o := range offers {
		names = append(names, o.Device)
	}
	slices.Sort(names)
	return names
}

func (w *world) uses(d *device, s wire.Server) bool {
	w.Helper()
	status, err := d.Status()
	w.ok(err)
	return slices.ContainsFunc(status.Paths, func(p keystead.PathInfo) bool { return p.Addr == s.Addr })
}

// household returns a NAS that is the only server of its vault, and two devices that it has paired. All are offline.
func (w *world) household() (nas, laptop, phone *device, own *serverlist.List) {
	nas = w.create("nas")
	own = w.offer(nas)
	nas.Connect()
	laptop, phone = w.pair(nas, w.blank(), "laptop"), w.pair(nas, w.blank(), "phone")
	w.converge(nas, laptop, phone)
	for _, d := range []*device{nas, laptop, phone} {
		w.reopen(d)
	}
	return nas, laptop, phone, own
}

func TestAVaultWithNoListPairsAndSyncsByItsOwnServers(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		_, laptop, phone, own := w.household()
		w.set(laptop, "bank", "new")
		if err := laptop.Sync(w.context(laptop)); errors.Is(err, keystead.ErrUnreached) || laptop.LastSync().Left.Mailboxes != 1 {
			t.Fatalf("%v, with %+v", err, laptop.LastSync())
		}
		w.refuse(phone, own.Mailboxes[0].Addr)
		if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrUnreached) {
			t.Errorf("without the mailbox: %v", err)
		}
		w.refuse(phone)
		w.ok(phone.Sync(w.context(phone)))
		w.expect(phone, "bank", "new")
		w.quiet(laptop, phone)
	})
}

func TestAnOfferCrossesANewListAndAnotherOffer(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 1, 1)
		all := w.fleet(3)
		for _, d := range all {
			w.reopen(d)
		}
		all[0].Lock()
		first, second := w.offer(all[0]), w.offer(all[1])
		list := &serverlist.List{Serial: 2, Mailboxes: []wire.Server{w.serve(wire.Mailbox)}}
		w.ok(all[2].SetServers(list.Marshal()))
		for _, d := range all {
			d.Connect()
		}
		w.converge(all...)
		for _, d := range all {
			if !w.uses(d, first.Mailboxes[0]) || !w.uses(d, second.Relays[0]) || !w.uses(d, list.Mailboxes[0]) {
				t.Errorf("a device uses only some, and knows the offers of %q", w.offering(d))
			}
		}
	})
}

func TestOwnServersBesideAListCarryEditsAndFailNobody(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 1)
		all := w.fleet(2)
		own := w.offer(all[0])
		w.converge(all...)
		for _, d := range all {
			w.refuse(d, w.listedMailboxes()...)
		}
		w.set(all[0], "bank", "new")
		_ = all[0].Sync(w.context(all[0]))
		if err := all[1].Sync(w.context(all[1])); !errors.Is(err, keystead.ErrUnreached) {
			t.Errorf("with only the owner's own mailbox: %v", err)
		}
		w.expect(all[1], "bank", "new")

		// Away from home, the NAS's address is silent.
		w.refuse(all[0])
		_ = all[0].Sync(w.context(all[0]))
		all[1].dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == own.Relays[0].Addr || addr == own.Mailboxes[0].Addr {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return w.dial(ctx, network, addr)
		})
		w.reopen(all[1])
		began := time.Now()
		if w.ok(all[1].Sync(w.context(all[1]))); time.Since(began) > 3*time.Second {
			t.Errorf("the sync took %v", time.Since(began))
		}
		t.Log(time.Since(began))
	})
}

func TestARemovedDevicesServersCarryOnlyTheWordOfThat(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		_, laptop, phone, thiefs := w.household()
		w.ok(laptop.RemoveDevice("nas"))
		next := w.offer(laptop)
		laptop.Connect()
		phone.Connect()
		w.converge(laptop, phone)
		w.eventually("the end of the removed device's servers", func() bool {
			return !w.uses(laptop, thiefs.Mailboxes[0]) && !w.uses(phone, thiefs.Mailboxes[0]) && w.uses(phone, next.Mailboxes[0])
		})
		if got := w.offering(phone); !slices.Equal(got, []string{"laptop"}) {
			t.Errorf("the offers are of %q", got)
		}
	})
}

// renewBeside renews a household's NAS while all are connected, and offers its servers again ten seconds later. It reports whether the phone then gets an edit.
func (w *world) renewBeside(offeredHere bool) bool {
	nas, laptop, phone, own := w.household()
	if offeredHere {
		w.ok(nas.SetOwnServers(own.Marshal()))
	} else {
		w.offerAsAThiefCould(nas, own)
	}
	for _, d := range []*device{nas, laptop, phone} {
		d.Connect()
	}
	time.Sleep(10 * time.Second)
	w.ok(nas.RenewAnyway("nas2", passphrase))
	time.Sleep(10 * time.Second)
	w.ok(nas.SetOwnServers(own.Marshal()))
	w.set(laptop, "bank", "new")
	time.Sleep(30 * time.Second)
	_, err := phone.Get("bank")
	return err == nil
}

// A device that heard of the new keys alone would leave the only server by which it could hear of their offer.
func TestARenewedServerStaysInUse(t *testing.T) {
	virtual(t, func(t *testing.T) {
		if !newWorld(t, 0, 0).renewBeside(true) {
			t.Error("the devices no longer meet")
		}
	})
}

func TestAnOfferMadeByHandOutlastsARenewal(t *testing.T) {
	virtual(t, func(t *testing.T) {
		if !newWorld(t, 0, 0).renewBeside(false) {
			t.Error("the devices no longer meet")
		}
	})
}

// offerAsAThiefCould makes an offer again, which nothing that needs the passphrase then follows. So it lapses with the keys.
func (w *world) offerAsAThiefCould(d *device, own *serverlist.List) {
	w.ok(d.SetOwnServers(nil))
	w.ok(d.SetOwnServers(own.Marshal()))
	w.reopen(d)
}

func TestNewKeysRepeatTheOwnersOffer(t *testing.T) {
	for name, newKeys := range map[string]func(*world, *device){
		"a renewal":  func(w *world, d *device) { w.ok(d.RenewAnyway("nas2", passphrase)) },
		"a recovery": func(w *world, d *device) { w.ok(d.Close()); w.recoverBesideOthers(d) },
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 0, 0)
			nas, laptop, phone, _ := w.household()
			newKeys(w, nas)
			for _, d := range []*device{nas, laptop, phone, nas, laptop} {
				_ = d.Sync(w.context(d))
			}
			if err := phone.Sync(w.context(phone)); err != nil || len(w.offering(phone)) != 1 {
				t.Errorf("the offers are of %q, and a sync gives %v", w.offering(phone), err)
			}
		})
	}
}

func TestAnOfferFollowsToANewVault(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		nas, laptop, _, _ := w.household()
		plan, err := laptop.PlanMove()
		if w.ok(err); !strings.Contains(strings.Join(plan.Warnings, "; "), `the servers that "nas" offers`) {
			t.Errorf("another device is told %q", plan.Warnings)
		}
		_ = nas.Sync(w.context(nas))
		if w.replace(nas); !slices.Equal(w.offering(nas), []string{"nas"}) {
			t.Fatalf("the offers are of %q", w.offering(nas))
		}
		nas.Connect()
		w.ok(w.tryToFollow(nas, laptop, "laptop", true))
	})
}

func TestALapsedOfferIsUsedOnlyUntilThereIsAnotherWord(t *testing.T) {
	for name, end := range map[string]func(w *world, nas, laptop *device){
		"other servers":       func(w *world, nas, _ *device) { w.offer(nas) },
		"another's offer":     func(w *world, _, laptop *device) { w.offer(laptop) },
		"none":                func(w *world, nas, _ *device) { w.ok(nas.SetOwnServers(nil)) },
		"the device's ouster": func(w *world, _, laptop *device) { w.ok(laptop.RemoveDevice("nas3")) },
		"a list": func(w *world, _, laptop *device) {
			w.ok(laptop.SetServers((&serverlist.List{Serial: 2, Mailboxes: []wire.Server{w.serve(wire.Mailbox)}}).Marshal()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual(t, func(t *testing.T) {
				w := newWorld(t, 0, 0)
				nas, laptop, phone, own := w.household()
				w.offerAsAThiefCould(nas, own)
				w.ok(nas.RenewAnyway("nas2", passphrase))
				w.ok(nas.RenewAnyway("nas3", passphrase))
				for _, d := range []*device{nas, laptop, phone} {
					d.Connect()
				}
				time.Sleep(time.Minute)
				w.reopen(nas)
				w.reopen(phone)
				w.set(laptop, "bank", "new")
				time.Sleep(time.Minute)
				w.reopen(laptop)
				if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrUnreached) {
					t.Errorf("a sync that has only a lapsed offer's word: %v", err)
				}
				w.expect(phone, "bank", "new")

				w.reopen(phone)
				end(w, nas, laptop)
				nas.Connect()
				laptop.Connect()
				time.Sleep(time.Minute)
				phone.Connect()
				w.eventually("the end of the lapsed offer", func() bool { return !w.uses(phone, own.Mailboxes[0]) })
				w.reopen(phone)
				if phone.Connect(); name != "none" && name != "the device's ouster" {
					w.set(laptop, "bank", "newer")
					w.converge(nas, laptop, phone)
				}
			})
		})
	}
}

func TestAnOfferOutlastsARecoveryInItsFolder(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		nas, laptop, phone, own := w.household()
		w.offerAsAThiefCould(nas, own)
		w.ok(nas.Close())
		laptop.Connect()
		phone.Connect()
		w.recoverBesideOthers(nas)
		nas.Connect()
		time.Sleep(time.Minute)
		w.set(laptop, "bank", "new")
		time.Sleep(30 * time.Second)
		w.listed(phone, "rescued")
		w.expect(phone, "bank", "new")
	})
}

func TestWhatOldKeysOfferAfterARenewalIsNoLastResort(t *testing.T) {
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		nas, laptop, phone, own := w.household()
		w.offerAsAThiefCould(nas, own)
		w.ok(nas.Close())
		thief := w.copyOf(map[string][]byte{"vault.db": w.fileOf(nas, "vault.db")})
		w.reopen(nas)
		w.ok(nas.RenewAnyway("nas2", passphrase))
		var err error
		thief.Vault, err = keystead.Open(w.context(thief), thief.options)
		w.ok(err)
		thiefs := &serverlist.List{Mailboxes: []wire.Server{own.Mailboxes[0], w.serve(wire.Mailbox)}}
		w.ok(thief.SetOwnServers(thiefs.Marshal()))
		for _, d := range []*device{thief, laptop, phone} {
			d.Connect()
		}
		w.eventually("the thief's offer", func() bool { return w.uses(phone, thiefs.Mailboxes[1]) })
		nas.Connect()
		w.eventually("its end", func() bool { return !w.uses(phone, thiefs.Mailboxes[1]) && w.uses(phone, own.Relays[0]) })
	})
}
