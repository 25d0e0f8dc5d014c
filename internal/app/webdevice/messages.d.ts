// What port.js and worker.js say to each other, and the device's own actions. Only tsc reads this file.

/** The library's Browser explains these. */
type DeviceSettings = { origin: string; host: string; persistent: boolean };

type ToWorker =
  | { settings: DeviceSettings }
  | { id: number; action: string; line: string; file: Uint8Array<ArrayBuffer> | undefined }
  | { id: number; abort: true };

type FromWorker =
  { id: number; part: Uint8Array<ArrayBuffer>; isFile: boolean } | { id: number; whole: boolean } | { ended: string } | { hasVault: boolean };

interface Actions {
  wake: [{ persistent: boolean }, Record<string, never>];
  scan: [number, string];
  yield: [Record<string, never>, boolean];
  "unlock-by-key": [string, Record<string, never>];
  "new-unlock-key": [Record<string, never>, string];
  "remove-unlock-key": [Record<string, never>, Record<string, never>];
}

/** From Go's wasm_exec.js. */
declare class Go {
  env: Record<string, string>;
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
}
