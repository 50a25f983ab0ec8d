// Signing in, and keeping the panels fresh. The token lasts as long as the tab.

import * as panels from "./panels.js";
import { clock } from "./text.js";

const REFRESH_MS = 5000, PATIENCE_MS = 15000;
const CLIENT = "/_matrix/client/v3";

const byId = (id) => document.getElementById(id);
let timer;

function call(path, body) {
  const token = sessionStorage.getItem("token");
  return fetch(path, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
}

function showVerdict(text, tone) {
  Object.assign(byId("verdict"), { textContent: text, className: tone });
  byId("board").classList.toggle("stale", text === "No answer");
  byId("board").hidden = false;
  byId("sign-in").hidden = true;
}

function show(overview) {
  const [verdict, tone] = overview.healthy ? ["Healthy", "good"]
    : overview.ready ? ["Degraded", "warn"] : ["Not ready", "bad"];
  showVerdict(verdict, tone);
  document.title = `${overview.server_name}: ${verdict}`;
  byId("server").textContent = overview.server_name;
  const age = overview.time_ms - (overview.outlook.survey?.time_ms ?? overview.time_ms);
  const surveyed = age > 3 * REFRESH_MS ? `, rooms and layers ${clock(overview.time_ms - age)}` : "";
  byId("updated").textContent = `Updated ${clock(overview.time_ms)}${surveyed}`;
  for (const [id, draw] of Object.entries(panels)) byId(id).replaceChildren(...draw(overview));
}

async function signOut(reason) {
  clearTimeout(timer);
  const farewell = sessionStorage.getItem("is-account") && call(`${CLIENT}/logout`, {});
  sessionStorage.clear();
  for (const id of Object.keys(panels)) byId(id).replaceChildren();
  byId("board").hidden = true;
  byId("sign-in").hidden = false;
  byId("refusal").textContent = reason;
  await farewell?.catch(() => {});
}

async function refresh() {
  clearTimeout(timer);
  if (!sessionStorage.getItem("token")) return signOut("");
  let status, reply;
  try {
    const response = await call("/_cairn/admin/v1/overview");
    [status, reply] = [response.status, await response.json()];
  } catch {
    // Shown below. The next round tries again.
  }
  if (!sessionStorage.getItem("token")) return;
  if (status === 401 || status === 403) return signOut(reply.error);
  timer = setTimeout(refresh, REFRESH_MS);
  if (status === 200) show(reply);
  else showVerdict("No answer", "bad");
}

async function signIn(event) {
  event.preventDefault();
  const { user, password } = Object.fromEntries(new FormData(event.target));
  try {
    const response = await call(`${CLIENT}/login`, {
      type: "m.login.password",
      identifier: { type: "m.id.user", user },
      password,
      initial_device_display_name: "Cairn dashboard",
    });
    const reply = await response.json();
    if (!response.ok) return signOut(reply.error);
    sessionStorage.setItem("token", reply.access_token);
    sessionStorage.setItem("is-account", "yes");
  } catch {
    return signOut("The server did not answer.");
  }
  event.target.reset();
  await refresh();
}

// A fragment is never sent to a server, so the link's token reaches no proxy's log.
function start() {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", location.pathname);
  }
  refresh();
}

byId("sign-in").addEventListener("submit", signIn);
byId("sign-out").addEventListener("click", () => signOut(""));
addEventListener("hashchange", start);
start();
