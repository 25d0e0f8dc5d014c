package checker

// The keys under which violations are counted.
const (
	Synced       = "synced"
	Authentic    = "authentic"
	Monotonic    = "monotonic"
	ForkFlagged  = "fork_flagged"
	NoFalseAlarm = "no_false_alarm"
	Converged    = "converged"
	NoLoss       = "no_loss"
	NoCrash      = "no_crash"
)

// Keys lists every key, in the order of the documentation.
func Keys() []string {
	return []string{Synced, Authentic, Monotonic, ForkFlagged, NoFalseAlarm, Converged, NoLoss, NoCrash}
}

// Report is the verdict on a run and its figures; it marshals to report.json.
// Fields that end in S are seconds of run time.
type Report struct {
	Name      string  `json:"name"`
	DurationS float64 `json:"duration_s"`
	Vaults    int     `json:"vaults"`
	// VaultsInFull had every step recorded. The rest were recorded in brief.
	VaultsInFull int `json:"vaults_in_full"`
	Devices      int `json:"devices"`
	Servers      int `json:"servers"`
	Edits        int `json:"edits"`
	// FailedEdits were refused, or interrupted by a crash.
	FailedEdits int `json:"failed_edits"`

	Violations map[string]int `json:"violations"`
	// Explained holds the earliest violations of each key.
	Explained []Violation `json:"explained"`
	// Judged counts the obligations tested under each key, so that a pass on no evidence shows.
	Judged map[string]int `json:"judged"`
	// Gaps says what the record lacks, and so what could not be judged.
	Gaps []string `json:"gaps"`
	// CutOff lists the vaults to which the promise of 30 s did not apply for a time, the longest first.
	CutOff []CutOff `json:"cut_off"`
	// Stranded is the like for devices that are not online together, the worst first.
	Stranded []Stranded `json:"stranded"`

	EditToPeer        Latency `json:"edit_to_peer_ms"`
	EditToSynced      Latency `json:"edit_to_synced_ms"`
	WakeToCurrent     Latency `json:"wake_to_current_ms"`
	PathBackToCurrent Latency `json:"path_back_to_current_ms"`
	BurstToPeer       Latency `json:"burst_to_peer_ms"`
	AttachmentToPeer  Latency `json:"attachment_to_peer_ms"`
	Pairing           Latency `json:"pairing_ms"`
	// ReturnToCurrent counts from when a device's own network is back.
	ReturnToCurrent Latency `json:"return_to_current_ms"`
	RemovalToPeer   Latency `json:"removal_to_peer_ms"`
	// WakeToCurrent in two parts: all sleeping devices wake together when the run settles.
	WakeInRunToCurrent      Latency `json:"wake_in_run_to_current_ms"`
	WakeAtSettlingToCurrent Latency `json:"wake_at_settling_to_current_ms"`
	// Where an outside fault ended within a window, PathBackToCurrent counts from
	// the window's start, and PathSurelyBackToCurrent from its end.
	PathSurelyBackToCurrent Latency `json:"path_surely_back_to_current_ms"`
	// DueToSaved is the part of each edit's latency spent before its save returned.
	DueToSaved Latency `json:"due_to_saved_ms"`
	// From the end of an outage of every relay, or every mailbox, until a device is connected to one.
	RelayBackToConnected   Latency `json:"relay_back_to_connected_ms"`
	MailboxBackToConnected Latency `json:"mailbox_back_to_connected_ms"`
	// Phases is empty unless the run had such an outage.
	Phases []Phase `json:"phases,omitempty"`

	Undelivered             int     `json:"undelivered"`
	UnreachableShare        float64 `json:"unreachable_share"`
	BytesPerEdit            int     `json:"bytes_per_edit"`
	BytesPerEmptyWake       int     `json:"bytes_per_empty_wake"`
	CatchUpBytesOverMissing float64 `json:"catch_up_bytes_over_missing"`
	MaxStatementBytes       int     `json:"max_statement_bytes"`
	MaxAntiRollbackBytes    int     `json:"max_anti_rollback_bytes"`

	// CatchUpBaseline says what CatchUpBytesOverMissing took off each catch-up: the
	// cost of an empty Wake, of an empty Reconnection if the run had no such wake, or "nothing".
	CatchUpBaseline string   `json:"catch_up_baseline"`
	Returns         []Return `json:"returns"`
	// These two count whole online periods, with all else that happened in them.
	BytesPerEmptyPeriod    int     `json:"bytes_per_empty_period"`
	PeriodBytesOverFetched float64 `json:"period_bytes_over_fetched"`

	// Forks counts findings by kind, repeats included.
	Forks      map[string]int `json:"forks"`
	Rejections int            `json:"rejections"`
	Relay      Resources      `json:"relay"`
	Mailbox    Resources      `json:"mailbox"`

	Timeline []Moment  `json:"timeline"`
	Faults   []Episode `json:"faults"`
	Liars    []Liar    `json:"liars"`
}

// Passed reports whether the run had no violation.
func (r *Report) Passed() bool { return len(r.Explained) == 0 }

// Violation is one broken promise. Vault and Device are -1 where they do not apply.
type Violation struct {
	Key    string  `json:"key"`
	Vault  int     `json:"vault"`
	Device int     `json:"device"`
	AtS    float64 `json:"at_s"`
	What   string  `json:"what"`
}

// CutOff is a vault in which two devices were online together, with no delivering path, for over 30 s.
// That breaks no promise, so a run can pass although such a vault did not sync.
type CutOff struct {
	Vault    int     `json:"vault"`
	LongestS float64 `json:"longest_s"`
}

// Latency is a distribution in milliseconds.
type Latency struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
	// Unfinished of the N never ended, and count as lasting to the end of the run.
	Unfinished int `json:"unfinished"`
	// Interrupted of the N lost a device or their path first, and count as lasting until then.
	Interrupted int `json:"interrupted"`
	// Curve is the cumulative distribution, with more points in the tail.
	Curve []Point `json:"curve,omitempty"`
	// WithoutPath holds, whole, the waits that spanned a time in which no delivery was possible.
	WithoutPath *Latency `json:"without_path,omitempty"`
}

// Phase holds the waits that began between two changes in which roles had a server running.
type Phase struct {
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"`
	// Down lists the roles of which every server was down.
	Down                   []string `json:"down"`
	EditToPeer             Latency  `json:"edit_to_peer_ms"`
	PathBackToCurrent      Latency  `json:"path_back_to_current_ms"`
	RelayBackToConnected   Latency  `json:"relay_back_to_connected_ms"`
	MailboxBackToConnected Latency  `json:"mailbox_back_to_connected_ms"`
}

// Point says that Share of the samples took at most MS.
type Point struct {
	Share float64 `json:"share"`
	MS    float64 `json:"ms"`
}

// The ways in which a device comes back to its servers.
const (
	Wake         = "wake"         // one of the workload's online periods begins
	Reconnection = "reconnection" // a fault ends that left it no server
)

// Return is what it cost devices with nothing to send to come back in one way,
// in vaults of one size. Bytes are means for one return, at the device's sockets.
type Return struct {
	Kind    string `json:"kind"`
	CatchUp bool   `json:"catch_up"` // the device lacked something
	Devices int    `json:"devices"`  // in the vault
	// All returns, with whatever else happened meanwhile.
	All      int `json:"all"`
	AllBytes int `json:"all_bytes"`
	// Those of them that nothing disturbed, and the size of what they lacked.
	Undisturbed  int `json:"undisturbed"`
	Bytes        int `json:"bytes"`
	MissingBytes int `json:"missing_bytes"`
}

// Resources describes the servers of one role. Peaks are those of the busiest
// server; CPU is the sum over all.
type Resources struct {
	Servers         int     `json:"servers"`
	PeakRSSBytes    int     `json:"peak_rss_bytes"`
	PeakConnections int     `json:"peak_connections"`
	CPUSeconds      float64 `json:"cpu_seconds"`
}

// Moment is one step of the timeline. Latencies are edit_to_peer_ms of the edits
// due in the step; connections and busy cores are summed over the servers of a role.
type Moment struct {
	AtS                float64 `json:"at_s"`
	Edits              int     `json:"edits"`
	Deliveries         int     `json:"deliveries"`
	P50                float64 `json:"p50"`
	P99                float64 `json:"p99"`
	Max                float64 `json:"max"`
	Online             int     `json:"online"`
	RelayConnections   int     `json:"relay_connections"`
	MailboxConnections int     `json:"mailbox_connections"`
	RelayCores         float64 `json:"relay_cores"`
	MailboxCores       float64 `json:"mailbox_cores"`
}

// Episode is one kind of fault that struck Count targets within a second.
type Episode struct {
	Kind   string  `json:"kind"`
	Target string  `json:"target"` // "device", "relay", "mailbox", "machine" or "all"
	Count  int     `json:"count"`
	FromS  float64 `json:"from_s"`
	UntilS float64 `json:"until_s"`
}

// Liar is one window of misbehaviour, and what became of it.
type Liar struct {
	Server    int     `json:"server"`
	Role      string  `json:"role"`
	Behaviour string  `json:"behaviour"`
	FromS     float64 `json:"from_s"`
	UntilS    float64 `json:"until_s"`
	Deeds     int     `json:"deeds"`
	// Caught has one entry for each way in which it was named, earliest first.
	// A server that only delays or withholds may never be.
	Caught []Catch `json:"caught"`
}

// Catch is the first time that a liar was named in one way.
type Catch struct {
	How     string  `json:"how"` // "rejected", or the kind of finding
	AtS     float64 `json:"at_s"`
	Device  int     `json:"device"`  // the first to do so
	Devices int     `json:"devices"` // how many did
}
