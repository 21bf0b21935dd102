// Draws a model's Markdown. A volunteer may have chosen the text, so it never goes to the browser as HTML:
// the library only parses it, and the nodes are made here, with no attribute of the text's choosing but a link.
//
// Invariant: within a line no mark is taken away, but for a link's brackets. Models write sums, paths and code in plain
// text too, and `(a *b) + (c* d)` is good Markdown. So the marks of emphasis, code and headings stay, dimmed.
import { h } from "./dom.js";
import markdownIt from "./vendor/markdown-it.js";

// The parser does not limit how deep emphasis goes, and some thousand levels freeze a browser.
const DEPTH_MAX = 32;
// Emphasis takes two levels: its own, and that of its marks.
const isEmphasis = ({ tag }) => ["em", "strong", "s"].includes(tag);
const isTooDeep = (token) => token.nesting !== 0 && token.level * (isEmphasis(token) ? 2 : 1) >= DEPTH_MAX;
const FORMATTING = /[\s*+\-_|:>~`[\]()<]/g;
// What may stand outside emphasis. Chinese and Japanese have no spaces between words.
const BEFORE_EMPHASIS = /^$|[\s(["'“‘«—–\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\u3000-\u303f\uff00-\uff65]/u;
const AFTER_EMPHASIS = /^$|[\s)\]"'”’»—–.,:;!?\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\u3000-\u303f\uff00-\uff65]/u;

// Drawing an image would fetch it, which can give the chat away. Without that rule it is a link.
// The others would drop a backslash, turn `&lt;` into `<`, hide a footnote's line, or make a heading of a sum.
const parser = markdownIt({ html: false }).disable(["image", "escape", "entity", "reference", "lheading"]);
parser.validateLink = (url) => /^https?:\/\//i.test(url) && URL.canParse(url);
parser.normalizeLink = parser.normalizeLinkText = (url) => url;

// Emphasis goes only around whole words, and never by underscores: not in `2*3*4`, `*.txt` or `__init__`.
parser.inline.State = class extends parser.inline.State {
  scanDelims(start, canSplitWord) {
    const { can_open, can_close, length } = super.scanDelims(start, canSplitWord);
    const [before, mark, after] = [start - 1, start, start + length].map((at) => this.src.charAt(at));
    const isAlone = /^(\(\)|\[\]|""|'')$/.test(before + after);
    const isFormatting = mark !== "_" && !isAlone;
    const isPointer = length === 1 && after === ")";
    return {
      length,
      can_open: can_open && isFormatting && BEFORE_EMPHASIS.test(before) && !/[./\\,=]/.test(after),
      can_close: can_close && isFormatting && AFTER_EMPHASIS.test(after) && !/[/\\]/.test(before) && !isPointer,
    };
  }
};

function opened(token) {
  if (token.tag === "a") return h("a", { href: token.attrGet("href"), target: "_blank", rel: "noopener noreferrer nofollow" });
  if (token.tag === "ol") return h("ol", { start: token.attrGet("start") });
  // The page's own headings rank above an answer's.
  return /^h\d$/.test(token.tag) ? h("h4", {}, marks(`${token.markup} `)) : h(token.tag);
}

const marks = (...children) => h("span", { class: "marks" }, children);

// A browser would number the items anew, and draw a bullet for the sign of "- $20" or "+ x". So a bullet is only for an item that begins with a word.
function item({ info, markup }, words) {
  const matters = info || markup === "+" || !/^(\*\*|[`["“]|\p{L}{2}|[AI] \p{L})/u.test(words);
  return h("li", {}, matters && h("span", { class: "marker" }, `${info}${markup} `));
}

function closed(node, token) {
  if (isEmphasis(token)) return marks(token.markup, node, token.markup);
  if (node.localName === "table") return h("div", { class: "scroll" }, node);
  // A link's words cannot hide where it leads.
  if (node.localName === "a" && node.textContent !== node.getAttribute("href")) return [node, ` (${node.host})`];
  return node;
}

function leaf({ type, content, children, info, markup }) {
  if (type === "inline") return nodesOf(children);
  if (type === "fence" || type === "code_block") return h("pre", {}, info.trim() ? h("small", {}, info.trim()) : null, h("code", {}, content));
  if (type === "code_inline") return marks(markup, h("code", {}, content), markup);
  if (type === "hr") return h("hr");
  return type.endsWith("break") ? "\n" : content;
}

function nodesOf(tokens) {
  const open = [h("div")];
  for (const [at, token] of tokens.entries()) {
    // The paragraphs of a tight list are hidden.
    if (token.hidden) continue;
    if (isTooDeep(token)) {
      if (isEmphasis(token)) open.at(-1).append(token.markup);
    } else if (token.nesting > 0) {
      open.push(token.tag === "li" ? item(token, tokens[at + 2].content) : opened(token));
    } else {
      const nodes = token.nesting < 0 ? closed(open.pop(), token) : leaf(token);
      open.at(-1).append(...[nodes].flat());
    }
  }
  return [...open[0].childNodes];
}

// Whether `nodes` have each character of `source` as often, but for marks of formatting.
function isWhole(nodes, source) {
  const drawn = h("div", {}, nodes);
  const links = [...drawn.querySelectorAll("a")].map((link) => link.getAttribute("href"));
  const shown = Map.groupBy(drawn.textContent + links.join(""), (letter) => letter);
  return [...source.replace(FORMATTING, "")].every((letter) => shown.get(letter)?.pop());
}

// Whether it has marks of formatting that are meant as signs: ">= 18", cron's five stars, code's indents, or more bars in a row than its table has cells.
function hasSigns([first], source) {
  const cells = (row) => row.trim().replace(/^\||\|$/g, "").split(/(?<!\\)\|/).length;
  const [head, ...rows] = source.split("\n").map(cells);
  if (first.tag === "table") return rows.some((count) => count > head);
  if (first.tag === "hr") return source.trim() === "* * * * *";
  if (first.tag === "p" && /\n(\t| {2})[ \t]*\S/.test(source)) return true;
  return first.tag !== "code" && /^[\s*+\-\d.)]*>\S/m.test(source);
}

export const asWritten = (text) => h("p", { class: "as-written" }, text);

// A block that would lose anything, such as a table's row with too many cells, is shown as it was written.
export function markdown(text) {
  const [lines, blocks] = [text.split(/\r\n?|\n/), []];
  for (const token of parser.parse(text, {})) {
    if (token.level === 0 && token.nesting >= 0) blocks.push([]);
    blocks.at(-1).push(token);
  }
  return blocks.flatMap((tokens, at) => {
    const source = lines.slice(tokens[0].map[0], blocks[at + 1]?.[0].map[0]).join("\n");
    const nodes = nodesOf(tokens);
    return isWhole(nodes, source) && !hasSigns(tokens, source) ? nodes : asWritten(source.trimEnd());
  });
}
