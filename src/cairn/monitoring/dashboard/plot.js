// Line plots over time, as SVG.

import { dot, el } from "./text.js";

const WIDTH = 560, HEIGHT = 170, LEFT = 56, TOP = 8, BOTTOM = 22, RIGHT = 4;
const STEPS = 4;

function shape(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

// A scale takes the largest value. It gives the levels to mark, and a value's height from 0 to 1.
export function linear(most) {
  const least = (most || 1) / STEPS, power = 10 ** Math.floor(Math.log10(least));
  const step = power * [1, 2, 2.5, 5, 10].find((factor) => factor * power >= least);
  const levels = Array.from({ length: STEPS + 1 }, (_, index) => index * step);
  return { levels, height: (value) => value / levels.at(-1) };
}

// For seconds, so that one failover does not flatten half an hour of milliseconds.
export function logarithmic(most) {
  const decades = (value) => Math.log10(Math.max(value, 0.001) * 1000);
  const top = Math.max(2, Math.ceil(decades(most)));
  const levels = Array.from({ length: top + 1 }, (_, index) => 10 ** index / 1000);
  return { levels, height: (value) => decades(value) / top };
}

// Stretches without a missing value. A line is never drawn across one.
function runs(points) {
  const found = [[]];
  for (const point of points) {
    if (point[1] === null) found.push([]);
    else found.at(-1).push(point);
  }
  return found.filter((run) => run.length);
}

// Each series has a name, a colour and [time, value] points, and may be filled or dashed.
export function plot(title, series, formatValue, formatTime, scale = linear) {
  const all = series.flatMap((each) => each.points);
  const times = all.map(([time]) => time);
  const first = Math.min(...times), last = Math.max(...times, first + 1);
  const { levels, height } = scale(Math.max(0, ...all.map(([, value]) => value ?? 0)));
  const x = (time) => LEFT + ((WIDTH - LEFT - RIGHT) * (time - first)) / (last - first);
  const y = (value) => HEIGHT - BOTTOM - (HEIGHT - BOTTOM - TOP) * height(value);

  const svg = shape("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title });
  const label = (text, x, y, anchor) => shape("text", { x, y, "text-anchor": anchor }, text);
  for (const value of levels) {
    const level = y(value);
    svg.append(
      shape("line", { class: "grid", x1: LEFT, x2: WIDTH - RIGHT, y1: level, y2: level }),
      label(formatValue(value), LEFT - 8, level + 4, "end"),
    );
  }
  for (const [time, anchor] of [[first, "start"], [(first + last) / 2, "middle"], [last, "end"]]) {
    svg.append(label(formatTime(time), x(time), HEIGHT - 5, anchor));
  }
  for (const { colour, points, filled, dashed } of series) {
    for (const run of runs(points)) {
      const d = `M${run.map(([time, value]) => `${x(time)} ${y(value)}`).join("L")}h0`;
      if (filled) svg.append(shape("path", { class: `area ${colour}`, d: `${d}V${y(0)}H${x(run[0][0])}` }));
      svg.append(shape("path", { class: `line ${colour} ${dashed ? "dashed" : ""}`, d }));
    }
  }
  return [svg, el("div", "legend", ...series.map(({ colour, name }) => dot(colour, name)))];
}
