// What the page and its server say to each other. actions.go has the other side. Only tsc reads this file.

/** Go sends an empty list as null. */
type List<T> = T[] | null;
type Nothing = Record<string, never>;
type Named = { id: string; name: string };
type Phase = "new" | "starting" | "stopped" | "locked" | "open";

type Shown = { text: string; hidden: boolean; mark?: string };
type Secret = { path: string; record: string; field: string } | { path: string; value: string };
type Value = Shown & {
  id: string;
  path: string;
  field: string;
  unset: boolean;
  device: string;
  time: string;
  current: boolean;
  was_held?: boolean;
  size?: number;
};

type Doubt = { reason: string; what: string; next: string; device?: string; device_id?: string };

interface Marked {
  id: string;
  path: string;
  modified: string;
  sync: "synced" | "local-only";
  unchecked?: boolean;
  in_browsers_only?: boolean;
  archived?: boolean;
  trashed?: boolean;
  conflicts?: string[];
  held?: string[];
}
type Kind = "login" | "card" | "identity" | "note";
type Place = { name: string; label?: string; keyboard?: string; example?: string; open?: boolean; main?: boolean };
type Listed = Marked & { login?: string; site?: string; about: string; kind: Kind; favorite: boolean; main: Place | null };
type Folder = { path: string; count: number };
type Shelved = { counts: Record<string, number>; folders: List<Folder> };
interface VaultRecord extends Marked {
  version: string;
  fields: Record<string, Shown>;
  attachments?: { name: string; size: number }[];
  doubts?: List<Doubt>;
  history: List<Value>;
  kind: Kind;
  form: Place[];
}

type Conflict = { path: string; field: string; version: string; values: Value[] };
type HeldValue = Value & { record: string; now: Shown | null; now_file: { name: string; size: number } | null; trashed: boolean };
type HeldOf = { device: Named; shown: HeldValue[]; edits: List<string>; purges: List<string> };

interface Device extends Named {
  self: boolean;
  state: "paired" | "suspended" | "removed";
  added_by: string;
  removed_by: string;
  renewed?: boolean;
  retirement?: "asked" | "unconfirmed" | "confirmed";
  names_in_doubt?: string[];
  pending: List<string>;
  last_heard: string | null;
  behind: number;
  ahead: number;
  current: boolean;
  route: string;
  not_upgraded?: boolean;
  clock_skew_ns: number;
  browser?: InBrowser;
  persistent?: boolean;
}
interface Finding {
  id: string;
  kind: string;
  severity: "info" | "warning" | "alarm";
  devices: List<string>;
  device_ids?: string[];
  what: string;
  safe: string;
  next: string;
  remedy: string;
  last: string;
  has_proof: boolean;
  acknowledged: boolean;
}
type Unconfirmed = { id: string; signer: Named; signer_out: boolean; new_keys: boolean; retired?: boolean; removes: Named[]; what: string };
type ApprovalOption = { Path: string; User: string; Doubt: string };
type Approval = {
  ID: string;
  Kind: string;
  Name: string;
  Since: string;
  What: string;
  Options: List<ApprovalOption>;
  Saves: string;
  Caution?: string;
};
interface Overview {
  device: string;
  fingerprint: string;
  standing: Device["state"];
  moved: { device: string; cut_short?: boolean } | null;
  doubts?: List<Doubt>;
  joining: boolean;
  fault: string;
  local_only: number;
  conflicts: number;
  held: number;
  uncounted: boolean;
  missing_chunks: number;
  no_room: boolean;
  in_browsers_only?: number;
  needs_backup?: boolean;
  backup_folder?: string;
  last_backup: string | null;
  backup_trouble?: string;
  backup_lacks?: number;
  backup_due?: boolean;
  unconfirmed: List<Unconfirmed>;
  erasing: { what: string; overdue: boolean } | null;
  alarms: List<Finding>;
  warnings: List<Finding>;
  changes: List<Finding>;
  devices: Device[];
  paths: List<{ role: string; addr: string; up: boolean; error?: string }>;
  requests: List<Approval>;
  browsers: List<{ name: string; since: string; any_version?: boolean }>;
  browsers_fault: string;
}

type Roll = { members: List<Named>; removed: List<Named>; out: List<Named> };
type InBrowser = { origin: string; host?: string; caution?: string };
type Newcomer = {
  name: string;
  check: string;
  returning?: boolean;
  removed?: string[];
  was?: Named[];
  incomplete?: boolean;
  browser?: InBrowser;
  same_app?: Named[];
};
type BackupOrigin = { Signed: boolean; Device: string; DeviceID: string; Line: List<string>; Time: string; Doubts: List<Doubt> };
type RemovalPlan = Named & { stays: List<Named>; hosted?: Named[]; host_unknown?: Named[]; hosts_this?: boolean; roll?: Roll; refusal?: string };
type NewDevice = { name: string; passphrase: string };
type Risk = { path: string; kind: "exposed" | "reused" | "weak" | "old"; detail: string };
type ShownRecord = { path: string; id: string };
type Recipe = { words?: number; length?: number; no_lower?: boolean; no_upper?: boolean; no_symbols?: boolean };
type Versioned = { version: string; name: string };
type Imported = { format: string; added: number; renamed: number; duplicates: number; updated?: string[]; warnings: List<string> };
type ServerPlan = {
  relays: number;
  mailboxes: number;
  added: List<string>;
  dropped: List<string>;
  losses: List<string>;
  out_of_order: string;
  list: string;
};
type LogEntry = { edit: string; time: string; device: string; path: string; action: string; fields: List<string>; purged?: boolean };
type RecentChanges = {
  since: string;
  edits: LogEntry[];
  undo: string[];
  older: string[];
  beneath: LogEntry[];
  purges: LogEntry[];
  device_ids: string[];
};
type Unpurged = { paths: List<string>; incomplete?: string[]; unsure?: string[]; damaged?: string[]; in_doubt?: LogEntry[]; taken_back?: number };
type RenewalPlan = { paired: List<Device>; edits: List<{ path: string; action: string; device: string }>; shortfall: string };

/** Each action's input, its result, and the steps that it sends meanwhile. */
interface Actions {
  events: [number, { phase: Phase; problem?: string; serial: number }];
  answer: [{ question: string; yes: boolean }, Nothing];
  start: [Nothing, Nothing];
  create: [NewDevice, Nothing, { question: string; paper_key: string }];
  join: [
    NewDevice & { code: string; follow: boolean; leave_unread: boolean },
    { incomplete: boolean },
    { question: string } | { check: string; missing: number },
  ];
  recover: [
    NewDevice & { paperKey: string; fromBackup: boolean; keepOthers: boolean; signer: string },
    Nothing,
    { question: string; origin: BackupOrigin } | { question: string; roll: Roll },
  ];
  "is-weak": [string, boolean];
  unlock: [string, Nothing];
  lock: [Nothing, Nothing];
  touch: [Nothing, Nothing];

  browse: [{ words: string; shelf: string; folder: string; first: number }, { total: number; first: number; rows: List<Listed> }];
  shelves: [Nothing, Shelved];
  forms: [Nothing, Record<Kind, Place[]>];
  "search-paths": [string, List<string>];
  audit: [Nothing, Risk[]];
  record: [ShownRecord & { history: boolean }, VaultRecord];
  reveal: [Secret, string];
  copy: [Secret, { text: string; seconds: number }];
  "copy-typed": [string, { text: string; seconds: number }];
  code: [ShownRecord, { code: string; seconds_left: number; doubtful: boolean }];
  "copy-code": [ShownRecord, { code: string; seconds_left: number; doubtful: boolean }];
  generate: [Recipe, string];
  save: [ShownRecord & { seen: Record<string, string>; set: Record<string, string>; unset: string[]; base: string }, string];
  "move-version": [Versioned, string];
  "archive-version": [{ version: string; archived: boolean }, string];
  "delete-version": [string, string];
  undelete: [ShownRecord, string];
  "empty-trash": [string[], string];
  attach: [Versioned, string];
  attachment: [ShownRecord & { name: string }, Nothing];
  "attachment-value": [string, Nothing];
  "detach-version": [Versioned, string];

  review: [Nothing, { conflicts: List<Conflict>; more_conflicts: number; held: List<HeldOf> }];
  resolve: [{ id: string; base: string }[], string];
  accept: [string[], List<string>];
  discard: [string[], string];

  overview: [Nothing, Overview];
  sync: [string, Nothing];
  "last-sync": [Nothing, { unheard: string[]; left: { mailboxes: number; needed: number; stranded?: string[]; may_be_out?: boolean } | null }];
  doctor: [string, { name: string; ok: boolean; detail: string; hint: string; remedy: string }[]];
  acknowledge: [string, Nothing];
  proof: [string, Nothing];
  invite: [Nothing, Newcomer, { code: string; qr: boolean[][] } | { question: string; newcomer: Newcomer }];
  "plan-removal": [{ device: string; overrule?: boolean; keep?: string[] }, RemovalPlan];
  remove: [string[], Nothing];
  "overrule-device": [{ device: string; paperKey: string; keep: string[] }, List<string>];
  "recent-changes": [{ devices: string[]; since?: string }, RecentChanges];
  undo: [string[], string];
  unpurge: [{ paperKey: string; since?: string; devices?: string[]; purgedBy: string[]; paths: string[]; dryRun: boolean }, Unpurged];
  "approve-device": [string, Nothing];
  "confirm-removal": [string, Nothing];
  "rename-device": [{ from: string; to: string }, Nothing];
  retire: [string, Named];
  "cancel-retiring": [Nothing, Nothing];
  "confirm-retirement": [string, Nothing];
  "plan-renewal": [string, RenewalPlan];
  renew: [NewDevice & { keepOld: boolean; anyway: boolean }, Nothing];
  allow: [{ id: string; path: string }, Nothing];
  refuse: [{ id: string }, Nothing];
  "revoke-browser": [string, Nothing];

  import: [{ password: string; key_file: string | null; dry_run: boolean }, Imported];
  export: [
    { format: string; password: string; skip_missing: boolean; dry_run: boolean; warned?: string[] },
    { records: number; warnings: List<string> },
  ];
  backup: [string, Nothing];
  "backup-lacks": [string, string];
  "plan-servers": [{ previous: boolean }, ServerPlan];
  "set-servers": [{ list: string; told: boolean }, Nothing];
}
type StepOf<A extends keyof Actions> = Actions[A] extends [unknown, unknown, infer Step] ? Step : never;

/** A part of the page that keeps itself up to date. */
type View = { node: HTMLElement; refresh: (overview: Overview) => Promise<void> | void };
type Child = Node | string | false | null | undefined | Child[];
