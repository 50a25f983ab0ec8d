// Each export turns an overview into the children of the element with its name.

import { linear, logarithmic, plot } from "./plot.js";
import {
  DAY_MS, bar, bytes, clock, count, date, dot, el, figure, note, plural, seconds, span, table,
} from "./text.js";

const LAYERS = [
  "messages", "uploads", "state events", "anchors", "state history and indexes", "media cache",
  "accounts and current state", "logs",
];
const LAGGING_MS = 2000, WORRYING_MS = 60e3, RECENT_POINTS = 12, LAST_COMPACTED = 5;
const MAX_FORECAST_DAYS = 365;

const sum = (values) => values.reduce((total, value) => total + value, 0);
const diskOf = (node) => sum(Object.values(node.disk));
const roomName = (room) => el("bdi", "", room.name ?? room.room_id);
const withSurvey = (draw) => (overview) =>
  overview.outlook.survey ? draw(overview.outlook.survey, overview) : [note("Waiting for the shards.")];

export const problems = (overview) =>
  [...overview.problems, ...overview.outlook.warnings].map((text) => el("li", "", text));

export function tiles(overview) {
  const { nodes, outlook: { survey, lag_ms }, budget_bytes, can_lose } = overview;
  const tile = (title, value, detail, tone = "") =>
    el("div", "card", el("span", "quiet", title), el("strong", tone, value), el("span", "quiet", detail));
  const up = nodes.filter((node) => node.up).length, used = sum(nodes.map(diskOf));
  const rates = overview.traffic.slice(-RECENT_POINTS).map((point) => point.events_per_s);
  const since = overview.outlook.complete_since_ms;
  const unverified = survey?.unverified.room_count;
  const damaged = survey?.damaged.count;
  const singledOut = survey?.budget.rooms_cut_on_purpose;
  const except = singledOut && `but for ${singledOut} of the rooms, cut on purpose`;
  const history = damaged ? ["Damaged", `in ${damaged} of the rooms`, "bad"]
    : unverified ? ["Unverified", `state missing in ${unverified} of the rooms`, "warn"]
    : since ? [span(overview.time_ms - since), except || "in every room"]
    : ["Complete", except || "nothing compacted"];
  return [
    tile("Nodes", `${up} of ${nodes.length} up`, `can lose ${can_lose} more`, up < nodes.length ? "warn" : ""),
    tile("Disk", `${Math.round((100 * used) / budget_bytes)}%`, `${bytes(used)} of ${bytes(budget_bytes)}`,
      overview.pressure ? "bad" : ""),
    tile("History", ...(survey ? history : ["–", "not known just now"])),
    tile("Events a second", figure(sum(rates) / Math.max(rates.length, 1)), "over the last minute"),
    tile("Federation", lag_ms < LAGGING_MS ? "Up to date" : span(lag_ms),
      lag_ms < LAGGING_MS ? `${survey?.contents.absent_servers ?? 0} unreachable` : "behind with the slowest",
      lag_ms < WORRYING_MS ? "" : "warn"),
  ];
}

function trafficPlot(title, { traffic }, format, scale, lines) {
  if (traffic.length < 2) return [note("The first figures come within a few seconds.")];
  const series = lines.map(([name, field], index) => ({
    name, colour: `c${index}`, filled: index === 0,
    points: traffic.map((point) => [point.time_ms, point[field]]),
  }));
  return plot(title, series, format, clock, scale);
}

export const throughput = (overview) =>
  trafficPlot("Throughput", overview, figure, linear, [
    ["Events a second", "events_per_s"], ["Requests a second", "requests_per_s"],
  ]);

export const latency = (overview) =>
  trafficPlot("Latency", overview, seconds, logarithmic, [
    ["Sends, median", "send_p50_s"], ["Sends, slowest 1%", "send_p99_s"],
    ["From other servers, slowest 1%", "transaction_p99_s"],
  ]);

export const disk = withSurvey(({ budget }) => {
  const colour = (name) => `c${LAYERS.includes(name) ? LAYERS.indexOf(name) : LAYERS.length - 1}`;
  const layers = Object.entries(budget.layers).filter(([, size]) => size).sort((a, b) => b[1] - a[1]);
  const whole = Math.max(budget.budget_bytes, budget.disk_bytes);
  return [
    bar(layers.map(([name, size]) => [colour(name), size]), whole, budget.usable_bytes),
    table([
      ["Layer", "", ([name]) => dot(colour(name), name)],
      ["Disk", "number", ([, size]) => bytes(size)],
      ["Of the budget", "number", ([, size]) => `${((100 * size) / budget.budget_bytes).toFixed(1)}%`],
    ], layers),
    note(`Compaction starts at the dashed line, ${bytes(budget.usable_bytes)}.`),
  ];
});

export const forecast = withSurvey(({ budget, time_ms }) => {
  const { floor_bytes: floor, floor_growth_per_day: growth, days_until_full: days } = budget;
  const ahead = growth === null ? 0 : Math.min(Math.max(days ?? 30, 1), MAX_FORECAST_DAYS);
  const past = [...budget.floor_history, [time_ms, floor]], end = time_ms + ahead * DAY_MS;
  const series = [
    { name: "The floor", colour: "c0", filled: true, points: past },
    { name: "Room for it", colour: "c6", points: [past[0][0], end].map((time) => [time, budget.usable_bytes]) },
  ];
  let outlook = "A forecast needs an hour of samples.";
  if (growth !== null) {
    const points = [[time_ms, floor], [end, Math.max(0, floor + growth * ahead)]];
    series.push({ name: "Forecast", colour: "c2", dashed: true, points });
    outlook = days === null ? "It is not growing."
      : `It grows by ${bytes(growth)} a day, and leaves no room for messages in ${span(days * DAY_MS)}.`;
  }
  return [
    ...plot("Forecast", series, bytes, end - past[0][0] < DAY_MS ? clock : date),
    el("p", "", `The floor is what compaction cannot free: ${bytes(floor)} now. ${outlook}`),
  ];
});

export function nodes(overview) {
  const largest = Math.max(...overview.nodes.map(diskOf));
  const tone = (node) => (!node.up ? "bad" : node.is_voting || node.role === "front" ? "good" : "warn");
  return [table([
    ["Node", "", (node) => dot(tone(node), node.name)],
    ["Host", "", (node) => node.host],
    ["Role", "", (node) => node.role],
    ["Log", "", (node) => el("span", tone(node) === "good" ? "" : tone(node), node.log)],
    ["Shards", "number", (node) => count(node.shards)],
    ["Disk", "number", (node) => (node.up ? bytes(diskOf(node)) : "–")],
    ["", "", (node) => bar([["c0", diskOf(node)]], largest)],
    ["Free on the machine", "number", (node) => (node.up ? bytes(node.free_bytes) : "–")],
  ], overview.nodes)];
}

export const rooms = withSurvey(({ contents }) => {
  if (!contents.rooms) return [note("There are no rooms yet.")];
  return [
    table([
      ["Room", "name", roomName],
      ["Members", "number", (room) => count(room.members)],
      ["Events", "number", (room) => count(room.events)],
      ["Size", "number", (room) => bytes(room.json_bytes)],
    ], contents.largest),
    note(`${plural(contents.rooms, "room")} in all. Sizes are before packing and copies.`),
  ];
});

export function peers({ outlook: { lagging, survey }, time_ms }) {
  const retry = (at) => (at > time_ms ? `next try in ${span(at - time_ms)}` : "catching up");
  const rows = [
    ...lagging.filter((peer) => peer.lag_ms >= LAGGING_MS)
      .map((peer) => ["warn", peer.server, peer.lag_ms, `${plural(peer.events, "event")} waiting`]),
    ...(survey?.contents.newly_absent ?? [])
      .map((peer) => ["bad", peer.server, time_ms - peer.since_ms, retry(peer.retry_at_ms)]),
  ];
  if (!rows.length) return [note("No server is waiting for events from this one.")];
  const absent = survey?.contents.absent_servers;
  return [
    table([
      ["Server", "name", ([tone, server]) => dot(tone, server)],
      ["Behind", "number", (row) => span(row[2])],
      ["State", "", (row) => row[3]],
    ], rows),
    note(absent ? `${plural(absent, "server")} cannot be reached, and will catch up on returning.`
      : "Events wait here until a server takes them."),
  ];
}

export const compaction = withSurvey(({ budget, contents }, { time_ms }) => {
  const room = budget.usable_bytes - budget.disk_bytes;
  const state = el("p", room < 0 ? "warn" : "", room < 0
    ? `Making room: ${bytes(-room)} over the line.`
    : `The budget calls for none until ${bytes(room)} more is in use.`);
  if (!contents.last_compacted.length) return [state, note("No room has been compacted.")];
  return [
    table([
      ["Room", "name", roomName],
      ["Behind the cut", "number", (each) => plural(each.cut, "event")],
      ["Progress", "", (each) => (each.swept < each.cut
        ? bar([["c1", each.swept]], each.cut) : `done ${span(time_ms - each.compacted_ms)} ago`)],
    ], contents.last_compacted.slice(0, LAST_COMPACTED)),
    state,
  ];
});

export function move({ move }) {
  if (!move || move.phase === "aborted") return [note("No move is under way.")];
  const facts = [
    ["Phase", move.is_caught_up && move.phase === "copying" ? "caught up, ready for cairn move cutover" : move.phase],
    ["Copied", `${bytes(move.copied_bytes)} of ${bytes(move.total_bytes)}, at ${bytes(move.bytes_per_s)}/s`],
    ["Time left", move.seconds_left === null ? "not known yet" : span(move.seconds_left * 1000)],
    ["Shards verified", `${move.verified_shards} of ${move.shards}`],
  ];
  return [
    bar([["c2", move.copied_bytes]], move.total_bytes),
    el("table", "", ...facts.map(([name, value]) => el("tr", "", el("td", "quiet", name), el("td", "", value)))),
    ...move.problems.map((text) => el("p", "warn", text)),
  ];
}
