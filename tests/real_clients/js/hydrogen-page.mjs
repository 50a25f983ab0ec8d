// The whole Hydrogen app, put together from its SDK. It runs in the browser.
import { createNavigation, createRouter, FeatureSet, Platform, RootViewModel } from "hydrogen-view-sdk";

// The SDK ships no service worker, yet hands each new access token to one.
class PlainPlatform extends Platform {
  get updateService() {
    return { updateAuthData() {} };
  }
}

const platform = new PlainPlatform({
  container: document.body,
  assetPaths: {
    downloadSandbox: "/assets/download-sandbox.html",
    worker: "/assets/main.js",
    olm: { wasm: "/olm/olm.wasm", wasmBundle: "/olm/olm.js" },
  },
  config: { defaultHomeServer: new URLSearchParams(location.search).get("server") },
});
await platform.init();
const navigation = createNavigation();
platform.setNavigation(navigation);
const urlRouter = createRouter({ navigation, history: platform.history });
urlRouter.attach();
const root = new RootViewModel({ platform, urlRouter, navigation, features: new FeatureSet() });
await root.load();
platform.createAndMountRootView(root);
