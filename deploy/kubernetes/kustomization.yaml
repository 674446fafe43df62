# deploy/README.md lists the three Secrets that must exist first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: roomd
# All roles run the same image, each at its own tag. To deploy the application, change only the
# tag of roomd-host, which closes no socket. To upgrade roomd, change one tag after another, from the top.
images:
  - {name: roomd-controller, newName: registry.example.com/roomd, newTag: v1}
  - {name: roomd-store, newName: registry.example.com/roomd, newTag: v1}
  - {name: roomd-host, newName: registry.example.com/roomd, newTag: v1}
  - {name: roomd-gateway, newName: registry.example.com/roomd, newTag: v1}
  # To try a build on some rooms first, set this tag and the count below; see docs/rollouts.md.
  - {name: roomd-host-canary, newName: registry.example.com/roomd, newTag: v1}
replicas:
  - {name: host-canary, count: 0}
resources: [controller.yaml, store.yaml, store-rbac.yaml, host.yaml, host-canary.yaml, gateway.yaml]
configMapGenerator:
  - {name: roomd, files: [roomd.yaml]}
patches:
  - path: pod.patch.yaml
    target: {kind: Deployment|StatefulSet}
