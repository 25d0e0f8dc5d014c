// As much of the browser's API for extensions as is used. Only tsc reads this file.

type Listeners<Listener> = { addListener(listener: Listener): void };
type BrowserTab = { id: number; url?: string };
/** What the browser says of a message's sender. A page cannot change it. */
type Sender = { origin?: string; frameId?: number; tab?: BrowserTab };

interface Port<Out, In> {
  name: string;
  sender?: Sender;
  postMessage(message: Out): void;
  disconnect(): void;
  onMessage: Listeners<(message: In) => void>;
  onDisconnect: Listeners<() => void>;
}

interface ExtensionAPI {
  runtime: {
    lastError?: unknown;
    getURL(name: string): string;
    connect<Out, In>(options: { name: string }): Port<Out, In>;
    sendMessage<Answer>(message: FromSite | FromOwnPage, answered?: (answer?: Answer) => void): Promise<Answer>;
    onConnect: { addListener<Out, In>(listener: (port: Port<Out, In>) => void): void };
    onMessage: { addListener<Message>(listener: (message: Message, sender: Sender, answer: (answer: unknown) => void) => unknown): void };
    onInstalled: Listeners<(details: { reason: string }) => void>;
    onStartup: Listeners<() => void>;
  };
  tabs: {
    create(options: { url: string }): Promise<BrowserTab>;
    getCurrent(): Promise<BrowserTab>;
    update(tab: number, options: { active: boolean }): Promise<BrowserTab>;
    remove(tab: number): Promise<void>;
    sendMessage(tab: number, message: ToSite, options: { frameId?: number }): Promise<unknown>;
    onRemoved: Listeners<(tab: number) => void>;
  };
  storage: { session: { get(key: "unsaved"): Promise<{ unsaved?: Unsaved[] }>; set(values: { unsaved: Unsaved[] }): Promise<void> } };
  /** Firefox on Android has none. */
  windows?: { create(options: { url: string; type: "popup"; width: number; height: number }): Promise<unknown> };
  /** Chromium has these two. */
  action?: { onClicked: Listeners<(tab: BrowserTab) => void> };
  offscreen?: { hasDocument(): Promise<boolean>; createDocument(options: { url: string; reasons: string[]; justification: string }): Promise<void> };
  /** And Firefox this. */
  browserAction?: ExtensionAPI["action"];
}

declare var chrome: ExtensionAPI;
declare var browser: ExtensionAPI | undefined;
