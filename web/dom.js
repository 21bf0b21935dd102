// Building blocks of every page. Text is only ever set as text, never parsed as HTML.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) node[name] = value;
    else if (value != null) node.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child != null && child !== false) node.append(child);
  }
  return node;
}

export const h = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const p = (...children) => h("p", {}, children);
export const note = (...children) => h("p", { class: "note" }, children);
export const badge = (tone, text) => h("span", { class: `badge ${tone}` }, text);
export const card = (title, ...body) => h("section", { class: "card" }, h("h2", {}, title), body);

export const banner = (tone, title, ...body) =>
  h("section", { class: `banner ${tone}` }, h("h1", {}, title), body);

export const tile = (value, label, tone = "") =>
  h("div", { class: `tile ${tone}` }, h("b", {}, value), h("span", { class: "note" }, label));

export const legend = (entries) =>
  h("div", { class: "legend" }, entries.map(([tone, name]) => h("span", { class: tone }, name)));

export function table(heads, rows) {
  const row = (tag, cells) => h("tr", {}, cells.map((cell) => h(tag, {}, cell)));
  const body = h("tbody", {}, rows.map((cells) => row("td", cells)));
  return h("div", { class: "scroll" }, h("table", {}, h("thead", {}, row("th", heads)), body));
}

// JSON has no infinity, so the largest 32-bit float stands for it.
export const isInfinite = (value) => Math.abs(value) > 3e38;

// Whole numbers in full and others to three digits.
export function number(value) {
  const size = Math.abs(value);
  if (isInfinite(value)) return "∞";
  if (size >= 1e9 || (size > 0 && size < 1e-4)) return value.toExponential(1);
  const digits = size >= 100 ? { maximumFractionDigits: 0 } : { maximumSignificantDigits: 3 };
  return value.toLocaleString("en", digits);
}

export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export const powerOfTen = (exponent) =>
  "10" + [...String(exponent)].map((digit) => "⁰¹²³⁴⁵⁶⁷⁸⁹"[digit] ?? "⁻").join("");

export const when = (ms) =>
  new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
