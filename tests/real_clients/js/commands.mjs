// Serves a test's commands: one JSON line in, one JSON line out. Logs go to stderr.
import { Console } from "node:console";
import { createInterface } from "node:readline";

globalThis.console = new Console(process.stderr);

export async function serve(commands) {
  for await (const line of createInterface({ input: process.stdin })) {
    const [name, ...args] = JSON.parse(line);
    const reply = await commands[name](...args).then(
      (result) => ({ result: result ?? null }),
      (error) => ({ error: String(error.stack ?? error) }),
    );
    process.stdout.write(JSON.stringify(reply) + "\n");
  }
}

// The first truthy answer of `probe`. The test sets the time limit.
export async function until(probe) {
  for (;;) {
    const found = await probe();
    if (found) return found;
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
}
