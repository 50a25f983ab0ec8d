// Hydrogen in Chromium, worked through its interface alone.
import { serve, until } from "./commands.mjs";

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { basename, extname } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { launch } from "./chromium.mjs";

const PAGE = `<!doctype html><meta charset="utf-8">
<link rel="icon" href="data:,"><link rel="stylesheet" href="/assets/theme-element-light.css">
<body class="hydrogen"><script type="module" src="/app.js"></script>`;
const FOLDERS = { assets: "hydrogen-view-sdk/asset-build/assets", olm: "@matrix-org/olm" };
const TYPES = { ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml", ".wasm": "application/wasm" };

const { outputFiles } = await build({
  entryPoints: [fileURLToPath(new URL("hydrogen-page.mjs", import.meta.url))],
  bundle: true,
  format: "esm",
  external: ["crypto", "fs", "path"],
  write: false,
});

async function contentOf(path) {
  if (path === "/") return PAGE;
  if (path === "/app.js") return outputFiles[0].contents;
  const folder = FOLDERS[path.split("/")[1]];
  return readFile(new URL(`../node_modules/${folder}/${basename(path)}`, import.meta.url));
}

const site = createServer((request, response) => {
  const [path] = request.url.split("?");
  contentOf(path).then(
    (content) => response.setHeader("Content-Type", TYPES[extname(path)] ?? "text/html").end(content),
    () => response.writeHead(404).end(),
  );
});
await once(site.listen(0, "127.0.0.1"), "listening");

const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1000, height: 640 } });
const trouble = [];
page.setDefaultTimeout(60_000);
page.on("console", (message) => console.log(message.text()));
page.on("pageerror", (error) => trouble.push(String(error.stack)));
page.on("request", (request) => {
  const { protocol, hostname } = new URL(request.url());
  if (protocol.startsWith("http") && hostname !== "127.0.0.1") trouble.push(request.url());
});
page.on("response", (response) => {
  if (response.status() >= 400) trouble.push(`${response.status()} ${new URL(response.url()).pathname}`);
});

const message = (text) => page.locator(".Timeline_messageBody", { hasText: text });

await serve({
  async signIn(server, user, password) {
    await page.goto(`http://127.0.0.1:${site.address().port}/?${new URLSearchParams({ server })}`);
    await page.fill("#username", user);
    await page.fill("#password", password);
    await page.getByRole("button", { name: "Log In" }).click();
  },

  async openRoom(name) {
    await page.locator(".RoomList").getByText(name).click();
  },

  async acceptInvitation() {
    await page.getByRole("button", { name: "Accept" }).click();
  },

  async say(text) {
    await page.locator(".MessageComposer textarea").fill(text);
    await page.keyboard.press("Enter");
  },

  async see(text) {
    await message(text).waitFor();
  },

  // Turns the mouse wheel until the text is on the screen. Returns every message shown.
  async scrollBackTo(text) {
    await page.locator(".Timeline").hover();
    await until(async () => {
      await page.mouse.wheel(0, -2000);
      return (await message(text).count()) && (await message(text).boundingBox()).y > 0;
    });
    return page.locator(".Timeline_messageBody").evaluateAll((bodies) =>
      bodies.map((body) => body.innerText.replace(body.querySelector("time").innerText, "").trim()),
    );
  },

  async screenshot(path) {
    await page.screenshot({ path });
  },

  async trouble() {
    return trouble;
  },
});
await browser.close();
process.exit();
