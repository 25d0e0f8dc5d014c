package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"time"
)

// Settle is how long a run goes on after its edits, faults and lies have stopped.
const Settle = 30 * time.Second

// Workload is the contents of a workload file. The package's comment describes the fields.
type Workload struct {
	Name            string          `json:"name"`
	Description     string          `json:"description,omitempty"`
	Seed            int64           `json:"seed"`
	Duration        Duration        `json:"duration"`
	Vaults          int             `json:"vaults"`
	DevicesPerVault map[int]float64 `json:"devices_per_vault"`
	RecordsPerVault Size            `json:"records_per_vault"`
	RecordBytes     Size            `json:"record_bytes"`
	Attachments     Attachments     `json:"attachments"`
	Edits           Edits           `json:"edits"`
	Presence        Presence        `json:"presence"`
	DirectFraction  float64         `json:"direct_fraction"`
	Links           []LinkClass     `json:"links,omitempty"`
	Relays          int             `json:"relays"`
	Mailboxes       int             `json:"mailboxes"`
	Malicious       []Malicious     `json:"malicious,omitempty"`
	Events          []Event         `json:"events,omitempty"`
	Storm           *Storm          `json:"storm,omitempty"`
	Light           Light           `json:"light,omitzero"`
	// Realistic draws records like a real owner's, in place of RecordBytes of random text, so that what compression gains shows.
	// It is off so that a workload's figures stay comparable. Turn it on to count bytes. See journal/the-link-benchmark.md.
	Realistic bool `json:"realistic,omitempty"`
	// NoUDP is the share of devices, of either kind, whose network drops datagrams to servers.
	NoUDP float64 `json:"no_udp,omitempty"`
	// Gateways makes every relay one, so that devices without UDP hold no connection to a mailbox. It is off so that
	// older workloads stay comparable. Turn it on to model a pool. See journal/gateways.md.
	Gateways bool `json:"gateways,omitempty"`
	// HalfMailboxes gives each mailbox one core, and not two, in a workload that has twice the mailboxes of its event.
	// It is off because real ones have two. Turn it on where one machine's network cannot carry a whole mailbox's packets.
	// See journal/where-the-storms-time-goes.md.
	HalfMailboxes bool `json:"half_mailboxes,omitempty"`
	// Share says what part of a larger event this is, with the same load for each server. Light devices then have all their paths, however few the servers.
	Share float64 `json:"share,omitempty"`
	// RecordedInFull is the share of vaults whose every step is recorded. Zero means all.
	// The rest leave about 100 bytes a device, but escape two of the checker's rules, so by default there are none.
	// Set it for a fleet too large to record: 600,000 devices ran with 0.02. See journal/fleet-runs.md.
	RecordedInFull float64 `json:"recorded_in_full,omitempty"`
}

// Size is a capped log-normal distribution. A Max of zero means always Median.
type Size struct {
	Median int `json:"median"`
	Max    int `json:"max"`
}

// Attachments says what share of records, and of edits, carry a file.
type Attachments struct {
	Fraction    float64 `json:"fraction"`
	MedianBytes int     `json:"median_bytes"`
	MaxBytes    int     `json:"max_bytes"`
}

// Size is the distribution of the files' sizes.
func (a Attachments) Size() Size { return Size{a.MedianBytes, a.MaxBytes} }

// Edits is the whole fleet's steady load.
type Edits struct {
	PerSecond  float64 `json:"per_second"`
	VaultZipf  float64 `json:"vault_zipf"`
	RecordZipf float64 `json:"record_zipf"`
	Mix        Mix     `json:"mix"`
}

// Mix weighs the kinds of edit. With no weights, every edit is an update.
type Mix struct {
	Update float64 `json:"update"`
	Create float64 `json:"create"`
	Delete float64 `json:"delete"`
}

// Presence says when devices want to be online.
type Presence struct {
	AlwaysOn    float64  `json:"always_on"`
	OnlineMean  Duration `json:"online_mean"`
	OfflineMean Duration `json:"offline_mean"`
	// Turn, in place of those means, has a vault's devices take turns of this length, so that they are never online together.
	Turn Duration `json:"turn,omitempty"`
}

// Malicious makes a share of one role's servers lie for a time. An Until of zero means to the end.
type Malicious struct {
	Role      Target   `json:"role"`
	Fraction  float64  `json:"fraction"`
	Behaviour string   `json:"behaviour"`
	From      Duration `json:"from,omitempty"`
	Until     Duration `json:"until,omitempty"`
	// OneVictim makes a stale mailbox deceive one device of each vault instead of all.
	OneVictim bool `json:"one_victim,omitempty"`
}

// Event is something that happens to a share of the nodes.
type Event struct {
	At       Duration `json:"at"`
	Do       Action   `json:"do"`
	Target   Target   `json:"target,omitempty"`
	Fraction float64  `json:"fraction,omitempty"`
	For      Duration `json:"for,omitempty"`
	By       Duration `json:"by,omitempty"`
	Count    int      `json:"count,omitempty"`
	// Over spreads the event: it strikes the chosen nodes one by one, evenly over this time.
	Over Duration `json:"over,omitempty"`
	// Silent has a killed server refuse nothing while it is down, as when its machine has lost power.
	Silent bool `json:"silent,omitempty"`
}

// Target is a kind of node.
type Target string

// The kinds of node.
const (
	Relays    Target = "relay"
	Mailboxes Target = "mailbox"
	Devices   Target = "device"
)

// Action is what an event does.
type Action string

// The actions.
const (
	Kill           Action = "kill"
	Pause          Action = "pause"
	Wipe           Action = "wipe"
	RestoreOldDisk Action = "restore_old_disk"
	Offline        Action = "offline"
	BurstEdits     Action = "burst_edits"
	PairDevice     Action = "pair_device"
	RemoveDevice   Action = "remove_device"
	SkewClock      Action = "skew_clock"
	AdvanceClock   Action = "advance_clock"
)

// Duration is a time.Duration that JSON holds as a string such as "90s".
type Duration time.Duration

// D returns d as a time.Duration.
func (d Duration) D() time.Duration { return time.Duration(d) }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.D().String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	*d = Duration(v)
	return err
}

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and checks a workload. An unknown field is an error.
func Parse(data []byte) (*Workload, error) {
	w := &Workload{RecordBytes: Size{Median: 500}}
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.DisallowUnknownFields()
	if err := dec.Decode(w); err != nil {
		return nil, explain(err, data)
	}
	if _, err := dec.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the workload")
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// explain puts a decoding error in the terms of the file.
func explain(err error, data []byte) error {
	line := func(offset int64) int {
		return 1 + bytes.Count(data[:min(max(offset-1, 0), int64(len(data)))], []byte("\n"))
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", line(syntax.Offset), err)
	}
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		want := map[reflect.Kind]string{
			reflect.Int: "a whole number", reflect.Int64: "a whole number", reflect.Float64: "a number",
			reflect.String: "a string", reflect.Bool: "true or false", reflect.Slice: "a list",
		}[wrong.Type.Kind()]
		if wrong.Type == reflect.TypeFor[Duration]() || wrong.Type == reflect.TypeFor[*Duration]() {
			want = `a duration such as "90s"`
		}
		return fmt.Errorf("line %d: %s takes %s", line(wrong.Offset), cmp.Or(wrong.Field, "a workload"), cmp.Or(want, "an object"))
	}
	return err
}
