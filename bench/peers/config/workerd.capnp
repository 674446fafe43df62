using Workerd = import "/workerd/workerd.capnp";

# For speed: objects stay in memory.
const resident :Workerd.Config = (
  sockets = [(name = "http", service = "rooms")],
  services = [.disk, .noNetwork, (name = "rooms", worker = (
    modules = .modules, compatibilityDate = .date, bindings = .bindings, durableObjectStorage = (localDisk = "disk"),
    durableObjectNamespaces = [(className = "Room", uniqueKey = "rooms", enableSql = true, preventEviction = true)],
  ))],
);

# For memory: an idle object is evicted after 10 s.
const hibernating :Workerd.Config = (
  sockets = [(name = "http", service = "rooms")],
  services = [.disk, .noNetwork, (name = "rooms", worker = (
    modules = .modules, compatibilityDate = .date, bindings = .bindings, durableObjectStorage = (localDisk = "disk"),
    durableObjectNamespaces = [(className = "Room", uniqueKey = "rooms", enableSql = true)],
  ))],
);

const date :Text = "2026-11-01";
const modules :List(Workerd.Worker.Module) = [(name = "worker.js", esModule = embed "worker.js")];
const bindings :List(Workerd.Worker.Binding) = [(name = "rooms", durableObjectNamespace = "Room")];
const disk :Workerd.Service = (name = "disk", disk = (writable = true));
const noNetwork :Workerd.Service = (name = "internet", network = (allow = []));
