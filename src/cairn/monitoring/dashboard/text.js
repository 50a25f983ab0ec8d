// Elements and figures. Strings only ever become text nodes, so a room's name cannot be markup.

export function el(tag, className, ...children) {
  const node = document.createElement(tag);
  if (className) node.className = className;
  node.append(...children.filter((child) => child !== null));
  return node;
}

export const note = (text) => el("p", "quiet", text);
export const dot = (colour, text) => el("span", "", el("span", `dot ${colour}`), text);

// Each column is a heading, a class, and a function from a row to its cell.
export function table(columns, rows) {
  const heads = columns.map(([heading, className]) => el("th", className, heading));
  const cells = (row) => columns.map(([, className, cell]) => el("td", className, cell(row)));
  return el("table", "", el("tr", "", ...heads), ...rows.map((row) => el("tr", "", ...cells(row))));
}

// Each part is a colour and a size. `mark` draws a dashed line.
export function bar(parts, whole, mark) {
  const percent = (size) => `${(100 * size) / Math.max(whole, 1)}%`;
  const node = el("div", "bar");
  for (const [colour, size] of parts) node.appendChild(el("span", colour)).style.width = percent(size);
  if (mark !== undefined) node.appendChild(el("i")).style.left = percent(mark);
  return node;
}

const rounded = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
export const figure = (value) => rounded.format(value);
export const count = (value) => value.toLocaleString("en");
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const seconds = (value) => (value < 1 ? `${figure(value * 1000)} ms` : `${figure(value)} s`);

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${figure(value / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export const DAY_MS = 86400e3;
const UNITS = [["year", 365 * DAY_MS], ["day", DAY_MS], ["hour", 3600e3], ["minute", 60e3]];

export function span(ms) {
  const [unit, size] = UNITS.find(([, each]) => ms >= 2 * each) ?? ["second", 1000];
  return plural(Math.max(0, Math.round(ms / size)), unit);
}

export const clock = (ms) => new Date(ms).toLocaleTimeString([], { hourCycle: "h23" });
export const date = (ms) => new Date(ms).toLocaleDateString([], { dateStyle: "medium" });
