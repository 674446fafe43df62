import { join } from "node:path";
import { context } from "esbuild";

export async function servePage(t) {
  const outdir = join(import.meta.dirname, "web");
  const bundler = await context({ entryPoints: [join(import.meta.dirname, "editor.ts")], bundle: true, format: "esm", outdir, write: false });
  t.after(() => bundler.dispose());
  const { port } = await bundler.serve({ host: "127.0.0.1", port: 0, servedir: outdir });
  return `http://127.0.0.1:${port}/`;
}

export const readText = (page) => page.locator(".tiptap").evaluate(({ editor }) => editor.getText({ blockSeparator: "\n" }));
