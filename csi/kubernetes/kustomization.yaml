# Set the image and the URLs, and create the secret walbd-provisioner (docs/kubernetes.md).
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: walbd
resources: [driver.yaml, controller.yaml, node.yaml]
images:
  - {name: walbd-csi, newName: registry.example/walbd-csi}
configMapGenerator:
  - name: walbd-csi
    literals: ["api_urls=https://controller0.example:7380,https://controller1.example:7380"]
