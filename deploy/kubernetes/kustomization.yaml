# docs/operations.md lists the three Secrets that must exist first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: roomd
images:
  - {name: roomd, newName: registry.example.com/roomd, newTag: v0.1.0}
resources: [controller.yaml, store.yaml, host.yaml, gateway.yaml]
configMapGenerator:
  - {name: roomd, files: [roomd.yaml]}
patches:
  - path: pod.patch.yaml
    target: {kind: Deployment|StatefulSet}
