package workload

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// maxLight is the most light devices that 127.128.0.0/9 has addresses for.
const maxLight = 8_000_000

// fewestOnline bounds the standing devices that sleep throughout. They need no address, but some memory.
const fewestOnline = 0.25

// Light adds vaults of devices that only load the servers: see package light. They are drawn as the real ones are,
// and follow the presence, the storm and the servers' faults. Events that target devices strike the real ones alone.
type Light struct {
	Vaults         int     `json:"vaults"`
	EditsPerSecond float64 `json:"edits_per_second,omitempty"`
	// OffRelays is the share of vaults whose relays are left out of the run. They load only the mailboxes, at a fraction of the cost.
	OffRelays float64 `json:"off_relays,omitempty"`
	// StandingVaults are further ones, which no storm cuts off. The share StandingOnline of their devices have long been online,
	// and stay so. The rest sleep throughout.
	StandingVaults int     `json:"standing_vaults,omitempty"`
	StandingOnline float64 `json:"standing_online,omitempty"`
}

// firstStanding is the number of the first standing vault. Each is thus the same, however many others a workload has.
const firstStanding = 1 << 30

// All counts the vaults of both kinds.
func (l Light) All() int { return l.Vaults + l.StandingVaults }

// Number returns that of the ith of all vaults.
func (l Light) Number(i int) int {
	if i < l.Vaults {
		return i
	}
	return firstStanding + i - l.Vaults
}

// IsStanding reports whether a number is that of a standing vault.
func IsStanding(vault int) bool { return vault >= firstStanding }

// LightDevice is the plan for one.
type LightDevice struct {
	Away  []Span // in order
	NoUDP bool
	// Brings is the bytes of the edit with which it returns from the storm, and Left those of the edit
	// that it deposited before the others return. Zero means none.
	Brings, Left int
}

// LightEdit is made by whichever device of the vault is online.
type LightEdit struct {
	Due          time.Duration
	Vault, Bytes int
}

func (w *Workload) validateLight(p *problems) {
	l := w.Light
	p.need(min(l.Vaults, l.StandingVaults) >= 0 && (float64(l.Vaults)+float64(l.StandingVaults)*max(l.StandingOnline, fewestOnline))*w.MeanVault() <= maxLight,
		"light.vaults and light.standing_vaults must be at least 0, with at most %d devices that come online", maxLight)
	p.need(l.EditsPerSecond >= 0 && l.EditsPerSecond*w.Duration.D().Seconds() <= maxSteps,
		"light.edits_per_second must be at least 0, with at most %d edits in all", maxSteps)
	p.fraction("light.off_relays", l.OffRelays)
	p.fraction("light.standing_online", l.StandingOnline)
	p.fraction("no_udp", w.NoUDP)
	p.fraction("share", w.Share)
}

// MeanVault is the mean number of devices in a vault.
func (w *Workload) MeanVault() float64 {
	var devices, vaults float64
	for n, weight := range w.DevicesPerVault {
		devices, vaults = devices+float64(n)*weight, vaults+weight
	}
	if vaults <= 0 {
		return 0
	}
	return devices / vaults
}

// LightVault derives one vault's devices, so that no process need hold the plan for all.
// In a storm they begin cut off, since an outage of minutes would have left the servers no trace of them.
func (w *Workload) LightVault(vault int) []LightDevice {
	r := w.random("light vault", vault)
	devices := make([]LightDevice, w.drawVaultSize(r))
	for i := range devices {
		d := &devices[i]
		if d.NoUDP = r.Float64() < w.NoUDP; IsStanding(vault) {
			if r.Float64() >= w.Light.StandingOnline {
				d.Away = []Span{{0, Never}}
			}
			continue
		}
		if r.Float64() >= w.Presence.AlwaysOn && w.Presence.sleeps() {
			d.Away = w.Presence.draw(r, w.Duration.D(), i, len(devices))
		}
		if w.Storm == nil {
			continue
		}
		back, edits := w.Storm.draw(r)
		if bytes := max(1, w.RecordBytes.draw(r)); i == 0 {
			back, d.Left = Never, bytes
		} else if edits {
			d.Brings = bytes
		}
		d.Away = append([]Span{{0, back}}, slices.DeleteFunc(d.Away, func(s Span) bool { return s.From <= back })...)
	}
	return devices
}

func (w *Workload) drawVaultSize(r *rand.Rand) (size int) {
	var sum float64
	for _, n := range slices.Sorted(maps.Keys(w.DevicesPerVault)) {
		if sum += w.DevicesPerVault[n]; r.Float64()*sum < w.DevicesPerVault[n] {
			size = n
		}
	}
	return size
}

// LightEdits lists the steady edits of all light vaults, by due time.
func (w *Workload) LightEdits() iter.Seq[LightEdit] {
	return func(yield func(LightEdit) bool) {
		r, vaults := w.random("light edits", 0), zipf{s: w.Edits.VaultZipf}
		for due := range evenly(w.Light.EditsPerSecond, w.Duration) {
			if w.Light.All() == 0 || !yield(LightEdit{due, w.Light.Number(vaults.draw(r, w.Light.All())), max(1, w.RecordBytes.draw(r))}) {
				return
			}
		}
	}
}
