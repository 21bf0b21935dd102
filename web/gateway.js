// Talks to the gateway that served the page, and keeps what every view shares up to date.

// A name is like s3-0.
export const stageOf = (name) => parseInt(name.slice(1));

// A field is undefined until it is first heard of; `status` is null while the gateway is silent.
export const pool = { status: undefined, volunteers: undefined, verdicts: [] };
const changes = new EventTarget();

// Runs `show` now, and whenever one of those fields of `pool` changes, until `signal` ends.
export function watch(fields, signal, show) {
  for (const field of fields) changes.addEventListener(field, show, { signal });
  show();
}

// Rejects with the gateway's own words.
export async function call(path, { token, method } = {}) {
  const headers = token ? { Authorization: `Bearer ${token.trim()}` } : {};
  const request = fetch(path, { method, headers, signal: AbortSignal.timeout(30_000) });
  const response = await request.catch(() => Promise.reject(new Error("the gateway does not answer")));
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

// The "user" or "operator" token that this tab was given.
export const tokenOf = (kind) => sessionStorage.getItem(kind)?.trim();

export const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

async function poll(field, periodMs, read) {
  for (let last; ; await pause(periodMs)) {
    if (document.hidden && last) continue;
    const value = await read();
    const text = JSON.stringify(value);
    if (text === last) continue;
    [pool[field], last] = [value, text];
    changes.dispatchEvent(new Event(field));
  }
}

function followVerdicts() {
  const stream = new EventSource(`v1/verdicts/stream?after=${pool.verdicts.length}`);
  let announcement;
  stream.addEventListener("verdict", (event) => {
    pool.verdicts.push(JSON.parse(event.data));
    // A long ledger arrives in one rush, and is drawn once.
    clearTimeout(announcement);
    announcement = setTimeout(() => changes.dispatchEvent(new Event("verdicts")), 30);
  });
  stream.onerror = () => {
    stream.close();
    setTimeout(followVerdicts, 2000);
  };
}

export function connect() {
  const silent = () => pause(3000).then(() => null);
  poll("status", 1000, () => Promise.race([call("v1/status").catch(() => null), silent()]));
  poll("volunteers", 2000, () => call("v1/volunteers").then((list) => list.volunteers, () => pool.volunteers));
  followVerdicts();
}

export const verdictOn = (name) =>
  pool.verdicts.find((verdict) => verdict.kind === "flagged" && verdict.volunteer === name);
