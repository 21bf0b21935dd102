// Talks to the gateway that served the page, and keeps what every view shares up to date.

const CALL_WAIT_MS = 30_000;
const STATUS_WAIT_MS = 3000;

// A name is like s3-0.
export const stageOf = (name) => parseInt(name.slice(1));

// The name that somebody means by "S3-0", "s3 – 0" or "3 0", if any.
export function nameFrom(typed) {
  const [, stage, index] = typed.normalize("NFKC").match(/^\W*s?\s*0*(\d+)[\W_]+0*(\d+)\W*$/i) ?? [];
  return stage && `s${stage}-${index}`;
}

// A field is undefined until it is first heard of; `status` is null while the gateway is silent.
export const pool = { status: undefined, volunteers: undefined, verdicts: [] };
const changes = new EventTarget();

// Runs `show` now, and whenever one of those fields of `pool` changes, until `signal` ends.
export function watch(fields, signal, show) {
  for (const field of fields) changes.addEventListener(field, show, { signal });
  show();
}

// Text as it was before a mail program or a word processor had it: with no quotes, spaces or unseen characters.
export const unwrapped = (pasted) => pasted.replace(/[\s\p{Cf}\p{Quotation_Mark}`<>]/gu, "");

// The "user" or "operator" token that this tab was given. Documents often show one with the word before it.
export const tokenOf = (kind) => unwrapped((sessionStorage.getItem(kind) ?? "").replace(/^.*\bbearer\s/i, ""));

// Why a call failed, in words for the user. `status` is HTTP's, and is missing if the gateway did not answer.
export class Refusal extends Error {
  constructor(message, { status, code, warning } = {}) {
    super(message.replace(/\.$/, ""));
    Object.assign(this, { status, code, warning });
  }
}

function authorization(kind) {
  const token = tokenOf(kind);
  const [stray] = token.match(/[^!-~]/u) ?? [];
  if (!token) throw new Refusal("it takes a token, from the pool's operator", { status: 401 });
  if (stray) throw new Refusal(`your token has a “${stray}” in it, which no token has; copy it again`, { status: 401 });
  return { Authorization: `Bearer ${token}` };
}

// Gives the response if it is a success, and otherwise rejects with a `Refusal`. `as` is the kind of token to send.
export async function send(path, { as, method, json, signal = AbortSignal.timeout(CALL_WAIT_MS) } = {}) {
  const headers = { ...(as && authorization(as)), ...(json && { "Content-Type": "application/json" }) };
  const response = await fetch(path, { method, headers, body: JSON.stringify(json), signal }).catch(noAnswer);
  if (response.ok) return response;
  // A proxy in front of the gateway has error pages of its own.
  const { error, warning } = await response.json().catch(() => ({}));
  const message = error?.message ?? error ?? `the gateway does not answer (HTTP ${response.status})`;
  throw new Refusal(message, { status: response.status, code: error?.code, warning });
}

function noAnswer() {
  throw new Refusal("the gateway does not answer");
}

export const call = (path, options) => send(path, options).then((response) => response.json().catch(noAnswer));

export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

// Runs `deed` now, and again after each rest, until `signal` ends. It waits while the tab is hidden.
export async function repeat(restMs, signal, deed) {
  for (let isFirst = true; !signal?.aborted; isFirst = false) {
    if (isFirst || !document.hidden) await deed();
    await pause(restMs);
  }
}

// A source of signals, each of which ends when the next is taken, or when `leaving` ends.
export function successive(leaving) {
  let latest;
  return () => {
    latest?.abort();
    latest = new AbortController();
    return AbortSignal.any([leaving, latest.signal]);
  };
}

function poll(field, periodMs, read) {
  let last;
  repeat(periodMs, undefined, async () => {
    const value = await read();
    const text = JSON.stringify(value);
    if (text === last) return;
    [pool[field], last] = [value, text];
    changes.dispatchEvent(new Event(field));
  });
}

// A stream would keep one of the six connections that all tabs of a browser share.
async function readVerdicts() {
  const after = (count) => call(`v1/verdicts?after=${count}`).then((list) => list.verdicts);
  const last = pool.verdicts.at(-1);
  if (!last) return after(0);
  const [again, ...further] = await after(last.index - 1);
  // Otherwise the ledger has been restored, or another pool has this address now.
  return again?.hash === last.hash ? [...pool.verdicts, ...further] : after(0);
}

export function connect() {
  const unconfirmed = () => pool.volunteers?.map((volunteer) => ({ ...volunteer, online: null }));
  const silent = () => pause(STATUS_WAIT_MS).then(() => null);
  poll("status", 1000, () => Promise.race([call("v1/status").catch(() => null), silent()]));
  poll("volunteers", 2000, () => call("v1/volunteers").then((list) => list.volunteers, unconfirmed));
  poll("verdicts", 500, () => readVerdicts().catch(() => pool.verdicts));
}

export const verdictOn = (name) =>
  pool.verdicts.find((verdict) => verdict.kind === "flagged" && verdict.volunteer === name);

// How to show a volunteer: its standing on the ledger, but "serving" only while this gateway says that it is online,
// and that its neighbours can dial it.
export function stateOf({ standing, online, unreachable }) {
  if (standing === "flagged" || standing === "revoked") return standing;
  if (online === null || pool.status === null) return "unknown";
  if (standing !== "serving" || !online) return "away";
  return unreachable ? "unreachable" : "serving";
}

// How many can work in each stage. The gateway counts an unreachable one again after a while, so that it is tried.
export function atWork() {
  const doubtful = new Set(pool.volunteers?.filter((it) => it.unreachable).map((it) => stageOf(it.name)));
  const serving = (stage) => pool.volunteers.filter((it) => stageOf(it.name) === stage && stateOf(it) === "serving").length;
  return pool.status?.reachable.map((count, i) => (doubtful.has(i + 1) ? Math.min(count, serving(i + 1)) : count));
}
