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

// Makes `node` hold these children, but keeps the nodes that it has wherever it can, and with them the
// focus, the selection and scroll positions. A child is known again by its tag, and its `data-key` or link.
export function update(node, ...children) {
  const focused = document.activeElement;
  mendChildren(node, h("div", {}, children));
  // Moving a node takes its focus away.
  if (focused !== document.activeElement && node.contains(focused)) focused.focus({ preventScroll: true });
}

function mendChildren(node, model) {
  const keyOf = (child) => `${child.nodeName} ${child.data ?? child.dataset.key ?? child.getAttribute("href")}`;
  const spare = Map.groupBy(node.childNodes, keyOf);
  const children = [...model.childNodes].map((child) => mend(spare.get(keyOf(child))?.shift(), child));
  for (const unused of [...spare.values()].flat()) unused.remove();
  let next = node.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else node.insertBefore(child, next);
  }
}

function mend(node, model) {
  if (!(node instanceof Element)) return node ?? model;
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) === value) continue;
    // The pages' security policy lets a script set a style, but not as an attribute.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  node.onclick = model.onclick;
  mendChildren(node, model);
  return node;
}

export const p = (...children) => h("p", {}, children);
export const note = (...children) => h("p", { class: "note" }, children);
export const trouble = (words) => h("p", { class: "alert bad", role: "alert" }, `No luck: ${words}.`);
export const badge = (tone, text) => h("span", { class: `badge ${tone}` }, text);
export const card = (title, ...body) => h("section", { class: "card" }, h("h2", {}, title), body);

export const banner = (tone, title, ...body) =>
  h("section", { class: `banner ${tone}` }, h("h1", {}, title), body);

export const tile = (value, label, tone = "") =>
  h("div", { class: `tile ${tone}` }, h("b", {}, value), h("span", { class: "note" }, label));

export const legend = (entries) =>
  h("div", { class: "legend" }, entries.map(([tone, name]) => h("span", { class: tone }, name)));

// `keys` names each row, for `update`.
export function table(heads, rows, keys = []) {
  const row = (tag, cells, key) => h("tr", { "data-key": key }, cells.map((cell) => h(tag, {}, cell)));
  const body = h("tbody", {}, rows.map((cells, i) => row("td", cells, keys[i])));
  return h("div", { class: "scroll", "data-key": "table" }, h("table", {}, h("thead", {}, row("th", heads)), body));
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
