package script

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/evanw/esbuild/pkg/api"

	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

const (
	// serverPackage is a part of each runtime, so a script needs no copy of it, and cannot have a stale one.
	serverPackage = "@roomd/server"
	// These name the modules in stack traces and imports.
	preludeName = serverPackage
	bundleName  = "roomd:bundle"
	loaderName  = "roomd:loader"
	// loaderSource runs the bundle.
	loaderSource = `import * as exports from "` + bundleName + `"; ` + quickjs.GlobalName + `.registerModule(exports);`
)

// Bundle compiles the TypeScript or JavaScript file at path, with all that it imports, into
// one module that has its source map. The result is itself a valid input, which needs no other file.
func Bundle(path string) (code string, err error) {
	options, err := newBuildOptions(path)
	if err != nil {
		return "", err
	}
	result := api.Build(options)
	return getOutput(&result)
}

// Watch calls onBuild with the result of [Bundle] now, and whenever one of its inputs has changed, until stop is called.
func Watch(path string, onBuild func(code string, err error)) (stop func(), err error) {
	options, err := newBuildOptions(path)
	if err != nil {
		return nil, err
	}
	options.Plugins = append(options.Plugins, api.Plugin{Name: "watch", Setup: func(build api.PluginBuild) {
		build.OnEnd(func(result *api.BuildResult) (api.OnEndResult, error) {
			onBuild(getOutput(result))
			return api.OnEndResult{}, nil
		})
	}})
	watcher, contextError := api.Context(options)
	if contextError != nil {
		return nil, contextError
	}
	return watcher.Dispose, watcher.Watch(api.WatchOptions{})
}

// newBuildOptions makes the output independent of the working directory, because it is a part of the build ID.
func newBuildOptions(path string) (api.BuildOptions, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	return api.BuildOptions{
		EntryPoints: []string{path}, AbsWorkingDir: filepath.Dir(path), Outfile: "bundle.js",
		Bundle: true, Format: api.FormatESModule, Target: api.ES2023, Platform: api.PlatformBrowser,
		MainFields: []string{"browser", "module", "main"}, Conditions: []string{"worker", "browser", "module"},
		External: []string{serverPackage}, Define: map[string]string{"process.env.NODE_ENV": `"production"`},
		Sourcemap: api.SourceMapInline, SourcesContent: api.SourcesContentExclude, LogLevel: api.LogLevelSilent,
		Plugins: []api.Plugin{{Name: "commonjs", Setup: resolveCommonJSEntry}},
	}, err
}

var commonJSExport = regexp.MustCompile(`(?m)^module\.exports = `)

// resolveCommonJSEntry accepts an entry point in CommonJS, such as a bundle of release 0.6.0, below a package.json
// whose type is "module". esbuild reads no package.json for a path that a plugin has resolved.
func resolveCommonJSEntry(build api.PluginBuild) {
	entryPath := build.InitialOptions.EntryPoints[0]
	build.OnResolve(api.OnResolveOptions{Filter: "^" + regexp.QuoteMeta(entryPath) + "$"}, func(api.OnResolveArgs) (result api.OnResolveResult, _ error) {
		content, _ := os.ReadFile(entryPath) // esbuild reports the error.
		if commonJSExport.Match(content) {
			result.Path = entryPath
		}
		return result, nil
	})
}

func getOutput(result *api.BuildResult) (string, error) {
	if len(result.Errors) > 0 {
		messages := api.FormatMessages(result.Errors, api.FormatMessagesOptions{Kind: api.ErrorMessage})
		return "", errors.New(strings.TrimSpace(strings.Join(messages, "")))
	}
	for _, file := range result.OutputFiles {
		if filepath.Ext(file.Path) != ".css" { // A library for browsers and servers may import its styles.
			return string(file.Contents), nil
		}
	}
	return "", errors.New("the file is not a script")
}

// wrapModule keeps the code's lines and columns, except that it adds a line before them.
func wrapModule(code string) string {
	if rest, hasHashbang := strings.CutPrefix(code, "#!"); hasHashbang {
		code = "//" + rest
	}
	return fmt.Sprintf("const require = %s.requireModule;\n%s", quickjs.GlobalName, code)
}

//go:embed prelude/*.ts prelude/globals/*.ts server/src/*.ts
var preludeFiles embed.FS

// bundlePrelude returns the program that defines the globals and the API, and dispatches the calls from Go.
var bundlePrelude = sync.OnceValues(func() (string, error) {
	const namespace = "embedded"
	loadEmbeddedFiles := func(build api.PluginBuild) {
		build.OnResolve(api.OnResolveOptions{Filter: "."}, func(args api.OnResolveArgs) (api.OnResolveResult, error) {
			name := strings.TrimSuffix(path.Join(path.Dir(args.Importer), args.Path), ".js")
			return api.OnResolveResult{Path: name + ".ts", Namespace: namespace}, nil
		})
		build.OnLoad(api.OnLoadOptions{Filter: ".", Namespace: namespace}, func(args api.OnLoadArgs) (api.OnLoadResult, error) {
			content, err := fs.ReadFile(preludeFiles, args.Path)
			return api.OnLoadResult{Contents: new(string(content)), Loader: api.LoaderTS}, err
		})
	}
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{"prelude/dispatch"}, Bundle: true, Format: api.FormatESModule, Target: api.ES2023,
		LogLevel: api.LogLevelSilent,
		Plugins:  []api.Plugin{{Name: namespace, Setup: loadEmbeddedFiles}},
	})
	return getOutput(&result)
})
