import js from "@eslint/js";
import { defineConfig, globalIgnores } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

export default defineConfig(
  globalIgnores(["bin", "dist", "sdk/js/dist", "internal/cli/devpage/client.js", "examples/tiptap/web/editor.js", "examples/tldraw/web/page.js"]),
  js.configs.recommended,
  { rules: { eqeqeq: "error", "no-var": "error", "prefer-const": "error" } },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
  },
  { files: ["sdk/js/test/**", "examples/whiteboard/*.js", "bench/yjs/*.js", "**/*.test.js"], languageOptions: { globals: globals.node } },
  {
    files: ["examples/whiteboard/web/**/*.js", "internal/controller/statuspage/*.js"],
    languageOptions: { globals: globals.browser },
    rules: {
      "no-restricted-properties": [
        "error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
          property,
          message: "Use textContent, so that users' text is never parsed as HTML.",
        })),
      ],
    },
  },
);
