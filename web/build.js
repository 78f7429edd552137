// Usage: node build.js OUTPUT_DIRECTORY
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { argv } from "node:process";
import { build } from "esbuild";

const outputDirectory = argv[2];
if (!outputDirectory) throw new Error("usage: npm run build -- OUTPUT_DIRECTORY");

await build({
  entryPoints: [
    "src/main.tsx",
    "src/service_worker.ts",
    "src/ticker.ts",
    "src/share.ts",
    "src/index.html",
    "src/share.html",
    "src/icon.svg",
  ],
  outdir: outputDirectory,
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  loader: { ".html": "copy", ".svg": "copy", ".png": "dataurl" },
  logLevel: "warning",
});

// The licenses of the bundled libraries require their notices to be distributed with them.
const { dependencies } = JSON.parse(await readFile("package.json", "utf8"));
const readLicense = async (name) => `${name}\n\n${await readFile(join("node_modules", name, "LICENSE"), "utf8")}`;
const licenses = await Promise.all(Object.keys(dependencies).map(readLicense));
await writeFile(join(outputDirectory, "licenses.txt"), licenses.join("\n\n"));
